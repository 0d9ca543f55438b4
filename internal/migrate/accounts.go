package migrate

// Only a snapshot has the hashes of passwords, and etcd does not say what a change of its users was about.
// So each change is copied twice: at once as far as the API shows it, so that lost permissions are soon lost here too, and then from a snapshot.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/authpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/migrate/etcd"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/wait"
)

var errAccountsBehind = errors.New("etcd's last change of users or roles has not been copied yet")

// An accountCopier copies etcd's users and roles.
type accountCopier struct {
	*mirror
	askers *batch.Batcher[chan stampAnswer]
	// awaited brings the next copy of permissions forward.
	awaited wait.Signal
	// seenStamp is one that etcd's users and roles have had.
	seenStamp atomic.Uint64
	// copiedAfter counts those of [etcd.Cluster.Doubts] that a snapshot has followed.
	copiedAfter atomic.Int64
	// mu is held while the mirror's are read and changed.
	mu sync.Mutex
	// deleted has the stamp at which each user went, of those that a snapshot under way may still have.
	deleted map[string]uint64
	// tally and copiedCalls are under mu. The latter is from before the snapshot whose passwords the mirror has.
	tally       tally
	copiedCalls callCount
}

func newAccountCopier(m *mirror) *accountCopier {
	a := &accountCopier{mirror: m, awaited: wait.NewSignal(), deleted: map[string]uint64{}}
	a.askers = batch.New(batch.Spacing{Prompt: stampSpacing}, a.askStamp)
	return a
}

func (a *accountCopier) copyPermissions(ctx context.Context) error {
	stamp, err := a.stamp(ctx)
	if err != nil || stamp <= a.record.Load().Rights {
		return err
	}
	a.seenStamp.Store(stamp)
	if a.awaitsSnapshot(stamp) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, permissionsLimit)
	defer cancel()
	theirs, exact, err := a.etcd.Rights(ctx)
	if err != nil {
		return err
	}
	return a.storeListing(ctx, theirs, exact)
}

// awaitCopy returns nil once the mirror has every change of users and roles that etcd made before the call.
// No fence stops those, so one can come too late for the cut. Only the record tells, since its stamps stand still from then on.
func (a *accountCopier) awaitCopy(ctx context.Context, withPasswords bool) error {
	stamp, err := a.stamp(ctx)
	if err != nil {
		return err
	}
	return a.awaitStamps(ctx, func(r state.Migration) bool { return r.Passwords >= stamp || r.Rights >= stamp && !withPasswords })
}

func (a *accountCopier) awaitStamps(ctx context.Context, suffice func(state.Migration) bool) error {
	if suffice(a.record.Load().Migration) {
		return nil
	}
	if a.awaited.Raise(); !a.awaitRecord(ctx, suffice) {
		return errAccountsBehind
	}
	return nil
}

// copyPasswords does not wait for copyPermissions, which gets nowhere while users or roles keep changing.
func (a *accountCopier) copyPasswords(ctx context.Context) error {
	if r := a.record.Load(); r.Passwords >= max(r.Rights, a.seenStamp.Load()) && !a.inDoubt() {
		return nil
	}
	doubts := a.etcd.Doubts()
	return a.withSnapshot(ctx, func(_, _ int64) {}, func(s snapshot) error { return a.storeAccountsOf(ctx, s, doubts) })
}

// inDoubt reports whether etcd may have been restored, and have come to the same stamp with other users or roles.
func (a *accountCopier) inDoubt() bool {
	return a.copiedAfter.Load() < a.etcd.Doubts() && a.hasAccounts()
}

// hasAccounts reports whether etcd is known to have had a user or a role.
func (a *accountCopier) hasAccounts() bool {
	return a.record.Load().Rights > etcd.StampOf(auth.Accounts{Revision: 1})
}

// storeAccountsOf takes a snapshot that was asked for after so many doubts.
func (a *accountCopier) storeAccountsOf(ctx context.Context, s snapshot, doubts int64) error {
	theirs, err := s.Accounts()
	if err != nil {
		return err
	}
	if err := a.storeWhole(ctx, theirs); err != nil {
		return err
	}
	a.copiedAfter.Store(doubts)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.copiedCalls, a.tally.waits = s.calls, false
	return nil
}

// storeListing gives the mirror what etcd's API shows of its users and roles, unless it has newer ones.
func (a *accountCopier) storeListing(ctx context.Context, theirs auth.Accounts, exact bool) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	own, err := a.ownAccounts()
	stamp := etcd.StampOf(theirs)
	if err != nil || stamp < etcd.StampOf(own.Accounts) {
		return err
	}
	own.complete(theirs)
	mayHide, err := a.mayHidePassword(ctx, own, theirs, exact)
	if err != nil {
		return err
	}
	if err := a.adopt(ctx, own, theirs); err != nil || mayHide {
		return err
	}
	return a.update(ctx, func(r *state.Migration) error { r.Rights = stamp; return nil })
}

// storeWhole is storeListing for the users and roles of a snapshot.
func (a *accountCopier) storeWhole(ctx context.Context, theirs auth.Accounts) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	own, err := a.ownAccounts()
	stamp := etcd.StampOf(theirs)
	if err != nil {
		return err
	} else if stamp < etcd.StampOf(own.Accounts) {
		return a.storePasswords(ctx, own, theirs)
	}
	a.tally = tally{listed: stamp}
	if err := a.adopt(ctx, own, theirs); err != nil {
		return err
	}
	return a.update(ctx, func(r *state.Migration) error { r.Rights, r.Passwords = stamp, stamp; return nil })
}

// adopt is replace for accounts that may turn authentication on. It needs a.mu.
func (a *accountCopier) adopt(ctx context.Context, own roster, theirs auth.Accounts) error {
	if theirs.Enabled && !own.Enabled {
		if err := a.opts.MayEnableAuth(ctx); err != nil { // to go on would lend root's permissions to anyone
			return cmp.Or(a.recopy(ctx), err)
		}
	}
	return a.replace(ctx, own, theirs)
}

// storePasswords takes only the passwords from a snapshot that newer permissions have overtaken. It needs a.mu.
func (a *accountCopier) storePasswords(ctx context.Context, own roster, snapshot auth.Accounts) error {
	stamp, users := etcd.StampOf(snapshot), maps.Clone(own.users)
	if stamp <= a.record.Load().Passwords {
		return nil
	}
	for _, theirs := range snapshot.Users {
		if name := string(theirs.Name); users[name] != nil && a.deleted[name] <= stamp { // or the name is now another user's
			users[name] = &authpb.User{Name: theirs.Name, Roles: users[name].Roles, Password: theirs.Password, Options: theirs.Options}
		}
	}
	merged := own.Accounts
	merged.Users, merged.Roles = slices.Collect(maps.Values(users)), slices.Collect(maps.Values(own.roles))
	if err := a.replace(ctx, own, merged); err != nil {
		return err
	}
	return a.update(ctx, func(r *state.Migration) error {
		r.Rights, r.Passwords = max(r.Rights, stamp), stamp
		return nil
	})
}

// replace commits what makes the mirror's users and roles equal to next. It needs a.mu.
func (a *accountCopier) replace(ctx context.Context, own roster, next auth.Accounts) error {
	if err := cmp.Or(checkNames(next.Users), checkNames(next.Roles)); err != nil {
		return err
	}
	copied := a.record.Load().Passwords
	maps.DeleteFunc(a.deleted, func(_ string, stamp uint64) bool { return stamp <= copied })
	for _, part := range own.changesTo(next) {
		for _, name := range part.GoneUsers {
			a.deleted[string(name)] = etcd.StampOf(next)
		}
		if err := a.opts.Propose(ctx, state.MirrorAccounts(part)); err != nil {
			return err
		}
	}
	return nil
}

// roster is the mirror's users and roles, by name.
type roster struct {
	auth.Accounts // without them
	users         map[string]*authpb.User
	roles         map[string]*authpb.Role
}

func (a *accountCopier) ownAccounts() (r roster, err error) {
	view := a.pin()
	defer view.Release()
	r.users, r.roles = map[string]*authpb.User{}, map[string]*authpb.Role{}
	r.Enabled, r.Revision, err = auth.Export(view,
		func(u *authpb.User) error { r.users[string(u.Name)] = u; return nil },
		func(role *authpb.Role) error { r.roles[string(role.Name)] = role; return nil })
	return r, err
}

// complete fills in what [etcd.Cluster.Rights] leaves out. A new user has no password yet, and cannot log in.
func (r roster) complete(theirs auth.Accounts) {
	for _, u := range theirs.Users {
		own := r.users[string(u.Name)]
		u.Password, u.Options = own.GetPassword(), own.GetOptions()
	}
	for _, role := range theirs.Roles {
		if string(role.Name) == "root" {
			role.KeyPermission = r.roles["root"].GetKeyPermission()
		}
	}
}

// changesTo returns what makes r equal to theirs, in at least one part. Each fits an entry.
func (r roster) changesTo(theirs auth.Accounts) []auth.Accounts {
	blank := auth.Accounts{Enabled: theirs.Enabled, Revision: theirs.Revision}
	parts, bytes := []auth.Accounts{blank}, 0
	partFor := func(size int) *auth.Accounts {
		const overhead = 256
		if bytes > entryBytes {
			parts, bytes = append(parts, blank), 0
		}
		bytes += size + overhead
		return &parts[len(parts)-1]
	}
	users, goneUsers := differences(r.users, theirs.Users)
	roles, goneRoles := differences(r.roles, theirs.Roles)
	for _, name := range goneUsers {
		part := partFor(len(name))
		part.GoneUsers = append(part.GoneUsers, []byte(name))
	}
	for _, name := range goneRoles {
		part := partFor(len(name))
		part.GoneRoles = append(part.GoneRoles, []byte(name))
	}
	for _, role := range roles {
		part := partFor(proto.Size(role))
		part.Roles = append(part.Roles, role)
	}
	for _, u := range users {
		part := partFor(proto.Size(u))
		part.Users = append(part.Users, u)
	}
	return parts
}

type named interface {
	proto.Message
	GetName() []byte
}

func checkNames[T named](all []T) error {
	for _, one := range all {
		if err := auth.CheckImportedName(one.GetName()); err != nil {
			return fmt.Errorf("%w: delete it on etcd", err)
		}
	}
	return nil
}

// differences returns those of theirs that own lacks or has otherwise, and the names that only own has.
func differences[T named](own map[string]T, theirs []T) (changed []T, gone []string) {
	left := maps.Clone(own)
	for _, one := range theirs {
		if mine, found := left[string(one.GetName())]; !found || !proto.Equal(mine, one) {
			changed = append(changed, one)
		}
		delete(left, string(one.GetName()))
	}
	return changed, slices.Sorted(maps.Keys(left))
}
