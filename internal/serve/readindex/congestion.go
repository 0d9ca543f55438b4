package readindex

// A full network should cost time and nothing else. Left alone it would feed on itself: read rounds fail, clients
// retry each refusal at another replica, and the retries keep the network full. So when most voters find their
// rounds slow, writes give way and reads are refused with a code that no client retries. And while renewals are
// held up, leases age slowly.

import (
	"time"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/serve/admit"
)

// wakeUpsInARound are two at this replica, two at the leader and one at a follower.
const wakeUpsInARound = 5

// A Load is the [read.Load] of a running replica.
// It passes the times of read rounds to the throttle and the other voters.
type Load struct {
	Routes            *route.Table
	Health            *health.Judge
	Throttle          *admit.Throttle
	HeartbeatInterval time.Duration
	// Starvation is [cores.Starvation.Wait].
	Starvation func() time.Duration

	rounds roundTimes
}

// NoteRound learns from a round that has its index, or has failed to get one.
func (l *Load) NoteRound(took time.Duration, failed bool) {
	now, congested := time.Now(), l.Congested()
	if !congested && !l.Health.InTouch() {
		l.rounds.forgetQueue()
		return
	}
	way, _ := l.Routes.Get()
	queued, lateFor := l.rounds.note(way.Leader, took, failed, now)
	if lateFor >= lateBeats*l.HeartbeatInterval {
		l.Health.NoteLate(health.LateRounds)
	}
	if !congested {
		queued = 0
	} else if failed {
		l.Health.NoteLate(health.LateRenewals) // those that the network drops are never seen here
	}
	l.noteLinks(queued, now)
}

// noteLinks tells the throttle how long a round queued. Fewer writes would not shorten a wait for processors that
// other programs keep full, so that does not count.
func (l *Load) noteLinks(queued time.Duration, now time.Time) {
	if queued > lateRound {
		queued -= wakeUpsInARound * l.Starvation()
	}
	l.Throttle.Note(admit.OnLinks, queued-lateRound+admit.SlowDelay, now)
}

// Congested reports whether most voters find their rounds late.
func (l *Load) Congested() bool { return l.Health.Late(health.LateRounds) == health.AtMost }

// Refusal returns the error for so many reads that failed for this reason.
func (l *Load) Refusal(why error, reads int) error {
	if l.Congested() {
		return refusal.TooManyOf(refusal.Congestion, reads)
	}
	return why
}

func (l *Load) PeersCold() bool { return l.Health.Summary().Cold }

func (l *Load) NoteDelay(delay time.Duration) {
	l.Throttle.Note(admit.AfterIndex, delay, time.Now())
}

func (l *Load) SocketDelay() time.Duration { return l.Throttle.SocketDelay(time.Now()) }

func (l *Load) Absence() time.Duration { return l.Throttle.Absence(time.Now()) }

func (l *Load) RefusalPause(arrived time.Time) time.Duration {
	return l.Throttle.RefusalPause(arrived, time.Now())
}
