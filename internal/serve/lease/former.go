package lease

import "time"

// formerConnections has the connections that machines have given up. A long lease names its connection until the
// next renewal, so a machine that has reconnected would otherwise count twice, and its old half would not look silent.
type formerConnections map[uint32]bool

// noteDeparture needs t.mu. A connection is given up if one of its leases has moved, and it has renewed none since.
// A lease that runs out shows nothing, since live machines let that happen too.
func (t *Timers) noteDeparture(client uint32) {
	if len(t.former) > 2*len(t.running.timers)+leastSilent {
		named := formerConnections{}
		for _, one := range t.running.timers {
			if t.former[one.holder.client] {
				named[one.holder.client] = true
			}
		}
		t.former = named
	}
	t.former[client] = true
}

// leftBehind needs t.mu. It reports whether a lease would pass for a machine of its own that is not yet due.
func (t *Timers) leftBehind(one timer, at time.Duration) bool {
	return !one.overdue(at) && t.former[one.holder.client]
}
