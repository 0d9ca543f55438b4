package apply

import (
	"fmt"

	"github.com/swapline/swapline/internal/state"
)

// EnqueueDelta is Enqueue for a partial file, which gets no entries.
func (a *Applier) EnqueueDelta(d *state.Delta, done func()) {
	a.push(&task{delta: d, done: func([]state.Member) { done() }})
}

// applyDelta publishes a delta as one view, unless a swapped-in file has its effects.
func (a *Applier) applyDelta(d *state.Delta, observer Observer) error {
	if d.Index > a.Applied() {
		if err := a.publishDelta(d, observer); err != nil {
			return fmt.Errorf("apply the delta up to entry %d: %w", d.Index, err)
		}
	}
	if d.Audited && d.Index == a.Applied() {
		view := a.backend.Pin()
		defer view.Release()
		observer.Audited(view)
	}
	return nil
}

func (a *Applier) publishDelta(d *state.Delta, observer Observer) error {
	b := a.backend.Begin()
	effects, err := d.Apply(b)
	if err == nil && effects.Version != 0 {
		err = a.noteVersion(b)
	}
	if err != nil {
		return err
	}
	b.Publish()
	view := a.backend.Pin()
	defer view.Release()
	observer.Applied(view, effects)
	a.skipTo(view.Mark())
	return nil
}
