package auth

import (
	"encoding/base64"
	"slices"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A user's Password is a bcrypt hash, and its Roles are sorted.
type user struct {
	*authpb.User
	// passwordSet is the auth revision at which the password was set. It keeps
	// old tokens dead even if the same hash is set again.
	passwordSet uint64
}

func (u *user) has(role string) bool { return slices.Contains(u.Roles, role) }

func (u *user) drop(role string) {
	u.Roles = slices.DeleteFunc(u.Roles, func(r string) bool { return r == role })
}

func (u *user) store(b *backend.Batch) {
	b.Put(schema.UserBucket, u.Name, appendMessage(schema.AppendInt(nil, int64(u.passwordSet)), u.User))
}

func decodeUser(stored []byte) (*user, error) {
	d := schema.Decoder{Rest: stored}
	u := &user{User: &authpb.User{}, passwordSet: d.Uint()}
	if d.Bad || proto.Unmarshal(d.Rest, u.User) != nil {
		return nil, schema.Damaged("malformed user")
	}
	return u, nil
}

// findUser returns nil for an unknown name.
func findUser(r backend.Reader, name string) (*user, error) {
	stored, err := r.Get(schema.UserBucket, []byte(name))
	if stored == nil {
		return nil, err
	}
	u, err := decodeUser(stored)
	if err != nil {
		return nil, err
	}
	return u, u.dropDeletedRole(r)
}

func requireUser(r backend.Reader, name string) (*user, error) {
	u, err := findUser(r, name)
	if err == nil && u == nil {
		err = rpctypes.ErrGRPCUserNotFound
	}
	return u, err
}

func (a *edit) putUser(u *user) {
	u.store(a.batch)
	a.userChanged(u)
}

func (a *edit) userChanged(u *user) {
	a.changed, a.recheck = true, append(a.recheck, Subject{Name: string(u.Name)})
}

func (a *edit) addUser(req *pb.AuthUserAddRequest) error {
	switch existing, err := findUser(a.r, req.Name); {
	case err != nil:
		return err
	case req.Name == "":
		return rpctypes.ErrGRPCUserEmpty
	case len(req.Name) > schema.MaxKeyBytes:
		return schema.ErrKeyTooLong
	case existing != nil:
		return rpctypes.ErrGRPCUserAlreadyExist
	}
	options := &authpb.UserAddOptions{NoPassword: req.Options.GetNoPassword()}
	return a.setPassword(&user{User: &authpb.User{Name: []byte(req.Name), Options: options}}, req.HashedPassword)
}

func (a *edit) changePassword(req *pb.AuthUserChangePasswordRequest) error {
	u, err := requireUser(a.r, req.Name)
	if err != nil {
		return err
	}
	return a.setPassword(u, req.HashedPassword)
}

func (a *edit) setPassword(u *user, encodedHash string) error {
	if !u.Options.GetNoPassword() {
		hash, err := base64.StdEncoding.DecodeString(encodedHash)
		if err != nil {
			return errNoPasswordUser
		}
		u.Password = hash
	}
	u.passwordSet = a.revision
	a.putUser(u)
	return nil
}

func (a *edit) deleteUser(name string) error {
	if a.enabled && name == rootUser {
		return rpctypes.ErrGRPCInvalidAuthMgmt
	}
	u, err := requireUser(a.r, name)
	if err != nil {
		return err
	}
	if err := a.refuseIfBound(name); err != nil {
		return err
	}
	a.batch.Delete(schema.UserBucket, u.Name)
	a.userChanged(u)
	return nil
}

func (a *edit) grantRole(name, role string) error {
	u, err := requireUser(a.r, name)
	if err == nil && role != rootRole { // root can be granted without being added
		_, err = requireRole(a.r, role)
	}
	if err != nil {
		return err
	}
	if i, granted := slices.BinarySearch(u.Roles, role); !granted {
		u.Roles = slices.Insert(u.Roles, i, role)
		a.putUser(u)
	}
	return nil
}

func (a *edit) revokeRole(name, role string) error {
	if a.enabled && name == rootUser && role == rootRole {
		return rpctypes.ErrGRPCInvalidAuthMgmt
	}
	u, err := requireUser(a.r, name)
	if err != nil {
		return err
	}
	if !u.has(role) {
		return rpctypes.ErrGRPCRoleNotGranted
	}
	u.drop(role)
	a.putUser(u)
	return nil
}

// RequireUser fails unless a user has that name.
func RequireUser(r backend.Reader, name string) error {
	_, err := requireUser(r, name)
	return err
}

// EachUser visits every user, and says whether they have the root role.
func EachUser(r backend.Reader, visit func(name string, root bool) error) error {
	return schema.Scan(r, schema.UserBucket, schema.Span{}, func(name, _ []byte) (bool, error) {
		u, err := requireUser(r, string(name))
		if err != nil {
			return false, err
		}
		return true, visit(string(name), u.has(rootRole))
	})
}
