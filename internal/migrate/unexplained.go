package migrate

// No call of etcd's shows that a password has changed, but its auth revision counts that change like any other.
// So a listing that accounts for fewer changes than were counted may hide one. It may also hide a grant that was
// repeated, or a change that was undone, and etcd's counts of calls tell those apart.
//
// If they show a call that ends a password, and there are tokens to end, the listing does not count as a copy of its
// stamp. All that waits for rights then waits for a snapshot. That stops every client, so it is never done on a guess.

import (
	"context"
	"slices"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/migrate/etcd"
	"github.com/swapline/swapline/internal/state/auth"
)

// A tally compares the changes that listings show with those that etcd has counted.
type tally struct {
	// listed is the stamp of the last.
	listed uint64
	// ahead is how many were shown early, by a listing that later changes overtook.
	ahead int
	// unexplained is the stamp of the last that showed too few.
	unexplained uint64
	// waits is set while the last waits for the next snapshot.
	waits bool
}

// ownCalls counts this replica's calls of the kinds in [etcd.PasswordCalls], less those that have failed.
// Such a change is not acknowledged before the mirror has it, so nobody else need wait.
type ownCalls struct{ begun, ended atomic.Int64 }

func (c *ownCalls) begin(request proto.Message) (end func(error)) {
	switch request.(type) {
	case *pb.AuthUserChangePasswordRequest, *pb.AuthUserDeleteRequest:
	default:
		return func(error) {}
	}
	c.begun.Add(1)
	return func(err error) {
		if err == nil {
			c.ended.Add(1)
		} else {
			c.begun.Add(-1)
		}
	}
}

// A callCount has etcd's count of all such calls, and how many were this replica's.
type callCount struct {
	all etcd.PasswordCalls
	own int64
}

func (m *mirror) countEndedCalls(ctx context.Context) callCount {
	all := m.etcd.PasswordCalls(ctx)
	return callCount{all, m.ownCalls.ended.Load()}
}

// mayHidePassword reports whether a listing must wait for a snapshot. It needs a.mu.
func (a *accountCopier) mayHidePassword(
	ctx context.Context, own roster, theirs auth.Accounts, exact bool,
) (bool, error) {
	t, record, copied := &a.tally, a.record.Load(), etcd.StampOf(own.Accounts)
	if copied != t.listed { // another leader has listed since, and left its stamp out of the record if it had to wait
		*t = tally{}
		if copied > record.Rights {
			t.unexplained = copied
		}
	}
	t.ahead += own.leastChangesTo(theirs) - int(theirs.Revision-own.Revision)
	t.listed, t.waits = etcd.StampOf(theirs), false
	if t.ahead < 0 {
		t.unexplained = t.listed
	}
	if t.ahead < 0 || exact {
		t.ahead = 0
	}
	if !own.Enabled || !theirs.Enabled || t.unexplained <= record.Passwords {
		return false, nil
	}
	view := a.pin()
	hasTokens, err := auth.HasSessions(view)
	view.Release()
	if !hasTokens {
		return false, err
	}
	calls := a.etcd.PasswordCalls(ctx).Since(a.copiedCalls.all)
	t.waits = calls > a.ownCalls.begun.Load()-a.copiedCalls.own
	return t.waits, nil
}

// awaitsSnapshot reports whether a stamp has been listed, and another listing of it would only have to wait too.
func (a *accountCopier) awaitsSnapshot(stamp uint64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.tally.waits && a.tally.listed == stamp
}

// leastChangesTo counts the calls that it takes to make r equal to theirs, if no user of r's gets another password.
func (r roster) leastChangesTo(theirs auth.Accounts) int {
	users, goneUsers := differences(r.users, theirs.Users)
	roles, goneRoles := differences(r.roles, theirs.Roles)
	count := len(goneUsers) + len(goneRoles)
	for _, u := range users {
		anew := 1 + len(u.Roles)
		old, known := r.users[string(u.Name)]
		if !known {
			count += anew
			continue
		}
		granted := lacking(u.Roles, func(role string) bool { return slices.Contains(old.Roles, role) })
		revoked := lacking(old.Roles, func(role string) bool {
			return slices.Contains(u.Roles, role) || slices.Contains(goneRoles, role)
		})
		count += min(granted+revoked, anew) // or it could have been deleted and added again, which takes one more
	}
	for _, role := range roles {
		anew := 1 + len(role.KeyPermission)
		if old, known := r.roles[string(role.Name)]; known {
			count += min(permissionChanges(old.KeyPermission, role.KeyPermission), anew+1)
		} else {
			count += anew
		}
	}
	return count
}

// permissionChanges counts one for a range whose type has changed, since a grant replaces that.
func permissionChanges(old, next []*authpb.Permission) int {
	type span struct{ key, end string }
	left := map[span]*authpb.Permission{}
	for _, p := range old {
		left[span{string(p.Key), string(p.RangeEnd)}] = p
	}
	granted := 0
	for _, p := range next {
		at := span{string(p.Key), string(p.RangeEnd)}
		if !proto.Equal(left[at], p) {
			granted++
		}
		delete(left, at)
	}
	return granted + len(left)
}

func lacking(names []string, has func(string) bool) int {
	return len(slices.DeleteFunc(slices.Clone(names), has))
}
