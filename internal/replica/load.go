package replica

import (
	"time"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/serve/admit"
)

// Throttle bounds the writes of this replica's clients. The front end tells it of its delays.
func (r *Replica) Throttle() *admit.Throttle { return &r.throttle }

// readLoad implements [read.Load], with the throttle and the signs of congestion.
type readLoad struct{ *Replica }

func (r readLoad) Congested() bool { return r.congested(health.LateRounds) }

func (r readLoad) PeersCold() bool { return r.health.Summary().Cold }

func (r readLoad) NoteDelay(delay time.Duration) {
	r.throttle.Note(admit.AfterIndex, delay, time.Now())
}

func (r readLoad) SocketDelay() time.Duration { return r.throttle.SocketDelay(time.Now()) }

func (r readLoad) Absence() time.Duration { return r.throttle.Absence(time.Now()) }

func (r readLoad) RefusalPause(arrived time.Time) time.Duration {
	return r.throttle.RefusalPause(arrived, time.Now())
}
