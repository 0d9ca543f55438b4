package state

// A mirror stores etcd's changes as they are, at etcd's revisions and places. Those of a large revision or of a
// snapshot take many entries. They lie past the store's revision, where no read finds them, until an entry shows them.

import (
	"crypto/rand"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// hiddenKey is present while there are changes that do not show. It has the position after the last.
var hiddenKey = []byte("mirrored")

// A Position is a revision, and a place among its changes.
type Position struct {
	Revision int64
	Place    uint32
}

func (p Position) locator() locator { return locator{p.Revision, p.Place} }

// Before reports whether p comes first.
func (p Position) Before(other Position) bool { return p.locator().before(other.locator()) }

// A Change is one of another store's. A Version of 0 is a deletion.
type Change struct {
	*mvccpb.KeyValue
	Place uint32
}

// Position returns where the change belongs.
func (c Change) Position() Position { return Position{c.ModRevision, c.Place} }

// NextMirrored returns the first position that a mirror can store, and whether it has changes that do not show.
func NextMirrored(r backend.Reader) (_ Position, hidden bool, _ error) {
	stored, err := r.Get(schema.MetaBucket, hiddenKey)
	if stored == nil {
		return Position{Revision: keyspaceOf(r).revision + 1}, false, err
	}
	if len(stored) != locatorBytes {
		return Position{}, false, schema.Damaged("malformed position of a mirror")
	}
	next := decodeLocator(stored)
	return Position{next.revision, next.sub}, true, nil
}

// EachMirrored lends visit every key whose last change, shown or not, is a put.
func EachMirrored(r backend.Reader, visit func(key []byte, last Position) error) error {
	var v version
	return schema.Scan(r, schema.IndexBucket, schema.Span{}, func(key, entry []byte) (bool, error) {
		if err := v.decodeIndexEntry(key, entry); err != nil || !v.live() {
			return true, err
		}
		return true, visit(key, Position{v.at.revision, v.at.sub})
	})
}

// Mirrored is a run of changes for a mirror.
type Mirrored struct {
	// From must be what [NextMirrored] gives, so an entry that is repeated or out of turn is refused.
	From    Position
	Changes []Change
	// Show is a revision that is whole with these changes. The store's rises to it.
	Show int64
	// Compact makes Show the floor too, since the history up to it has gaps.
	Compact bool
}

// Encode returns the entry.
func (m Mirrored) Encode() Command {
	size := 0
	for _, c := range m.Changes {
		size += len(c.Key) + len(c.Value) + keyValueOverhead
	}
	var floor int64
	if m.Compact {
		floor = m.Show
	}
	b := m.From.locator().append(envelope{kind: kindMirrorChanges, credential: Server, grows: true}.seal(size))
	b = schema.AppendInt(schema.AppendInt(schema.AppendInt(b, int64(len(m.Changes))), m.Show), floor)
	for _, c := range m.Changes {
		for _, n := range [...]int64{c.ModRevision, int64(c.Place), c.Version, c.CreateRevision, c.Lease} {
			b = schema.AppendInt(b, n)
		}
		b = schema.AppendBytes(schema.AppendBytes(b, c.Key), c.Value)
	}
	return b
}

// MirroredThrough returns the part of a [Mirrored] entry that ends with a revision, if the entry shows that and later ones, or else nil.
func (c Command) MirroredThrough(revision int64) Command {
	e, err := c.open()
	if err != nil || e.kind != kindMirrorChanges {
		return nil
	}
	from, versions, show, floor, err := decodeMirrored(e.body)
	if err != nil || floor > 0 || revision < from.revision || revision >= show {
		return nil
	}
	part := Mirrored{From: Position{from.revision, from.sub}, Show: revision}
	for _, v := range versions {
		if v.at.revision <= revision {
			change := Change{new(mvccpb.KeyValue), v.at.sub}
			v.describe(change.KeyValue)
			part.Changes = append(part.Changes, change)
		}
	}
	return part.Encode()
}

// MirrorShows returns the Show of a [Mirrored] entry, or else zero, and whether the changes up to there have gaps.
func (c Command) MirrorShows() (revision int64, skipping bool) {
	if c.kind() != kindMirrorChanges {
		return 0, false
	}
	e, err := c.openBody()
	if err != nil {
		return 0, false
	}
	_, _, show, floor, _ := decodeMirrored(e.body) // a malformed entry shows nothing
	return show, floor > 0
}

// mirroredCount returns how many changes the body of an entry claims, up to what it has room for.
func mirroredCount(body []byte) int {
	d := schema.Decoder{Rest: body}
	d.Take(locatorBytes)
	return int(min(d.Uint(), uint64(len(body))))
}

func (u *update) mirror(e envelope) error {
	if m, err := MigrationOf(u.r); err != nil {
		return err
	} else if !m.Mirrors() {
		return ErrMigrationMoved
	}
	switch e.kind {
	case kindMirrorChanges:
		return u.mirrorChanges(e.body)
	case kindMirrorLeases:
		return u.mirrorLeases(e.body)
	default:
		recheck, err := auth.Mirror(u.batch, auth.Command{Kind: byte(e.kind), Secret: e.secret, Body: e.body})
		u.effects.AuthChanged, u.effects.Recheck = u.effects.AuthChanged || err == nil, append(u.effects.Recheck, recheck...)
		return err
	}
}

func decodeMirrored(body []byte) (from locator, changes []version, show, floor int64, _ error) {
	if len(body) < locatorBytes {
		return from, nil, 0, 0, schema.ErrMalformed
	}
	from, changes = decodeLocator(body), make([]version, mirroredCount(body))
	d := schema.Decoder{Rest: body[locatorBytes:]}
	_, show, floor = d.Int(), d.Int(), d.Int()
	next := from
	for i := range changes {
		v := version{at: locator{d.Int(), uint32(d.Uint())}, number: d.Int(), created: d.Int(), lease: d.Int(), key: d.Bytes(), value: d.Bytes()}
		if v.at.before(next) || len(v.key) == 0 || len(v.key) > schema.MaxKeyBytes || !v.live() && v.lease != 0 {
			d.Bad = true
		}
		changes[i], next = v, locator{v.at.revision, v.at.sub + 1}
	}
	if d.Bad || floor > show {
		return from, nil, 0, 0, schema.ErrMalformed
	}
	return from, changes, show, floor, nil
}

func (u *update) mirrorChanges(body []byte) error {
	next, changes, show, floor, err := decodeMirrored(body)
	if err != nil {
		return err
	}
	expected, wasHidden, err := NextMirrored(u.r)
	if err != nil {
		return err
	} else if expected.locator() != next {
		return ErrMigrationMoved
	}
	if show > u.revision && (wasHidden || floor > 0) {
		u.effects.omitEvents()
	}
	for i := range changes {
		v := &changes[i]
		old, err := u.newest(v.key)
		if err != nil {
			return err
		}
		if store(u.batch, &old, v, u.floor); v.at.revision <= show && !u.effects.EventsOmitted {
			u.effects.Events = append(u.effects.Events, newEvent(v, old.at))
		}
		if err := u.moveKey(&old, v); err != nil {
			return err
		}
		next = locator{v.at.revision, v.at.sub + 1}
	}
	u.work += int64(len(changes)) * writeWork // the leader keeps the entry short
	if u.revision, u.floor = max(u.revision, show), max(u.floor, floor); (locator{revision: u.revision + 1}).before(next) {
		u.batch.Put(schema.MetaBucket, hiddenKey, next.key())
	} else if wasHidden {
		u.batch.Delete(schema.MetaBucket, hiddenKey)
	}
	return nil
}

// MirrorLeases encodes the IDs and TTLs of leases for a mirror. A TTL of 0 ends one, and leaves its keys alone.
func MirrorLeases(leases []LeaseChange) Command {
	cmd := envelope{kind: kindMirrorLeases, credential: Server}.seal(12 * len(leases))
	for _, l := range leases {
		cmd = schema.AppendInt(schema.AppendInt(cmd, l.ID), l.TTL)
	}
	return cmd
}

func (u *update) mirrorLeases(body []byte) error {
	ints, err := decodeInts(body)
	if err != nil || len(ints)%2 != 0 {
		return schema.ErrMalformed
	}
	for ; len(ints) > 0; ints = ints[2:] {
		if id, ttl := ints[0], ints[1]; ttl > 0 {
			u.setLease(LeaseChange{LeaseStamp: LeaseStamp{id, u.index}, TTL: min(ttl, maxTTL)})
		} else {
			u.dropLease(id)
		}
	}
	return nil
}

// MirrorAccounts encodes changes of users and roles for a mirror.
func MirrorAccounts(changes auth.Accounts) Command {
	return changes.Append(envelope{kind: kindMirrorAccounts, credential: Server, secret: []byte(rand.Text())}.seal(0))
}
