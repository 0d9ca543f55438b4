package state

import (
	"crypto/sha256"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	rootUser = "root"
	rootRole = "root"
)

// An epoch is a digest of every command that has changed users, roles or the
// secret. Files with equal epochs have equal auth state. A counter would not do:
// a restore, or a swap to another cluster's file, can repeat a number.
type epoch [sha256.Size]byte

// auth is the one entry that every request reads.
type auth struct {
	r        backend.Reader
	enabled  bool
	revision uint64 // etcd's auth revision, which starts at 1
	epoch    epoch
	secret   []byte // signs claims; drawn anew each time that auth is enabled
}

func loadAuth(r backend.Reader) (auth, error) {
	a := auth{r: r, revision: 1}
	stored, err := r.Get(metaBucket, authKey)
	if stored == nil {
		return a, err
	}
	d := decoder{rest: stored}
	a.revision = d.uint()
	copy(a.epoch[:], d.take(sha256.Size))
	a.secret = d.bytes()
	a.enabled = len(a.secret) > 0
	if d.bad {
		return a, damaged("malformed auth settings")
	}
	return a, nil
}

func (a auth) store(b *backend.Batch) {
	b.Put(metaBucket, authKey, appendBytes(append(appendInt(nil, int64(a.revision)), a.epoch[:]...), a.secret))
}

// An authUpdate is one command of the Auth API.
type authUpdate struct {
	auth
	batch   *backend.Batch
	changed bool
	recheck []Subject // see Effects
}

func (u *update) performAuth(req proto.Message, e envelope) (proto.Message, error) {
	before, err := loadAuth(u.r)
	if err != nil {
		return nil, err
	}
	a := authUpdate{auth: before, batch: u.batch}
	if err := a.perform(req, e.secret); err != nil {
		return nil, err
	}
	if a.changed {
		if e.kind != kindAuthEnable { // as etcd counts
			a.revision++
		}
		a.epoch = sha256.Sum256(appendBytes(appendBytes(append(a.epoch[:], byte(e.kind)), e.secret), e.body))
		a.store(u.batch)
		u.effects.AuthChanged, u.effects.Recheck = true, append(u.effects.Recheck, a.recheck...)
	}
	// Each of these replies has only a header.
	reply := e.kind.newReply().ProtoReflect()
	header := reply.Mutable(reply.Descriptor().Fields().ByName("header")).Message()
	proto.Merge(header.Interface(), u.header())
	return reply.Interface(), nil
}

func (a *authUpdate) perform(req proto.Message, secret []byte) error {
	switch req := req.(type) {
	case *pb.AuthEnableRequest:
		return a.enable(secret)
	case *pb.AuthDisableRequest:
		a.secret, a.changed, a.recheck = nil, a.enabled, []Subject{{}}
		return nil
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
	return errUnknownRequest
}

func (a *authUpdate) enable(secret []byte) error {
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
		return errMalformed
	}
	a.secret, a.changed, a.recheck = secret, true, []Subject{{}}
	return nil
}

func (q *query) answerAuth(req proto.Message) (proto.Message, error) {
	switch req := req.(type) {
	case *pb.AuthStatusRequest:
		a, err := loadAuth(q.r)
		return &pb.AuthStatusResponse{Header: q.header(), Enabled: a.enabled, AuthRevision: a.revision}, err
	case *pb.AuthUserListRequest:
		names, err := q.names(userBucket)
		return &pb.AuthUserListResponse{Header: q.header(), Users: names}, err
	case *pb.AuthRoleListRequest:
		names, err := q.names(roleBucket)
		return &pb.AuthRoleListResponse{Header: q.header(), Roles: names}, err
	case *pb.AuthUserGetRequest:
		u, err := requireUser(q.r, req.Name)
		if err != nil {
			return nil, err
		}
		return &pb.AuthUserGetResponse{Header: q.header(), Roles: u.Roles}, nil
	case *pb.AuthRoleGetRequest:
		role, err := requireRole(q.r, req.Role)
		reply := &pb.AuthRoleGetResponse{Header: q.header(), Perm: role.GetKeyPermission()}
		if req.Role == rootRole {
			reply.Perm = []*authpb.Permission{{PermType: authpb.Permission_READWRITE, RangeEnd: []byte{0}}}
		}
		return reply, err
	}
	return nil, errUnknownRequest
}

func (q *query) names(b backend.Bucket) (names []string, err error) {
	err = scan(q.r, b, span{}, func(name, _ []byte) (bool, error) {
		names = append(names, string(name))
		return true, q.spend(len(name))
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
