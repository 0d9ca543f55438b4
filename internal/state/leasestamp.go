package state

// An expiry must be dropped if its lease has been renewed since the leader found it due. For that, the
// file need only record the renewals of leases that are about to end. So a lease's
// first keep-alive takes its stamp away, and later ones write nothing. To end such a lease, the leader stamps it,
// applies that, and names the stamp in an expiry only if the lease is still due. A keep-alive takes that stamp away too.

import (
	"math"

	"github.com/swapline/swapline/internal/state/schema"
)

// Unstamped is in place of the index of a lease whose renewals are not recorded. No expiry ends such a lease.
const Unstamped = math.MaxInt64

// StampLeases encodes the stamping of leases that are [Unstamped]. It renews none, and leaves other leases alone.
func StampLeases(leases []LeaseStamp) Command { return encodeStamps(kindStampLeases, leases) }

func (u *update) stampLeases(body []byte) error {
	named, err := decodeStamps(body)
	if err != nil {
		return err
	}
	leases := scanRun(u.r, schema.LeaseBucket, named)
	for i := range named {
		l, err := leases.lease(i)
		if err != nil {
			return err
		}
		if l.Renewed == Unstamped {
			l.Renewed, l.OnlyStamped = u.index, true
			u.setLease(l)
		}
	}
	return nil
}

// renewalStamp returns what a keep-alive leaves as its lease's stamp.
func (u *update) renewalStamp() uint64 {
	if u.rules.UnstampedLeases {
		return Unstamped
	}
	return u.index
}
