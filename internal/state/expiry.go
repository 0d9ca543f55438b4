package state

// A keep-alive must get its answer at once, and once that is 0, no read may find the lease's keys.
// So an expiry that is a job shows first: one step ends the lease and raises the mark, and later
// ones write the deletions. Until they have, reads make those up. No other key changes meanwhile.

import (
	"bytes"
	"slices"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// Expire encodes the end of leases. Each is spared if it was renewed after its
// stamp, so a paused or deposed leader cannot end a live lease.
func Expire(stamps []LeaseStamp) Command { return encodeStamps(kindExpire, stamps) }

func encodeStamps(k kind, stamps []LeaseStamp) Command {
	cmd := envelope{kind: k, credential: Server}.seal(14 * len(stamps))
	for _, s := range stamps {
		cmd = schema.AppendInt(schema.AppendInt(cmd, s.ID), int64(s.Renewed))
	}
	return cmd
}

func decodeStamps(body []byte) ([]LeaseStamp, error) {
	ints, err := decodeInts(body)
	if err != nil || len(ints)%2 != 0 {
		return nil, schema.ErrMalformed
	}
	stamps := make([]LeaseStamp, 0, len(ints)/2)
	for pair := range slices.Chunk(ints, 2) {
		stamps = append(stamps, LeaseStamp{pair[0], uint64(pair[1])})
	}
	return stamps, nil
}

// Expiries is [Expire] in commands of at most [StepWork] each, going by r. A lease that is more has one to itself.
func Expiries(r backend.Reader, stamps []LeaseStamp) (commands []Command, err error) {
	first, work := 0, int64(0)
	keys := scanRun(r, schema.LeaseKeysBucket, stamps)
	for i := range stamps {
		guess := newGuess(r, StepWork)
		if err := guess.rehearseEnd(keys.list(i)); err != nil && guess.work <= StepWork {
			return nil, err
		}
		if work += guess.work; work > StepWork && i > first {
			commands = append(commands, Expire(stamps[first:i]))
			first, work = i, guess.work
		}
	}
	if first < len(stamps) {
		commands = append(commands, Expire(stamps[first:]))
	}
	return commands, nil
}

// expire gives each lease that has keys a revision of its own.
func (u *update) expire(body []byte) error {
	stamps, err := decodeStamps(body)
	if err != nil {
		return err
	}
	leases := &leaseRun{r: u.r, stamps: stamps}
	keys := leases
	if u.job == nil { // a step needs only some of them
		leases, keys = scanRun(u.r, schema.LeaseBucket, stamps), scanRun(u.r, schema.LeaseKeysBucket, stamps)
	}
	for i, s := range stamps {
		if err := u.once(writeWork, func() error { return u.beginExpiry(leases, i) }); err != nil {
			return err
		}
		err := u.scan(func(from []byte) error {
			if u.expiring == 0 && !u.guessing {
				return nil
			}
			return u.deleteKeysOf(s.ID, keys.list(i), from)
		})
		if err != nil {
			return err
		}
		if err := u.once(0, func() error { u.expiring = 0; return nil }); err != nil {
			return err
		}
	}
	return nil
}

// beginExpiry ends the lease of stamp i, unless it has been renewed or leases are held.
func (u *update) beginExpiry(leases *leaseRun, i int) error {
	s := leases.stamps[i]
	if l, err := leases.lease(i); l.TTL == 0 || l.Renewed != s.Renewed || l.Renewed == Unstamped {
		return err
	}
	if hold, err := LeaseHold(u.r); err != nil || hold.Held() {
		return err
	}
	u.dropLease(s.ID)
	u.base, u.changes = u.revision, 0
	if u.job != nil {
		if key, err := listOf(u.r, s.ID).first(nil); key == nil {
			return err
		}
		u.revision, u.job.shown = u.base+1, true
		u.effects.omitEvents()
	}
	u.expiring = s.ID
	return nil
}

// expiringAt returns the lease whose keys are deleted at a revision, though the index may still have them, or zero.
func (k keyspace) expiringAt(revision int64) (int64, error) {
	if revision != k.r.Mark().Revision {
		return 0, nil
	}
	job, err := loadJobCursor(k.r)
	return job.expiring, err
}

// expireWith makes v a deletion if it has the expiring lease.
func (v *version) expireWith(expiring, revision int64) {
	if expiring != 0 && v.lease == expiring {
		*v = version{key: v.key, at: locator{revision: revision}}
	}
}

// unwritten visits the deletions of the newest revision that an expiry has yet to write, from a locator on.
func (k keyspace) unwritten(from locator, visit func(v *version) (more bool, err error)) error {
	job, err := loadJobCursor(k.r)
	if job.expiring == 0 || from.revision > job.base+1 {
		return err
	}
	var v version
	_, err = listOf(k.r, job.expiring).each(schema.Span{From: job.at.key}, func(key []byte) (bool, error) {
		v = version{key: key, at: locator{job.base + 1, job.changes}, loaded: true}
		if job.changes++; v.at.before(from) {
			return true, nil
		}
		return visit(&v)
	})
	return err
}

// countUnwritten counts those deletions within a span.
func (q *query) countUnwritten(job jobCursor, s schema.Span) (count int64, _ error) {
	if bytes.Compare(job.at.key, s.From) > 0 {
		s.From = job.at.key
	}
	if job.expiring == 0 || s.Empty() {
		return 0, nil
	}
	_, err := listOf(q.r, job.expiring).each(s, func([]byte) (bool, error) {
		count++
		return true, q.step()
	})
	return count, err
}
