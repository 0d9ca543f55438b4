package upkeep

import (
	"context"
	"time"

	"github.com/swapline/swapline/internal/node/store"
)

// steadyMark ends a timeline whose ages were counted on the monotonic clock. Release 6 passes over it, and sends none:
// its ages are wrong if its wall clock has been set, and nothing shows that.
const steadyMark = 1

// A Timekeeper keeps a member's [Timeline], and consults the other members'.
type Timekeeper struct {
	Store *store.Store
	// InTouch reports whether this replica is a member that keeps up with a leader.
	InTouch func() bool
	// KeepsUp reports whether it also keeps up with any etcd that the cluster follows.
	KeepsUp func(context.Context) bool
	// AskOthers has each other member call Serve, and gives take each reply and when it came.
	AskOthers func(ctx context.Context, take func(at time.Time, reply []byte))

	timeline Timeline
	// inherited is set once it has asked for the points from before its start. Only Note uses it.
	inherited bool
}

// Note notes the revision, unless this replica may be behind.
func (k *Timekeeper) Note(ctx context.Context) {
	if !k.InTouch() || k.Store.Receiver.Progress().Active || !k.KeepsUp(ctx) {
		return
	}
	view := k.Store.Backend.Pin()
	mark := view.Mark() // before the clock is read, so that nothing in it is later than the time
	view.Release()
	k.timeline.Note(time.Now(), mark.Revision, mark.Floor)
	if !k.inherited {
		k.inherited = true
		k.consult(ctx, &k.timeline)
	}
}

// Serve gives a peer this member's timeline.
func (k *Timekeeper) Serve(context.Context, []byte) ([]byte, error) {
	return append(k.timeline.Encode(time.Now()), steadyMark), nil
}

// consult adds the other members' points to a timeline.
func (k *Timekeeper) consult(ctx context.Context, into *Timeline) {
	k.AskOthers(ctx, func(at time.Time, reply []byte) {
		if marked := len(reply)%pointBytes == 1; marked {
			into.Merge(at, reply)
		}
	})
}

// RevisionAt is [Timeline.At] for all that the members know between them.
func (k *Timekeeper) RevisionAt(ctx context.Context, when time.Time) (seen time.Time, revision int64, _ error) {
	var all Timeline
	now := time.Now()
	all.Merge(now, k.timeline.Encode(now))
	k.consult(ctx, &all)
	return all.At(when)
}
