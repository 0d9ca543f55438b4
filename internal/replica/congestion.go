package replica

// A full network must cost time and nothing else. Left alone it would feed on
// itself: rounds fail, clients retry each refusal at another replica, and the
// retries keep the network full. So when most voters find their rounds slow,
// writes give way and reads are refused with a code that no client retries. And
// while renewals are held up, leases age slowly.

import (
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/serve/admit"
)

const (
	// A round is late if it takes lateRound longer than twice the quickest of the
	// last one or two quickestPeriods, under this leader. So distance is no congestion.
	lateRound      = 100 * time.Millisecond
	quickestPeriod = 5 * time.Minute
	// Rounds are reported once all have been late for lateBeats heartbeats. A
	// leader that has stopped is out of touch before that.
	lateBeats = 3
)

// roundTimes tells a standing queue on the links from distance and from a hiccup.
type roundTimes struct {
	mu        sync.Mutex
	quickest  [2]time.Duration // in this period and the last
	period    time.Time
	leader    uint64
	lateSince time.Time // zero if the last round was not late
}

// note returns how long a round queued, and for how long all rounds have been late.
func (t *roundTimes) note(leader uint64, took time.Duration, failed bool, now time.Time) (queued, lateFor time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if queued = took; !failed {
		if leader != t.leader {
			t.quickest, t.period, t.leader = [2]time.Duration{took, took}, now, leader
		} else if now.Sub(t.period) > quickestPeriod {
			t.quickest, t.period = [2]time.Duration{took, t.quickest[0]}, now
		}
		t.quickest[0] = min(t.quickest[0], took)
		queued -= 2 * min(t.quickest[0], t.quickest[1])
	}
	if queued <= lateRound {
		t.lateSince = time.Time{}
		return queued, 0
	}
	if t.lateSince.IsZero() {
		t.lateSince = now
	}
	return queued, now.Sub(t.lateSince)
}

func (t *roundTimes) forgetQueue() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lateSince = time.Time{}
}

// NoteRound learns from a round that has its index, or has failed to get one.
func (r readLoad) NoteRound(took time.Duration, failed bool) {
	now, congested := time.Now(), r.congested(health.LateRounds)
	if !congested && !r.health.InTouch() {
		r.roundTimes.forgetQueue()
		return
	}
	way, _ := r.routes.Get()
	queued, lateFor := r.roundTimes.note(way.Leader, took, failed, now)
	if lateFor >= lateBeats*r.config.HeartbeatInterval {
		r.health.NoteLate(health.LateRounds)
	}
	if !congested {
		queued = 0
	} else if failed {
		r.health.NoteLate(health.LateRenewals) // those that the network drops are never seen here
	}
	r.throttle.Note(admit.OnLinks, queued-lateRound+admit.SlowDelay, now)
}

func (r *Replica) congested(d health.Delay) bool { return r.health.Late(d) == health.AtMost }

// Refusal returns the error for a read that failed for this reason.
func (r readLoad) Refusal(why error) error {
	if r.congested(health.LateRounds) {
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	return why
}
