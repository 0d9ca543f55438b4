package etcd

import (
	"cmp"
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/state/auth"
)

// StampOf returns a number that rises with every change of etcd's users and roles. Its auth revision stays when authentication is enabled.
func StampOf(a auth.Accounts) uint64 {
	if a.Enabled {
		return 2*a.Revision + 1
	}
	return 2 * a.Revision
}

// Authenticates reports whether authentication is on at a stamp.
func Authenticates(stamp uint64) bool { return stamp%2 == 1 }

// Stamp is [StampOf] etcd's users and roles now.
func (c *Cluster) Stamp(ctx context.Context) (uint64, error) {
	a, err := c.authStatus(ctx)
	return StampOf(a), err
}

func (c *Cluster) authStatus(ctx context.Context) (auth.Accounts, error) {
	reply, err := Call[*pb.AuthStatusResponse](ctx, c, &pb.AuthStatusRequest{})
	return accountsOf(reply), err
}

func accountsOf(reply *pb.AuthStatusResponse) auth.Accounts {
	return auth.Accounts{Enabled: reply.Enabled, Revision: max(reply.AuthRevision, 1)}
}

// Rights returns the users and roles, as far as etcd's API shows them. That leaves out users' passwords and options, and the permissions of the root role.
// They are exact, and of one moment, unless they keep changing. Then they are what two listings have in common, with the stamp from before those.
func (c *Cluster) Rights(ctx context.Context) (_ auth.Accounts, exact bool, _ error) {
	var listings [2]auth.Accounts
	for i := range listings {
		a, err := c.authStatus(ctx)
		if err == nil {
			err = cmp.Or(c.listUsers(ctx, &a), c.listRoles(ctx, &a))
		}
		if err != nil {
			return a, false, err
		}
		if after, err := c.Stamp(ctx); err != nil || after == StampOf(a) {
			return a, true, err
		}
		listings[i] = a
	}
	return common(listings[0], listings[1]), false, nil
}

// common cuts a listing down to what a later one has too. One alone could join a user's former role to that role's later permission.
func common(first, second auth.Accounts) auth.Accounts {
	roles, permissions := map[string][]string{}, map[string][]*authpb.Permission{}
	for _, u := range second.Users {
		roles[string(u.Name)] = u.Roles
	}
	for _, r := range second.Roles {
		permissions[string(r.Name)] = r.KeyPermission
	}
	first.Users = slices.DeleteFunc(first.Users, func(u *authpb.User) bool {
		later, stays := roles[string(u.Name)]
		u.Roles = slices.DeleteFunc(u.Roles, func(role string) bool { return !slices.Contains(later, role) })
		return !stays
	})
	first.Roles = slices.DeleteFunc(first.Roles, func(r *authpb.Role) bool {
		later, stays := permissions[string(r.Name)]
		r.KeyPermission = commonPermissions(r.KeyPermission, later)
		return !stays
	})
	return first
}

func commonPermissions(first, second []*authpb.Permission) []*authpb.Permission {
	type keys struct{ from, to string }
	types := map[keys]authpb.Permission_Type{}
	for _, p := range second {
		types[keys{string(p.Key), string(p.RangeEnd)}] = p.PermType
	}
	return slices.DeleteFunc(first, func(p *authpb.Permission) bool {
		later, stays := types[keys{string(p.Key), string(p.RangeEnd)}]
		if p.PermType == authpb.Permission_READWRITE {
			p.PermType = later
		}
		return !stays || later != p.PermType && later != authpb.Permission_READWRITE
	})
}

func (c *Cluster) listUsers(ctx context.Context, a *auth.Accounts) error {
	list, err := Call[*pb.AuthUserListResponse](ctx, c, &pb.AuthUserListRequest{})
	if err == nil {
		a.Users, err = getEach(ctx, list.Users, func(ctx context.Context, name string) (*authpb.User, error) {
			reply, err := Call[*pb.AuthUserGetResponse](ctx, c, &pb.AuthUserGetRequest{Name: name})
			return &authpb.User{Name: []byte(name), Roles: reply.Roles}, err
		})
	}
	return err
}

func (c *Cluster) listRoles(ctx context.Context, a *auth.Accounts) error {
	list, err := Call[*pb.AuthRoleListResponse](ctx, c, &pb.AuthRoleListRequest{})
	if err == nil {
		a.Roles, err = getEach(ctx, list.Roles, func(ctx context.Context, name string) (*authpb.Role, error) {
			if name == "root" {
				return &authpb.Role{Name: []byte(name)}, nil
			}
			reply, err := Call[*pb.AuthRoleGetResponse](ctx, c, &pb.AuthRoleGetRequest{Role: name})
			return &authpb.Role{Name: []byte(name), KeyPermission: reply.Perm}, err
		})
	}
	return err
}

// getEach leaves out the users or roles that have been deleted since they were listed.
func getEach[T any](ctx context.Context, names []string, get func(context.Context, string) (*T, error)) ([]*T, error) {
	all := make([]*T, len(names))
	err := askEach(ctx, len(names), func(ctx context.Context, i int) error {
		one, err := get(ctx, names[i])
		if isAny(err, rpctypes.ErrGRPCUserNotFound, rpctypes.ErrGRPCRoleNotFound) {
			return nil
		}
		all[i] = one
		return err
	})
	return slices.DeleteFunc(all, func(one *T) bool { return one == nil }), err
}
