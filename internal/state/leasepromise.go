package state

import (
	"slices"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state/schema"
)

// PromisesSince is the cluster version that brought [PromiseLeases].
const PromisesSince = compat.Sixth

// A LeasePromise records that a client is being told that a lease has so many seconds left.
type LeasePromise struct {
	ID      int64
	Seconds int64
}

// PromiseLeases encodes promises, so that every member learns of them before it can lead.
// The command changes nothing in the file. It only reaches the members' timers, through [Effects].
func PromiseLeases(promises []LeasePromise) Command {
	cmd := envelope{kind: kindPromiseLeases, credential: Server}.seal(12 * len(promises))
	for _, p := range promises {
		cmd = schema.AppendInt(cmd, p.ID)
		cmd = schema.AppendInt(cmd, p.Seconds)
	}
	return cmd
}

func (u *update) promiseLeases(body []byte) error {
	ints, err := decodeInts(body)
	if err != nil || len(ints)%2 != 0 {
		return schema.ErrMalformed
	}
	for pair := range slices.Chunk(ints, 2) {
		lease, err := findLease(u.r, pair[0])
		if err != nil {
			return err
		}
		// The lease may have ended since, and its ID may belong to a shorter one by now.
		seconds := min(pair[1], lease.TTL)
		if seconds > 0 {
			u.effects.Promises = append(u.effects.Promises, LeasePromise{ID: lease.ID, Seconds: seconds})
		}
	}
	return nil
}
