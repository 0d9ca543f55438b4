package auth

import (
	"bytes"
	"slices"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// findRole returns nil for an unknown name. Permissions are sorted by key.
func findRole(r backend.Reader, name string) (*authpb.Role, error) {
	stored, err := r.Get(schema.RoleBucket, []byte(name))
	if stored == nil {
		return nil, err
	}
	role := &authpb.Role{}
	if proto.Unmarshal(stored, role) != nil {
		return nil, schema.Damaged("malformed role")
	}
	return role, nil
}

func requireRole(r backend.Reader, name string) (*authpb.Role, error) {
	role, err := findRole(r, name)
	if err == nil && role == nil {
		err = rpctypes.ErrGRPCRoleNotFound
	}
	return role, err
}

func storeRole(b *backend.Batch, role *authpb.Role) {
	b.Put(schema.RoleBucket, role.Name, appendMessage(nil, role))
}

func (a *edit) putRole(role *authpb.Role) {
	storeRole(a.batch, role)
	a.changed, a.widened = true, append(a.widened, Subject{Name: string(role.Name), Role: true})
}

// narrowed notes that the holders of a role may be able to read less. A new permission costs them no check.
func (a *edit) narrowed(role string) {
	a.recheck = append(a.recheck, Subject{Name: role, Role: true})
}

func (a *edit) addRole(name string) error {
	switch existing, err := findRole(a.r, name); {
	case err != nil:
		return err
	case name == "":
		return rpctypes.ErrGRPCRoleEmpty
	case len(name) > schema.MaxKeyBytes:
		return schema.ErrKeyTooLong
	case existing != nil:
		return rpctypes.ErrGRPCRoleAlreadyExist
	}
	a.putRole(&authpb.Role{Name: []byte(name)})
	return nil
}

// deleteRole leaves the role in its holders' entries: see [DropRole].
func (a *edit) deleteRole(name string) error {
	if a.enabled && name == rootRole {
		return rpctypes.ErrGRPCInvalidAuthMgmt
	}
	role, err := requireRole(a.r, name)
	if err != nil {
		return err
	}
	if err := a.dropRules(name); err != nil {
		return err
	}
	a.batch.Put(schema.MetaBucket, deletedRoleKey, role.Name)
	a.narrowed(name)
	a.batch.Delete(schema.RoleBucket, role.Name)
	a.changed = true
	return nil
}

func overRange(key, end []byte) func(*authpb.Permission) bool {
	return func(p *authpb.Permission) bool { return bytes.Equal(p.Key, key) && bytes.Equal(p.RangeEnd, end) }
}

// grantPermission replaces any permission that the role has on the same range.
func (a *edit) grantPermission(name string, perm *authpb.Permission) error {
	if perm == nil {
		return rpctypes.ErrGRPCPermissionNotGiven
	}
	if len(perm.Key) == 0 || schema.SpanOf(perm.Key, perm.RangeEnd).Empty() {
		return rpctypes.ErrGRPCInvalidAuthMgmt
	}
	role, err := requireRole(a.r, name)
	if err != nil {
		return err
	}
	same, found := overRange(perm.Key, perm.RangeEnd), false
	for _, p := range role.KeyPermission {
		if same(p) {
			p.PermType, found = perm.PermType, true
		}
	}
	if found && !allows(perm.PermType, authpb.Permission_READ) {
		a.narrowed(name)
	}
	if !found {
		role.KeyPermission = append(role.KeyPermission, &authpb.Permission{PermType: perm.PermType, Key: perm.Key, RangeEnd: perm.RangeEnd})
		slices.SortStableFunc(role.KeyPermission, func(a, b *authpb.Permission) int { return bytes.Compare(a.Key, b.Key) })
	}
	a.putRole(role)
	return nil
}

func (a *edit) revokePermission(req *pb.AuthRoleRevokePermissionRequest) error {
	role, err := requireRole(a.r, req.Role)
	if err != nil {
		return err
	}
	revoked := overRange(req.Key, req.RangeEnd)
	if !slices.ContainsFunc(role.KeyPermission, revoked) {
		return rpctypes.ErrGRPCPermissionNotGranted
	}
	role.KeyPermission = slices.DeleteFunc(role.KeyPermission, revoked)
	a.narrowed(req.Role)
	a.putRole(role)
	return nil
}
