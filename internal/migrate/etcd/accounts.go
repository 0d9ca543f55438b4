package etcd

import (
	"cmp"
	"context"
	"errors"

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

// Rights returns the users and roles of one moment, as far as etcd's API shows them.
// That leaves out users' passwords and options, and the permissions of the root role.
func (c *Cluster) Rights(ctx context.Context) (auth.Accounts, error) {
	for {
		a, err := c.authStatus(ctx)
		if err == nil {
			err = cmp.Or(c.listUsers(ctx, &a), c.listRoles(ctx, &a))
		}
		if err != nil && !errors.Is(err, rpctypes.ErrGRPCUserNotFound) && !errors.Is(err, rpctypes.ErrGRPCRoleNotFound) {
			return a, err
		}
		if after, stampErr := c.Stamp(ctx); stampErr != nil || after == StampOf(a) {
			return a, cmp.Or(stampErr, err)
		}
	}
}

func (c *Cluster) listUsers(ctx context.Context, a *auth.Accounts) error {
	list, err := Call[*pb.AuthUserListResponse](ctx, c, &pb.AuthUserListRequest{})
	a.Users = make([]*authpb.User, len(list.Users))
	return cmp.Or(err, askEach(ctx, len(a.Users), func(ctx context.Context, i int) error {
		reply, err := Call[*pb.AuthUserGetResponse](ctx, c, &pb.AuthUserGetRequest{Name: list.Users[i]})
		a.Users[i] = &authpb.User{Name: []byte(list.Users[i]), Roles: reply.Roles}
		return err
	}))
}

func (c *Cluster) listRoles(ctx context.Context, a *auth.Accounts) error {
	list, err := Call[*pb.AuthRoleListResponse](ctx, c, &pb.AuthRoleListRequest{})
	a.Roles = make([]*authpb.Role, len(list.Roles))
	return cmp.Or(err, askEach(ctx, len(a.Roles), func(ctx context.Context, i int) error {
		if a.Roles[i] = (&authpb.Role{Name: []byte(list.Roles[i])}); list.Roles[i] == "root" {
			return nil
		}
		reply, err := Call[*pb.AuthRoleGetResponse](ctx, c, &pb.AuthRoleGetRequest{Role: list.Roles[i]})
		a.Roles[i].KeyPermission = reply.Perm
		return err
	}))
}
