package replica

import (
	"time"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cores"
)

// lingers are the spacings of relaxed batches, as multiples of [cores.Linger]: none at
// a light load, and so many milliseconds at a heavy one. A request waits half as long on average.
type lingers struct{ onLeader, elsewhere time.Duration }

// A batch that the leader proposes costs a majority a sync, and every voter some wake-ups.
// One that is passed on costs two messages. Keep-alives wait again among the leader's
// writes. journal/cost-of-a-batch.md has what other spacings cost.
var (
	writeLingers   = lingers{onLeader: 3}
	renewalLingers = lingers{onLeader: 1, elsewhere: 2}
)

// sparseRate is two writes in a commit's usual time. With fewer, a write that waited
// for the batch ahead of it would lose half a millisecond, and mostly go alone anyway.
const sparseRate = 2000

func (u *upstream) spacing(l lingers) batch.Spacing {
	s := batch.Spacing{Prompt: cores.MostLinger, SparseRate: sparseRate, Last: u.leading, Linger: func() time.Duration {
		if u.leading() {
			return l.onLeader * cores.Linger()
		}
		return l.elsewhere * cores.Linger()
	}}
	if spacingFactor := u.spacingFactor(); spacingFactor > 1 {
		s.Relaxed = 2 * spacingFactor * cores.MostLinger
	}
	return s
}

// spacingFactor is how many times further apart a small read replica sends its relaxed batches.
// One that feeds others would spend a seventh of a core on the packets.
func (u *upstream) spacingFactor() time.Duration {
	const ampleCores = 4
	if u.follower == nil {
		return 1
	}
	return time.Duration(max(ampleCores/cores.Most(), 1))
}
