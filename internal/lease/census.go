package lease

import (
	"time"

	"github.com/swapline/swapline/internal/state"
)

// leastSilent machines must fall silent before that is taken for a fault of the cluster's.
const leastSilent = 100

// A census knows which machines are renewing their leases. A machine is a client's connection, so
// one that holds many leases counts once. Its times are on the lease clock. A nil census knows nothing.
type census map[uint32]*machine

type machine struct {
	leases  int
	renewed uint64 // the log index of its last renewal
	heard   time.Duration
	// It is silent after patience, which goes by the shortest of its leases that have been renewed.
	patience         time.Duration
	shortest, itsTTL int64
}

// renew takes a change of a lease whose timer was old, which is zero if it had none.
func (c census) renew(old timer, change state.LeaseChange, now time.Duration) {
	if c == nil {
		return
	}
	if m := c[old.client]; m != nil && old.client != change.Client {
		if m.leases--; m.leases == 0 {
			delete(c, old.client)
		} else if m.shortest == change.ID {
			m.itsTTL = 0
		}
	}
	if change.Client == 0 {
		return
	}
	m := c[change.Client]
	if m == nil {
		m = new(machine)
		c[change.Client] = m
	}
	if old.client != change.Client {
		m.leases++
	}
	m.renewed, m.heard = max(m.renewed, change.Renewed), now
	if m.itsTTL != 0 && change.TTL > m.itsTTL {
		return
	}
	// Clients renew after a third of the TTL, or else at some period of their own.
	m.shortest, m.itsTTL, m.patience = change.ID, change.TTL, time.Duration(change.TTL)*time.Second/2
	if period := now - old.started; old.ID != 0 {
		m.patience = max(m.patience, period+period/8)
	}
}

// outage returns how many machines are silent, if they are most and enough, or else zero.
// Those that have not renewed since a log index have had their hold, and count for nothing.
func (c census) outage(now time.Duration, since uint64) (silent int) {
	if len(c) < leastSilent {
		return 0
	}
	renewing := 0
	for _, m := range c {
		if now-m.heard <= m.patience {
			renewing++
		} else if m.renewed > since {
			silent++
		}
	}
	if silent < leastSilent || silent <= renewing {
		return 0
	}
	return silent
}
