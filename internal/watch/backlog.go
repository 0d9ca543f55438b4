package watch

import (
	"math"
	"runtime"
	"sync"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A backlog is the excerpts that answer one Want. An event's previous value takes a read of its own,
// so one goroutine would be slower than a client. Several each read a stretch of revisions, of about one excerpt.
type backlog struct {
	view    *backend.View
	want    Want  // From is the first revision that no stretch has
	stretch int64 // how many the next one gets
	stopped chan struct{}
	readers sync.WaitGroup
}

// A reading is one encoded excerpt, or the reason why there is none.
type reading struct {
	excerpt    []byte
	from, next int64
	err        error
}

// eachExcerpt lends visit every excerpt from a Want up to the view's revision, in order.
func eachExcerpt(view *backend.View, want Want, visit func(excerpt []byte) error) error {
	b := backlog{view: view, want: want}
	first := b.read(want, math.MaxInt64)
	if first.next == 0 { // as when the borrower is level
		return b.use(first, visit)
	}
	b.want.From, b.stopped = first.next, make(chan struct{})
	defer b.readers.Wait()
	defer close(b.stopped)
	if err := b.use(first, visit); err != nil {
		return err
	}
	var stretches []chan reading
	for {
		for len(stretches) <= max(runtime.GOMAXPROCS(0)/2, 1) && b.want.From <= view.Mark().Revision {
			stretches = append(stretches, b.begin())
		}
		if len(stretches) == 0 {
			return nil
		}
		for r := range stretches[0] {
			if err := b.use(r, visit); err != nil {
				return err
			}
		}
		stretches = stretches[1:]
	}
}

func (b *backlog) read(want Want, end int64) (r reading) {
	r.from = want.From
	r.excerpt, r.next, r.err = appendExcerpt(peer.Borrow(excerptBytes), b.view, want, end)
	return r
}

// begin starts on the next stretch.
func (b *backlog) begin() chan reading {
	want, end, readings := b.want, b.want.From+b.stretch, make(chan reading, 1)
	b.want.From = end
	b.readers.Go(func() {
		defer close(readings)
		for want.From != 0 && want.From < end {
			r := b.read(want, end)
			select {
			case readings <- r:
				want.From = r.next
			case <-b.stopped:
				return
			}
		}
	})
	return readings
}

// use also sizes later stretches by this excerpt, at a little under a full one.
func (b *backlog) use(r reading, visit func([]byte) error) error {
	if r.err != nil {
		return r.err
	}
	defer peer.Return(r.excerpt)
	if revisions := r.next - r.from; revisions >= b.stretch/2 || len(r.excerpt) >= excerptBytes/2 { // else it is only the rest of a stretch
		b.stretch = min(max(revisions*(excerptBytes-3*excerptSlack)/int64(len(r.excerpt)), 1), passEvents)
	}
	return visit(r.excerpt)
}
