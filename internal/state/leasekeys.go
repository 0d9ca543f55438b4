package state

// The list of each lease's keys has no versions, so a job cannot hide its changes to it behind the
// mark. It parks them under the unused lease 0 instead. An entry that it removes is moved there, and
// counts until the job shows. One that it adds counts from then on. Further steps clear both away.

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A parked entry is lease 0, one of these, and the entry itself.
const (
	parkedRemoval byte = iota
	parkedAddition
)

func parked(as byte, entry []byte) []byte {
	return slices.Concat([]byte{leaseIDBytes: as}, entry)
}

// parkedInForce says which parked entries count as attached.
func (c jobCursor) parkedInForce() byte {
	if c.shown {
		return parkedAddition
	}
	return parkedRemoval
}

// moveKey moves a key from the lease of its old version to that of the next.
func (u *update) moveKey(old, next *version) error {
	if old.lease == next.lease {
		return nil
	}
	hidden := u.job != nil && !u.job.shown
	if old.lease != 0 {
		if err := u.detach(leaseKey(old.lease, next.key), hidden, old.at.revision > u.base); err != nil {
			return err
		}
	}
	if next.lease != 0 {
		entry := leaseKey(next.lease, next.key)
		if hidden {
			entry = parked(parkedAddition, entry)
		}
		u.batch.Put(schema.LeaseKeysBucket, entry, nil)
	}
	return nil
}

func (u *update) detach(entry []byte, hidden, changedBefore bool) error {
	if hidden && changedBefore {
		addition := parked(parkedAddition, entry)
		if found, err := u.r.Get(schema.LeaseKeysBucket, addition); err != nil {
			return err
		} else if found != nil {
			entry, hidden = addition, false
		}
	}
	if u.batch.Delete(schema.LeaseKeysBucket, entry); hidden {
		u.batch.Put(schema.LeaseKeysBucket, parked(parkedRemoval, entry), nil)
	}
	return nil
}

// clearParked is the last task of a job.
func (u *update) clearParked(from []byte) error {
	_, err := listOf(u.r, 0).each(schema.Span{From: from}, func(key []byte) (bool, error) {
		if err := u.reach(key, true); err != nil {
			return false, err
		}
		if !u.guessing {
			if u.batch.Delete(schema.LeaseKeysBucket, leaseKey(0, key)); key[0] == parkedAddition {
				u.batch.Put(schema.LeaseKeysBucket, bytes.Clone(key[1:]), nil)
			}
		}
		return true, u.exert(readWork + len(key)/deletedBytesPerVisit)
	})
	return err
}

// A keyList is the entries of the leases' keys that share a prefix.
type keyList struct {
	r      backend.Reader
	prefix []byte
}

// listOf returns a lease's keys, without those that are parked.
func listOf(r backend.Reader, id int64) keyList { return keyList{r, leaseKey(id, nil)} }

// each visits the keys of a span in order, and reports whether it came to the end.
func (l keyList) each(s schema.Span, visit func(key []byte) (more bool, err error)) (more bool, _ error) {
	from, to := l.prefix, schema.PrefixEnd(l.prefix)
	if len(s.From) > 0 {
		from = slices.Concat(l.prefix, s.From)
	}
	if s.To != nil {
		to = slices.Concat(l.prefix, s.To)
	}
	more = true
	err := schema.Scan(l.r, schema.LeaseKeysBucket, schema.Span{From: from, To: to}, func(entry, _ []byte) (_ bool, err error) {
		more, err = visit(entry[len(l.prefix):])
		return more, err
	})
	return more && err == nil, err
}

// first returns the first key at or after from, or nil.
func (l keyList) first(from []byte) (first []byte, _ error) {
	_, err := l.each(schema.Span{From: from}, func(key []byte) (bool, error) {
		first = key
		return false, nil
	})
	return first, err
}

// attachedKeys visits a lease's keys as of r's mark, from a key on, in order. They are borrowed.
func attachedKeys(r backend.Reader, id int64, from []byte, visit func(key []byte) (more bool, err error)) error {
	job, err := loadJobCursor(r)
	if err != nil || id == 0 || id == job.expiring {
		return err
	}
	one := listOf(r, id)
	if job.id == 0 {
		_, err := one.each(schema.Span{From: from}, visit)
		return err
	}
	for other := (keyList{r, parked(job.parkedInForce(), one.prefix)}); ; one, other = other, one {
		next, err := other.first(from)
		if err != nil {
			return err
		}
		if more, err := one.each(schema.Span{From: from, To: next}, visit); !more || next == nil {
			return err
		}
		if more, err := visit(next); !more || err != nil {
			return err
		}
		from = schema.SpanOf(next, nil).To
	}
}

// allAttachedKeys visits the keys of every lease as of r's mark, in no order.
func allAttachedKeys(r backend.Reader, visit func(key []byte) error) error {
	job, err := loadJobCursor(r)
	if err != nil {
		return err
	}
	inForce := parked(job.parkedInForce(), nil)
	return schema.Scan(r, schema.LeaseKeysBucket, schema.Span{}, func(entry, _ []byte) (bool, error) {
		if entry = bytes.TrimPrefix(entry, inForce); len(entry) < leaseIDBytes {
			return false, schema.Damaged("malformed key of a lease")
		}
		if id := int64(binary.BigEndian.Uint64(entry)); id == 0 || id == job.expiring {
			return true, nil
		}
		return true, visit(entry[leaseIDBytes:])
	})
}
