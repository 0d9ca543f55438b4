package state

// During a migration the store is a mirror of an etcd. It refuses clients' writes and ends no
// lease. Only the commands of mirror.go change its keys, leases, users and roles.

import (
	"cmp"
	"encoding/binary"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A Phase is how far a migration has got. The numbers are stored.
type Phase uint8

// The phases, in the order in which they are first reached.
const (
	NoMigration Phase = iota
	Copying           // etcd's first snapshot
	Following
	Recopying // since the mirror is too far behind for a watch
	Cutting   // etcd may be fenced
	Migrated  // for good
	Diverged  // for good: etcd has lost some of what the mirror has
)

// A Migration is what the log has decided about one.
type Migration struct {
	Phase Phase
	// Source is etcd's cluster ID.
	Source uint64
	// Floor is the highest of any snapshot that was copied from.
	Floor int64
	// Rights is the newest stamp of etcd's users and roles that the mirror has, but for passwords.
	// Passwords is the newest that it has with those.
	Rights, Passwords uint64
	// ChosenIDs is set once a client has chosen a lease's ID, which may then stand for several leases in turn.
	ChosenIDs bool
	// Cuts counts the cuts that have begun. All have failed, but for the last in Cutting and Migrated.
	Cuts uint32
	// Revision is etcd's last, in Migrated. In Diverged it is the mirror's, or 0 if the first copy had not ended.
	// Before either, it is etcd's origin as of the last snapshot of its keys, or 0 if that is not known: its revision less the index of its log.
	Revision int64
}

// Mirrors reports whether etcd decides.
func (m Migration) Mirrors() bool { return m.Phase != NoMigration && m.Phase != Migrated }

var migrationKey = []byte("migration")

// mirrorAlarm is stored with the alarms of a mirror, which every write reads anyway. No client sees it.
const mirrorAlarm pb.AlarmType = 0x6d697272

// Refusals of a mirror.
var (
	ErrMirror         = status.Error(codes.FailedPrecondition, "swapline: this store follows an etcd, and takes no write of its own before the cut")
	ErrUnaware        = status.Error(codes.Unavailable, "swapline: this replica has yet to learn that its cluster follows an etcd")
	ErrNotEmpty       = status.Error(codes.FailedPrecondition, "swapline: this store has data of its own, and only a new one can follow an etcd")
	ErrMigrationMoved = status.Error(codes.Aborted, "swapline: the migration has moved on")
	errEtcdDecides    = status.Error(codes.FailedPrecondition, "swapline: etcd still takes this store's writes and ends its leases, so this would have no effect: do it after the cut")
	ErrPartialCopy    = status.Error(codes.FailedPrecondition, "swapline: the data is a mirror of an etcd, and was in the middle of copying from it")
)

// MigrationOf returns the migration in r, which is zero if there has been none.
func MigrationOf(r backend.Reader) (m Migration, _ error) {
	stored, err := r.Get(schema.MetaBucket, migrationKey)
	if stored == nil {
		return m, err
	}
	if _, err := binary.Decode(stored, binary.BigEndian, &m); err != nil {
		return m, schema.Damaged("malformed migration")
	}
	return m, nil
}

// refuseMirror returns the refusal if r is a mirror.
func refuseMirror(r backend.Reader, refusal error) error {
	m, err := MigrationOf(r)
	if m.Mirrors() {
		return refusal
	}
	return err
}

func (m Migration) append(b []byte) []byte {
	b, _ = binary.Append(b, binary.BigEndian, m) // its size is fixed
	return b
}

// Migrate encodes the entry that replaces one record of the migration by another, unless it has changed.
func Migrate(from, to Migration) Command {
	return to.append(from.append(envelope{kind: kindMigrate, credential: Server}.seal(0)))
}

// Unused reports whether r has never had a key, a user or a role, and has no lease.
func Unused(r backend.Reader) (bool, error) {
	leases := 0
	leasesErr := Leases(r, func(LeaseChange) { leases++ })
	_, authRevision, err := auth.Status(r)
	return r.Mark().Revision <= 1 && leases == 0 && authRevision == 1, cmp.Or(leasesErr, err)
}

func (u *update) migrate(body []byte) error {
	var records [2]Migration
	if _, err := binary.Decode(body, binary.BigEndian, &records); err != nil {
		return schema.ErrMalformed
	}
	from, to := records[0], records[1]
	if err := u.mayMigrate(from, to); err != nil {
		return err
	}
	alarms, err := storedAlarms(u.r)
	if err != nil {
		return err
	}
	if alarms = slices.DeleteFunc(alarms, isMirrorAlarm); to.Mirrors() {
		alarms = append(alarms, &pb.AlarmMember{Alarm: mirrorAlarm})
	}
	storeAlarms(u.batch, alarms)
	u.batch.Put(schema.MetaBucket, migrationKey, to.append(nil))
	u.effects.MigrationChanged = true
	return nil
}

func (u *update) mayMigrate(from, to Migration) error {
	switch now, err := MigrationOf(u.r); {
	case err != nil:
		return err
	case now != from, now.Phase == Migrated:
		return ErrMigrationMoved
	case to.Phase == Migrated:
		if now.Phase != Cutting || to.Revision != u.revision {
			return ErrMigrationMoved
		}
		return RequireCopied(u.r)
	case now.Phase == NoMigration:
		job, jobErr := JobIn(u.r)
		if unused, err := Unused(u.r); err != nil || jobErr != nil || !unused || job != 0 {
			return cmp.Or(err, jobErr, ErrNotEmpty)
		}
	}
	return nil
}

func isMirrorAlarm(a *pb.AlarmMember) bool { return a.Alarm == mirrorAlarm }

// RequireCopied refuses a mirror that could not become a store of its own.
func RequireCopied(r backend.Reader) error {
	m, err := MigrationOf(r)
	_, hidden, hiddenErr := NextMirrored(r)
	if err = cmp.Or(err, hiddenErr); err == nil && (hidden || m.Phase == Copying || m.Phase == Diverged && m.Revision == 0) {
		return ErrPartialCopy
	}
	return err
}

// dropMigration makes a copy of a mirror a store of its own, once its alarms are cleared.
func dropMigration(b *backend.Batch) error {
	if m, err := MigrationOf(b); !m.Mirrors() {
		return err
	}
	err := RequireCopied(b)
	if err == nil {
		b.Delete(schema.MetaBucket, migrationKey)
	}
	return err
}

// ForEtcd is [Request] for a request that goes to etcd, and never into the log. It leaves a password as it is.
func ForEtcd(c Credential, req proto.Message) (Command, error) {
	return envelope{kind: requestKind(req), credential: c}.sealWith(req)
}

// Authorize returns why r would refuse a request to the holder of a credential, or nil.
func Authorize(r backend.Reader, c Credential, req proto.Message) error { return mayQuery(r, c, req) }

// BelongsToEtcd reports whether the command is a client's request that only etcd may carry out before the cut.
func (c Command) BelongsToEtcd() bool {
	e, err := c.open()
	return err == nil && !e.credential.IsServer() &&
		(e.kind >= kindPut && e.kind <= kindLeaseRevoke || e.kind >= kindAuthEnable && e.kind <= kindRoleRevokePermission)
}

// leaveToEtcd refuses a question about a mirror's leases, which are copied late.
func leaveToEtcd(r backend.Reader, req proto.Message) error {
	switch req.(type) {
	case *pb.LeaseTimeToLiveRequest, *pb.LeaseLeasesRequest:
		return refuseMirror(r, ErrUnaware)
	}
	return nil
}
