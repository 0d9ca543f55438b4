package watch

import (
	"errors"
	"math"
	"runtime"
	"sync"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	// mostReaders fill any line.
	mostReaders = 6
	// stretchesEach may be waiting for each reader, or for the line, so that a slow one leaves none idle.
	stretchesEach = 3
)

// A backlog is the excerpts that answer one Want. An event's previous value takes a read of its own,
// so one goroutine would be slower than a client. Several each read a stretch of revisions, of about one excerpt.
type backlog struct {
	view    *backend.View
	want    Want
	length  int64 // of the next stretch
	stopped chan struct{}
}

// A stretch is the revisions [from, end), whose excerpts a reader sends on a channel and then closes that.
type stretch struct {
	from, end int64
	readings  chan reading
}

// A reading is one encoded excerpt, or the reason why there is none.
type reading struct {
	excerpt    []byte
	size       int // before compressing
	from, next int64
	err        error
}

// countReaders returns how many goroutines may read the file for one backlog.
func countReaders() int { return min((2*runtime.GOMAXPROCS(0)+2)/3, mostReaders) }

// eachExcerpt lends visit every excerpt from a Want up to the view's revision, in order.
func eachExcerpt(view *backend.View, want Want, visit func(excerpt []byte) error) error {
	b := backlog{view: view, want: want}
	first := b.read(want.From, math.MaxInt64, largestExcerpt)
	if err := b.use(first, visit); err != nil || first.next == 0 { // as when the borrower is level
		return err
	}
	count := countReaders()
	unread := make(chan stretch, count*stretchesEach)
	b.stopped = make(chan struct{})
	var readers sync.WaitGroup
	for range count {
		readers.Go(func() { b.readAll(unread) })
	}
	defer func() { close(b.stopped); close(unread); readers.Wait() }()
	var begun []stretch
	for next := first.next; ; begun = begun[1:] {
		for len(begun) < cap(unread) && next <= view.Mark().Revision {
			s := stretch{next, next + b.length, make(chan reading, 2)}
			unread <- s
			begun, next = append(begun, s), s.end
		}
		if len(begun) == 0 {
			return nil
		}
		ended, err := b.useAll(begun[0], visit)
		if ended || err != nil {
			return err
		}
	}
}

// useAll itself reads the rest of a stretch that has a large revision, so that only one such is in memory.
// It reports whether the stretch had the last excerpt, as one that names a huge revision is.
func (b *backlog) useAll(s stretch, visit func([]byte) error) (ended bool, _ error) {
	from := s.from
	for from != 0 && from < s.end {
		r, ok := <-s.readings
		if !ok || errors.Is(r.err, errHugeRevision) {
			r = b.read(from, s.end, largestExcerpt)
		}
		if err := b.use(r, visit); err != nil {
			return false, err
		}
		from = r.next
	}
	return from == 0, nil
}

func (b *backlog) read(from, end int64, most int) (r reading) {
	want := b.want
	r.from, want.From = from, from
	r.excerpt, r.next, r.err = appendExcerpt(peer.Borrow(excerptBytes), b.view, want, end, most)
	if r.size = len(r.excerpt); want.compresses != nil && r.size >= peer.LeastCompressed && r.size <= largeExcerpt && want.compresses(r.size) {
		r.excerpt = compressExcerpt(r.excerpt)
	}
	return r
}

func (b *backlog) readAll(stretches <-chan stretch) {
	for s := range stretches {
		for from := s.from; from != 0 && from < s.end; {
			select {
			case <-b.stopped:
				return
			default:
			}
			r := b.read(from, s.end, largeExcerpt)
			select {
			case s.readings <- r:
				from = r.next
			case <-b.stopped:
				return
			}
		}
		close(s.readings)
	}
}

// use also sizes later stretches by this excerpt, at a little under a full one.
func (b *backlog) use(r reading, visit func([]byte) error) error {
	if r.err != nil {
		return r.err
	}
	defer peer.Return(r.excerpt)
	if revisions := r.next - r.from; revisions >= b.length/2 || r.size >= excerptBytes/2 { // else it is only the rest of a stretch
		b.length = min(max(revisions*(excerptBytes-3*excerptSlack)/int64(r.size), 1), passEvents)
	}
	return visit(r.excerpt)
}
