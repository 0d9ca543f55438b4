package read

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/state"
)

// crowdWidth is how many of a crowd may be on their way at once. They are a few milliseconds of work.
const crowdWidth = 64

// A crowd is the large lists that come by the thousand to a replica that has been away, when its
// watchers find their history gone. If they all shared a round, they would wake together, and reads of
// one key would wait behind them for processors and links. So while the file lags they take turns.
// Small lists need none: they are riders. The zero value is ready for use.
type crowd struct {
	mu      sync.Mutex
	turns   int       // in use
	waiting list.List // of *lister, oldest first
	// answered is when a list last had its first piece. While that keeps happening, waiting is worth it.
	answered time.Time
}

type lister struct {
	came    time.Time
	granted chan struct{}
}

// awaitTurn returns nil if ctx ends first, or the line stands still. end may be called more than once.
func (c *crowd) awaitTurn(ctx context.Context) (end func()) {
	l := &lister{time.Now(), make(chan struct{})}
	place := c.join(l)
	for {
		select {
		case <-l.granted:
			leave := sync.OnceFunc(c.leave)
			lapse := time.AfterFunc(longestTurn, leave)
			return func() {
				lapse.Stop()
				leave()
			}
		case <-time.After(standstill):
		case <-ctx.Done():
		}
		if c.givesUp(place, ctx.Err() != nil) {
			return nil
		}
	}
}

func (c *crowd) join(l *lister) *list.Element {
	c.mu.Lock()
	defer c.mu.Unlock()
	place := c.waiting.PushBack(l)
	c.grant()
	return place
}

func (c *crowd) leave() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.turns--
	c.grant()
}

// grant gives a free turn to the oldest list. Once the line is long, the newest
// goes first, so that a list of some other client does not wait for the whole crowd.
func (c *crowd) grant() {
	if c.turns == crowdWidth || c.waiting.Len() == 0 {
		return
	}
	next := c.waiting.Front()
	if time.Since(next.Value.(*lister).came) > longLine {
		next = c.waiting.Back()
	}
	c.turns++
	close(c.waiting.Remove(next).(*lister).granted)
}

// givesUp takes a list out of the line, if it is still there and should wait no longer.
func (c *crowd) givesUp(place *list.Element, abandoned bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := place.Value.(*lister)
	select {
	case <-l.granted:
		return false
	default:
	}
	if !abandoned && time.Since(c.answered) < standstill && time.Since(l.came) < turnTimeout {
		return false
	}
	c.waiting.Remove(place)
	return true
}

func (c *crowd) noteAnswer() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.answered = time.Now()
}

// ScanInTurn is Scan for a client, which may be one of a crowd. Its turn ends with its first piece at the latest.
func (r *Reader) ScanInTurn(ctx context.Context, scan Scan, send func(state.Piece) error) error {
	if scan.Diverted != nil || !r.file.lagging() || scan.Consistency == Serializable && r.holdsHighWater() {
		return r.Scan(ctx, scan, send)
	}
	end := r.listers.awaitTurn(ctx)
	if end == nil {
		r.refused.Inc()
		return ErrBehind
	}
	defer end()
	answered := sync.OnceFunc(r.listers.noteAnswer)
	return r.Scan(ctx, scan, func(piece state.Piece) error {
		answered()
		end()
		return send(piece)
	})
}
