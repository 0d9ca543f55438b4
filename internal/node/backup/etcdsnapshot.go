package backup

import (
	"cmp"
	"context"
	"encoding/binary"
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

// Origin returns the revision less the index of etcd's log. An entry makes one revision at most, so only a restore raises it: that begins a new log.
func (s EtcdSnapshot) Origin() int64 {
	revision := max(s.Floor(), 1)
	if last, _ := s.file.tx.Bucket([]byte("key")).Cursor().Last(); len(last) >= etcdRevisionBytes {
		revision = max(revision, int64(binary.BigEndian.Uint64(last)))
	}
	return revision - int64(s.file.number("meta", "consistent_index"))
}

// BumpedPast reports whether a restore has raised etcd's revision to one above this. Its mark outlasts compactions.
func (s EtcdSnapshot) BumpedPast(revision int64) bool {
	cursor := s.file.tx.Bucket([]byte("key")).Cursor()
	for at, change := cursor.Seek(revisionKey(revision+1, 0)); at != nil; at, change = cursor.Next() {
		if len(change) == 0 {
			return true
		}
	}
	return false
}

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
		each(s.file, "authRoles", func(_ []byte, r *authpb.Role) error {
			a.Roles = append(a.Roles, auth.WithoutVoidPermissions(r))
			return nil
		}))
	return a, err
}
