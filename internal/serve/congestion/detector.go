// Package congestion makes a full network cost time and nothing else. Left alone it would feed on
// itself: read rounds fail, clients retry each refusal at another replica, and the
// retries keep the network full. So when most voters find their rounds slow,
// writes give way and reads are refused with a code that no client retries. And
// while renewals are held up, leases age slowly.
package congestion

import (
	"time"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/serve/admit"
)

// A Detector is the read.Load of a running replica. It passes the times of read rounds to the throttle and the other voters.
type Detector struct {
	Routes            *route.Table
	Health            *health.Judge
	Throttle          *admit.Throttle
	HeartbeatInterval time.Duration

	rounds roundTimes
}

// NoteRound learns from a round that has its index, or has failed to get one.
func (d *Detector) NoteRound(took time.Duration, failed bool) {
	now, congested := time.Now(), d.Congested()
	if !congested && !d.Health.InTouch() {
		d.rounds.forgetQueue()
		return
	}
	way, _ := d.Routes.Get()
	queued, lateFor := d.rounds.note(way.Leader, took, failed, now)
	if lateFor >= lateBeats*d.HeartbeatInterval {
		d.Health.NoteLate(health.LateRounds)
	}
	if !congested {
		queued = 0
	} else if failed {
		d.Health.NoteLate(health.LateRenewals) // those that the network drops are never seen here
	}
	d.Throttle.Note(admit.OnLinks, queued-lateRound+admit.SlowDelay, now)
}

// Congested reports whether most voters find their rounds late.
func (d *Detector) Congested() bool { return d.Health.Late(health.LateRounds) == health.AtMost }

// Refusal returns the error for so many reads that failed for this reason.
func (d *Detector) Refusal(why error, reads int) error {
	if d.Congested() {
		return refusal.TooManyOf(refusal.Congestion, reads)
	}
	return why
}

func (d *Detector) PeersCold() bool { return d.Health.Summary().Cold }

func (d *Detector) NoteDelay(delay time.Duration) {
	d.Throttle.Note(admit.AfterIndex, delay, time.Now())
}

func (d *Detector) SocketDelay() time.Duration { return d.Throttle.SocketDelay(time.Now()) }

func (d *Detector) Absence() time.Duration { return d.Throttle.Absence(time.Now()) }

func (d *Detector) RefusalPause(arrived time.Time) time.Duration {
	return d.Throttle.RefusalPause(arrived, time.Now())
}
