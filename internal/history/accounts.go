package history

import (
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
)

// describeAccounts fills in what a command did to users or rights, in the words of etcdctl.
// It names each field that it shows, so that none can be a password's hash.
func (c *Change) describeAccounts(command state.Command) {
	c.Action = "change accounts"
	if _, cause := command.Origin(); command == nil || cause != "" {
		return
	}
	if change, isRule := command.RuleChange(); isRule {
		c.describeRule(change)
		return
	}
	_, request, _ := command.Decode() // it has been applied
	switch r := request.(type) {
	case *pb.AuthEnableRequest:
		c.Action = "auth enable"
	case *pb.AuthDisableRequest:
		c.Action = "auth disable"
	case *pb.AuthUserAddRequest:
		c.Action, c.User = "user add", r.Name
	case *pb.AuthUserDeleteRequest:
		c.Action, c.User = "user delete", r.Name
	case *pb.AuthUserChangePasswordRequest:
		c.Action, c.User = "user passwd", r.Name
	case *pb.AuthUserGrantRoleRequest:
		c.Action, c.User, c.Role = "user grant-role", r.User, r.Role
	case *pb.AuthUserRevokeRoleRequest:
		c.Action, c.User, c.Role = "user revoke-role", r.Name, r.Role
	case *pb.AuthRoleAddRequest:
		c.Action, c.Role = "role add", r.Name
	case *pb.AuthRoleDeleteRequest:
		c.Action, c.Role = "role delete", r.Role
	case *pb.AuthRoleGrantPermissionRequest:
		c.Action, c.Role, c.Key, c.End = "role grant-permission", r.Name, r.Perm.GetKey(), r.Perm.GetRangeEnd()
		c.Permission = strings.ToLower(r.Perm.GetPermType().String())
	case *pb.AuthRoleRevokePermissionRequest:
		c.Action, c.Role, c.Key, c.End = "role revoke-permission", r.Role, r.Key, r.RangeEnd
	}
}

// ruleVerbs are those of `swapline access`, to set and to remove each kind of rule.
var ruleVerbs = map[auth.RuleKind]struct{ set, remove string }{
	auth.Names:     {"bind", "unbind"},
	auth.OwnPrefix: {"grant", "revoke"},
	auth.Empowered: {"allow", "disallow"},
	auth.Blocked:   {"block", "unblock"},
}

func (c *Change) describeRule(change auth.RuleChange) {
	c.Action = "access " + ruleVerbs[change.Kind].set
	if change.Remove {
		c.Action = "access " + ruleVerbs[change.Kind].remove
	}
	c.Role, c.Permission, c.Rule = change.Role, change.Permission, change.Text
}
