package replica

import (
	"time"

	"github.com/swapline/swapline/internal/cluster/health"
)

// readLoad implements [read.Load], with the throttle and the signs of congestion.
type readLoad struct{ *Replica }

func (r readLoad) Congested() bool { return r.congested(health.LateRounds) }

func (r readLoad) NoteDelay(delay time.Duration) { r.throttle.note(afterIndex, delay, time.Now()) }

func (r readLoad) RefusalPause(arrived time.Time) time.Duration {
	return r.throttle.refusalPause(arrived, time.Now())
}
