package lease

import (
	"context"
	"log/slog"
	"time"

	"github.com/swapline/swapline/internal/state"
)

// countDownStep is how often the leader logs what is left of a hold. A voter that
// starts times the hold from the last such entry, so restarts do not make it begin again.
const countDownStep = 10 * time.Second

// A hold times the replicated [state.Hold], on the process's own clock. Like a lease it can end late, never early.
type hold struct {
	state.Hold
	ends time.Time
	log  *slog.Logger
}

// observe takes the hold as the applier or the file has it, unless a later one is known.
func (h *hold) observe(next state.Hold) {
	ends := time.Now().Add(next.Left)
	switch {
	case next.Changed < h.Changed:
		return
	case next.Changed == h.Changed:
		if h.Left = min(h.Left, next.Left); ends.Before(h.ends) {
			h.ends = ends
		}
		return
	case next.Held():
		h.log.Warn("an operator holds the leases: none expires until the hold ends or is released", "for", next.Left.Round(time.Second))
	case h.Held():
		h.log.Info("the hold on leases has ended, and they age again")
	}
	h.Hold, h.ends = next, ends
}

func (h *hold) remaining() time.Duration { return max(time.Until(h.ends), 0) }

// countDown returns the entry that the leader owes the log, or nil.
func (h *hold) countDown() state.Command {
	if left := h.remaining(); h.Held() && (left == 0 || h.Left-left >= countDownStep) {
		return state.CountDown(h.Hold, left)
	}
	return nil
}

// ObserveHold takes a change of the hold that the applier has just published.
func (t *Timers) ObserveHold(h state.Hold) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.clock.now() // the time up to here passed under the old one
	t.hold.observe(h)
	t.clock.held = t.hold.Held()
	t.wake.Raise()
}

// HoldLeft returns what is left of the hold, if leases are held.
func (t *Timers) HoldLeft() (_ time.Duration, held bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.hold.remaining(), t.hold.Held()
}

// tendHold reports whether leases are held, and has the leader count that down.
func (t *Timers) tendHold(ctx context.Context) bool {
	t.mu.Lock()
	held, owed := t.hold.Held(), t.hold.countDown()
	t.mu.Unlock()
	if !held {
		return false
	}
	t.look()
	if t.cutoff = nil; owed != nil && t.opts.IsLeader() {
		if err := t.opts.CountDown(ctx, owed); err != nil {
			t.opts.Logger.Debug("a change of the lease hold will be retried", "error", err)
		}
	}
	return true
}
