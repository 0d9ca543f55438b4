package lease

import (
	"errors"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/schema"
)

var (
	errExpiring     = errors.New("the end of one of the leases has been proposed")
	errGrantedAgain = errors.New("one of the IDs belongs to a later lease")
)

// A Restart renews one lease's timer without a log entry. Package leasing says when that is safe.
type Restart struct {
	ID, TTL int64
	Client  uint32
}

// Restart takes leases as they were at an index. It passes over those that have ended since,
// and fails if any other may end all the same. It shortens no timer, however late it comes.
func (t *Timers) Restart(index uint64, all []Restart) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.rebuild != nil {
		return errRebuilding
	}
	now := t.clock.now()
	for _, one := range all {
		running, timed := t.running.get(one.ID)
		switch {
		case !timed:
		case running.holder.expiring:
			return errExpiring
		case running.granted > index:
			return errGrantedAgain
		case running.deadline > deadline(one.TTL, now):
			running.era = t.era // so that no timer that is being borrowed undoes it
			t.running.set(running)
		default:
			t.restart(one.change(running), now, true)
		}
	}
	return nil
}

func (r Restart) change(running timer) state.LeaseChange {
	return state.LeaseChange{LeaseStamp: running.LeaseStamp, TTL: r.TTL, Client: r.Client}
}

// AppendRestarts encodes a list for another member.
func AppendRestarts(b []byte, all []Restart) []byte {
	for _, one := range all {
		b = schema.AppendInt(b, one.ID)
		b = schema.AppendInt(b, one.TTL)
		b = schema.AppendInt(b, int64(one.Client))
	}
	return b
}

// DecodeRestarts takes the rest of d.
func DecodeRestarts(d *schema.Decoder) (all []Restart) {
	for len(d.Rest) > 0 {
		all = append(all, Restart{ID: d.Int(), TTL: d.Int(), Client: uint32(d.Int())})
	}
	return all
}
