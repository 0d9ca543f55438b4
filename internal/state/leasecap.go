package state

import (
	"github.com/cespare/xxhash/v2"

	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/state/quota"
	"github.com/swapline/swapline/internal/storage/backend"
)

// ownerOf returns what a lease keeps of its user's name: a number, so that a renewal copies no string.
func ownerOf(user string) uint64 { return max(xxhash.Sum64String(user), 1) }

func leasesByOwner(r backend.Reader) (map[uint64]int64, error) {
	held := map[uint64]int64{}
	return held, Leases(r, func(l LeaseChange) { held[l.Owner]++ })
}

// admitLease refuses a grant past its user's cap, and otherwise counts it. It returns the lease's owner, if it has one.
func (u *update) admitLease() (owner uint64, _ error) {
	user, ledger := u.caller.Name(), u.effects.Quotas
	if !u.rules.LeaseOwners || user == "" {
		return 0, nil
	}
	limit, err := ledger.CapOf(u.r, user, u.caller.IsRoot())
	if err == nil && limit.Leases != quota.Unlimited && ledger.Leases == nil {
		ledger.Leases, err = leasesByOwner(u.r)
	}
	if owner = ownerOf(user); err != nil || ledger.Leases == nil {
		return owner, err
	}
	if err := limit.CheckLeases(user, ledger.Leases[owner]); err != nil {
		return 0, err
	}
	ledger.Leases[owner]++
	return owner, nil
}

// releaseLease takes a lease that is ending off its owner's count.
func (u *update) releaseLease(id int64) {
	held := u.effects.Quotas.Leases
	if held == nil {
		return
	}
	switch l, err := findLease(u.r, id); {
	case err != nil:
		u.effects.Quotas.Leases = nil // counting afresh will report it
	case held[l.Owner] > 1:
		held[l.Owner]--
	default:
		delete(held, l.Owner)
	}
}

// surveyCaps gives a row to each cap, and one to each user with leases whom the cap for all applies to.
func (q *query) surveyCaps() (uses []quota.CapUse, _ error) {
	caps, err := quota.Caps(q.r)
	if len(caps) == 0 || err != nil {
		return nil, err
	}
	held, err := leasesByOwner(q.r)
	if err != nil {
		return nil, err
	}
	for _, c := range caps {
		uses = append(uses, quota.CapUse{Cap: c, Holder: c.User, Held: held[ownerOf(c.User)]})
		if err := q.spend(len(c.User)); err != nil {
			return nil, err
		}
	}
	err = auth.EachUser(q.r, func(user string, root bool) error {
		n := held[ownerOf(user)]
		if n == 0 {
			return q.step()
		}
		c, err := quota.CapOf(q.r, user, root)
		if err != nil || c.User == user || max(c.Leases, c.Watches) == quota.Unlimited {
			return err
		}
		uses = append(uses, quota.CapUse{Cap: c, Holder: user, Held: n})
		return q.spend(len(user))
	})
	return uses, err
}
