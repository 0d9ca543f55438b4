package etcd

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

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
// They are exact, and of one moment, unless they change meanwhile. Then each user has the rights of some moment during the call, and the stamp is from before it.
func (c *Cluster) Rights(ctx context.Context) (_ auth.Accounts, exact bool, _ error) {
	a, err := c.authStatus(ctx)
	if err == nil {
		err = cmp.Or(c.listRoles(ctx, &a), c.listUsers(ctx, &a))
	}
	if err != nil {
		return a, false, err
	}
	if after, err := c.Stamp(ctx); err != nil || after == StampOf(a) {
		return a, true, err
	}
	a, err = settle(ctx, c, a)
	return a, false, err
}

// A directory gives one user or role as it is now.
type directory interface {
	user(ctx context.Context, name string) (*authpb.User, error)
	role(ctx context.Context, name string) (*authpb.Role, error)
}

// mostReadings bounds how often a listing reads a user again. Until it ends, the mirror has far older rights.
const mostReadings = 4

// settle takes a listing whose roles were read before its users. It reads on until each user has been read between two equal readings of each
// of its roles, or its only role between two equal readings of the user. Or else a user's former role could be joined to that role's
// later permissions, which grants or denies what etcd never did. A user who never settles keeps the roles that its last two readings share.
func settle(ctx context.Context, d directory, a auth.Accounts) (auth.Accounts, error) {
	users, roles := byName(a.Users), byName(a.Roles)
	for unsure, readings := a.Users, 1; len(unsure) > 0 && readings <= mostReadings; readings++ {
		changed, err := refreshRoles(ctx, d, roles, unsure)
		if err != nil {
			return a, err
		}
		holders := maps.Clone(users)
		maps.DeleteFunc(holders, func(_ string, u *authpb.User) bool {
			return !slices.ContainsFunc(u.Roles, func(role string) bool { return changed[role] })
		})
		maps.DeleteFunc(users, func(name string, _ *authpb.User) bool { return holders[name] != nil })
		if unsure, err = getEach(ctx, slices.Collect(maps.Keys(holders)), d.user); err != nil {
			return a, err
		}
		maps.Copy(users, byName(unsure))
		unsure = slices.DeleteFunc(unsure, func(u *authpb.User) bool {
			return len(u.Roles) == 1 && slices.Equal(u.Roles, holders[string(u.Name)].Roles)
		})
		if readings == mostReadings {
			for _, u := range unsure {
				u.Roles = slices.DeleteFunc(u.Roles, func(role string) bool { return !slices.Contains(holders[string(u.Name)].Roles, role) })
			}
		}
	}
	a.Users, a.Roles = slices.Collect(maps.Values(users)), slices.Collect(maps.Values(roles))
	return a, nil
}

// refreshRoles reads the roles of some users again, and returns those that have changed.
func refreshRoles(ctx context.Context, d directory, roles map[string]*authpb.Role, holders []*authpb.User) (changed map[string]bool, _ error) {
	held := map[string]bool{}
	for _, u := range holders {
		for _, name := range u.Roles {
			held[name] = true
		}
	}
	delete(held, "root") // which allows everything, and need not exist
	list, err := getEach(ctx, slices.Collect(maps.Keys(held)), d.role)
	if err != nil {
		return nil, err
	}
	now, changed := byName(list), map[string]bool{}
	for name := range held {
		changed[name] = !proto.Equal(roles[name], now[name])
		delete(roles, name)
	}
	maps.Copy(roles, now)
	return changed, nil
}

func byName[T interface{ GetName() []byte }](all []T) map[string]T {
	named := make(map[string]T, len(all))
	for _, one := range all {
		named[string(one.GetName())] = one
	}
	return named
}

func (c *Cluster) listUsers(ctx context.Context, a *auth.Accounts) error {
	list, err := Call[*pb.AuthUserListResponse](ctx, c, &pb.AuthUserListRequest{})
	if err == nil {
		a.Users, err = getEach(ctx, list.Users, c.user)
	}
	return err
}

func (c *Cluster) user(ctx context.Context, name string) (*authpb.User, error) {
	reply, err := Call[*pb.AuthUserGetResponse](ctx, c, &pb.AuthUserGetRequest{Name: name})
	return &authpb.User{Name: []byte(name), Roles: reply.Roles}, err
}

func (c *Cluster) listRoles(ctx context.Context, a *auth.Accounts) error {
	list, err := Call[*pb.AuthRoleListResponse](ctx, c, &pb.AuthRoleListRequest{})
	if err == nil {
		a.Roles, err = getEach(ctx, list.Roles, c.role)
	}
	return err
}

func (c *Cluster) role(ctx context.Context, name string) (*authpb.Role, error) {
	if name == "root" {
		return &authpb.Role{Name: []byte(name)}, nil
	}
	reply, err := Call[*pb.AuthRoleGetResponse](ctx, c, &pb.AuthRoleGetRequest{Role: name})
	return auth.WithoutVoidPermissions(&authpb.Role{Name: []byte(name), KeyPermission: reply.Perm}), err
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
