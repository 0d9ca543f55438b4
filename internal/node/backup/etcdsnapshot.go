package backup

import (
	"cmp"
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/authpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
)

// An EtcdSnapshot is a snapshot of etcd, open for a migration.
type EtcdSnapshot struct{ file etcdFile }

var errNotEtcds, errEnough = errors.New("it is not etcd's"), errors.New("no more changes are wanted")

// ReadEtcd checks a snapshot of etcd, and lends it to read.
func ReadEtcd(ctx context.Context, path string, read func(EtcdSnapshot) error) error {
	s, err := openSource(ctx, path, false)
	if err != nil {
		return err
	}
	defer s.file.Close()
	return s.read(func() error { return errNotEtcds }, func(f etcdFile) error { return read(EtcdSnapshot{f}) })
}

// Floor returns the revision of the last compaction.
func (s EtcdSnapshot) Floor() int64 { return s.file.floor() }

// HasPut reports whether the change at a position is a put, and has not been compacted away.
func (s EtcdSnapshot) HasPut(p state.Position) bool {
	return s.file.get("key", string(revisionKey(p.Revision, p.Place))) != nil
}

// Changes gives visit the changes from a position to the end of a revision, in order.
func (s EtcdSnapshot) Changes(from state.Position, last int64, visit func(state.Change) error) error {
	err := s.file.changesFrom(revisionKey(from.Revision, from.Place), func(kv *mvccpb.KeyValue, place uint32) error {
		if kv.ModRevision > last {
			return errEnough
		}
		return visit(state.Change{KeyValue: kv, Place: place})
	})
	if errors.Is(err, errEnough) {
		return nil
	}
	return err
}

// Accounts returns the users, with their passwords' hashes, and the roles.
func (s EtcdSnapshot) Accounts() (auth.Accounts, error) {
	a := auth.Accounts{Enabled: s.file.authEnabled(), Revision: max(s.file.number("auth", "authRevision"), 1)}
	err := cmp.Or(
		each(s.file, "authUsers", func(_ []byte, u *authpb.User) error { a.Users = append(a.Users, u); return nil }),
		each(s.file, "authRoles", func(_ []byte, r *authpb.Role) error { a.Roles = append(a.Roles, r); return nil }))
	return a, err
}
