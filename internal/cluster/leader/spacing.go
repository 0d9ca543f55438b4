package leader

import (
	"time"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cores"
)

// lingers are the spacings of relaxed batches, as multiples of [cores.Pace]: none at
// a light load, so many milliseconds at a heavy one, and more while processors are short.
// behindOwn is the leader's while its last batch is being committed, and ends with that commit.
//
// journal/decisions/writes/write-waits.md and one-sync.md have what other spacings cost.
type lingers struct{ onLeader, behindOwn, elsewhere time.Duration }

// WriteSpacing lets commits pace the batches that the leader proposes, since each costs
// every voter a sync and several wake-ups. A batch that is passed on costs only two messages.
func (c *Caller) WriteSpacing() batch.Spacing { return c.spacing(lingers{behindOwn: 3}) }

// RenewalSpacing is short on the leader, where keep-alives wait again among the writes.
func (c *Caller) RenewalSpacing() batch.Spacing { return c.spacing(lingers{onLeader: 1, elsewhere: 3}) }

func (c *Caller) spacing(l lingers) batch.Spacing {
	linger := func(onLeader, elsewhere time.Duration) func() time.Duration {
		return func() time.Duration {
			if c.Leading() {
				return max(onLeader*cores.Pace(), cores.LeastSpacing())
			}
			return max(elsewhere*cores.Pace(), cores.LeastSpacing())
		}
	}
	s := batch.Spacing{Prompt: cores.MostLinger, Last: c.Leading, Linger: linger(l.onLeader, l.elsewhere), Behind: linger(l.behindOwn, 0)}
	if thrift := c.Thrift(); thrift > 1 {
		s.Relaxed = 2 * thrift * cores.MostLinger
	}
	return s
}

// Thrift is how many times further apart a small read replica sends its relaxed batches.
// One that feeds others would spend a seventh of a core on the packets.
func (c *Caller) Thrift() time.Duration {
	const ampleCores = 4
	if !c.opts.ReadReplica {
		return 1
	}
	return time.Duration(max(ampleCores/cores.Most(), 1))
}
