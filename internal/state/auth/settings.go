// Package auth is the part of the state machine that knows who may do what: users,
// roles, passwords, tokens and their sessions. Package state decides which permissions
// each request needs, and its invariants hold here too.
package auth

import (
	"crypto/sha256"
	"slices"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

var settingsKey = []byte("auth")

const (
	rootUser = "root"
	rootRole = "root"
)

// An epoch is a digest of every command that has changed users, roles or the
// secret. Files with equal epochs have equal auth state. A counter would not do:
// a restore, or a swap to another cluster's file, can repeat a number.
type epoch [sha256.Size]byte

// settings are the one entry that every request reads.
type settings struct {
	r        backend.Reader
	enabled  bool
	revision uint64 // etcd's auth revision, which starts at 1
	epoch    epoch
	secret   []byte // signs claims; drawn anew each time that auth is enabled
	retirement
}

func loadSettings(r backend.Reader) (settings, error) {
	a := settings{r: r, revision: 1}
	stored, err := r.Get(schema.MetaBucket, settingsKey)
	if stored == nil {
		return a, err
	}
	d := schema.Decoder{Rest: stored}
	a.revision = d.Uint()
	copy(a.epoch[:], d.Take(sha256.Size))
	a.secret = d.Bytes()
	a.enabled = len(a.secret) > 0
	a.retirement = takeRetirement(&d)
	if d.Bad {
		return a, schema.Damaged("malformed auth settings")
	}
	return a, nil
}

// IsSettings reports whether key is that of the entry in the meta bucket which every change of users or roles writes.
func IsSettings(key []byte) bool { return string(key) == string(settingsKey) }

// Enabled reports whether requests need a credential.
func Enabled(r backend.Reader) (bool, error) {
	a, err := loadSettings(r)
	return a.enabled, err
}

func (a settings) store(b *backend.Batch) {
	stored := append(schema.AppendInt(nil, int64(a.revision)), a.epoch[:]...)
	stored = schema.AppendBytes(stored, a.secret)
	b.Put(schema.MetaBucket, settingsKey, a.appendRetirement(stored))
}

// An edit is one command of the Auth API.
type edit struct {
	settings
	batch   *backend.Batch
	changed bool
	recheck []Subject
	widened []Subject // the roles that were stored, which may now allow more, and the names that a rule could concern
	// unbound are the roles that have lost a pattern. Their holders are checked again, but only those that fit it change.
	unbound []Subject
}

// A Command is what the log holds of a request of the Auth API.
type Command struct {
	Kind   byte
	Secret []byte // drawn at random, if the request enables authentication
	Body   []byte
}

// Apply performs a request that has been authorised. If that changed anything, recheck
// names the users who have changed, and the roles that may let their holders read less.
func Apply(b *backend.Batch, req proto.Message, c Command) (changed bool, recheck []Subject, err error) {
	before, err := loadSettings(b)
	if err != nil {
		return false, nil, err
	}
	a := edit{settings: before, batch: b}
	if err := a.perform(req, c.Secret); err != nil || !a.changed {
		return false, nil, err
	}
	if _, enables := req.(*pb.AuthEnableRequest); !enables { // as etcd counts
		a.revision++
	}
	a.commit(c)
	return true, a.recheck, nil
}

// commit begins the epoch that follows the edit's command.
func (a *edit) commit(c Command) {
	before := a.epoch
	a.epoch = sha256.Sum256(schema.AppendBytes(schema.AppendBytes(append(a.epoch[:], c.Kind), c.Secret), c.Body))
	a.store(a.batch)
	edits.add(before, a.epoch, slices.Concat(a.recheck, a.widened))
}

func (a *edit) perform(req proto.Message, secret []byte) error {
	switch req := req.(type) {
	case *pb.AuthEnableRequest:
		return a.enable(secret)
	case *pb.AuthDisableRequest:
		a.changed = a.enabled
		return a.setSecret(nil)
	case *pb.AuthUserAddRequest:
		return a.addUser(req)
	case *pb.AuthUserDeleteRequest:
		return a.deleteUser(req.Name)
	case *pb.AuthUserChangePasswordRequest:
		return a.changePassword(req)
	case *pb.AuthUserGrantRoleRequest:
		return a.grantRole(req.User, req.Role)
	case *pb.AuthUserRevokeRoleRequest:
		return a.revokeRole(req.Name, req.Role)
	case *pb.AuthRoleAddRequest:
		return a.addRole(req.Name)
	case *pb.AuthRoleDeleteRequest:
		return a.deleteRole(req.Role)
	case *pb.AuthRoleGrantPermissionRequest:
		return a.grantPermission(req.Name, req.Perm)
	case *pb.AuthRoleRevokePermissionRequest:
		return a.revokePermission(req)
	}
	return schema.ErrUnknownRequest
}

func (a *edit) enable(secret []byte) error {
	if a.enabled {
		return nil
	}
	switch root, err := findUser(a.r, rootUser); {
	case err != nil:
		return err
	case root == nil:
		return rpctypes.ErrGRPCRootUserNotExist
	case !root.has(rootRole):
		return rpctypes.ErrGRPCRootRoleNotExist
	case len(secret) == 0:
		return schema.ErrMalformed
	}
	a.changed = true
	return a.setSecret(secret)
}

// setSecret ends every token. An empty secret turns authentication off.
func (a *edit) setSecret(secret []byte) error {
	rules, err := schema.RulesOf(a.r)
	a.secret, a.recheck = secret, []Subject{{}}
	a.retirement = retirement{safeSecret: rules.SafeSecrets && len(secret) > 0}
	return err
}

// Answer answers a read of the Auth API that has been authorised. It calls spend with the size of each name that it lists.
func Answer(r backend.Reader, req proto.Message, header *pb.ResponseHeader, spend func(int) error) (proto.Message, error) {
	switch req := req.(type) {
	case *pb.AuthStatusRequest:
		a, err := loadSettings(r)
		return &pb.AuthStatusResponse{Header: header, Enabled: a.enabled, AuthRevision: a.revision}, err
	case *pb.AuthUserListRequest:
		names, err := listNames(r, schema.UserBucket, spend)
		return &pb.AuthUserListResponse{Header: header, Users: names}, err
	case *pb.AuthRoleListRequest:
		names, err := listNames(r, schema.RoleBucket, spend)
		return &pb.AuthRoleListResponse{Header: header, Roles: names}, err
	case *pb.AuthUserGetRequest:
		u, err := requireUser(r, req.Name)
		if err != nil {
			return nil, err
		}
		return &pb.AuthUserGetResponse{Header: header, Roles: u.Roles}, nil
	case *pb.AuthRoleGetRequest:
		role, err := requireRole(r, req.Role)
		reply := &pb.AuthRoleGetResponse{Header: header, Perm: role.GetKeyPermission()}
		if req.Role == rootRole {
			reply.Perm = []*authpb.Permission{{PermType: authpb.Permission_READWRITE, RangeEnd: []byte{0}}}
		}
		return reply, err
	}
	return nil, schema.ErrUnknownRequest
}

func listNames(r backend.Reader, b backend.Bucket, spend func(int) error) (names []string, err error) {
	err = schema.Scan(r, b, schema.Span{}, func(name, _ []byte) (bool, error) {
		names = append(names, string(name))
		return true, spend(len(name))
	})
	return names, err
}

// appendMessage encodes a user or role. Their names were valid UTF-8 when they
// were decoded, which is all that encoding asks.
func appendMessage(b []byte, m proto.Message) []byte {
	b, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(b, m)
	if err != nil {
		panic(err)
	}
	return b
}
