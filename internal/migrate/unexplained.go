package migrate

// No call of etcd's shows that a password has changed, but its auth revision counts that change like any other.
// So a listing that accounts for fewer changes than were counted may hide one. While there are tokens to end,
// such a listing does not count as a copy of its stamp, and all that waits for rights waits for a snapshot.
//
// A listing that further changes have overtaken counts all the same. Changes that undo each other look like those of
// passwords, and while they keep coming, no snapshot would ever be new enough.

import (
	"slices"

	"go.etcd.io/etcd/api/v3/authpb"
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
	// unexplained is the stamp that a snapshot must reach.
	unexplained uint64
}

// mayHidePassword reports whether a listing must wait for a snapshot. It needs a.mu.
func (a *accountCopier) mayHidePassword(own roster, theirs auth.Accounts, exact bool) (bool, error) {
	t, record, copied := &a.tally, a.record.Load(), etcd.StampOf(own.Accounts)
	if copied != t.listed { // another leader has listed since, and left its stamp out of the record if it had to wait
		*t = tally{}
		if copied > record.Rights {
			t.unexplained = copied
		}
	}
	// A password that is changed through this cluster is not acknowledged before the snapshot, so nobody else waits.
	t.ahead += own.leastChangesTo(theirs) + int(a.passwordsSent.Swap(0)) - int(theirs.Revision-own.Revision)
	t.listed = etcd.StampOf(theirs)
	if t.ahead < 0 {
		t.unexplained = t.listed
	}
	if t.ahead < 0 || exact {
		t.ahead = 0
	}
	if !exact || !own.Enabled || !theirs.Enabled || t.unexplained <= record.Passwords {
		return false, nil
	}
	view := a.pin()
	defer view.Release()
	return auth.HasSessions(view)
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
