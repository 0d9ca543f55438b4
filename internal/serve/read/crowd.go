package read

import (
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
// Small lists need none: they are riders. The channel has an element for each turn in use.
type crowd chan struct{}

// awaitTurn returns nil if ctx or its patience ends first. end may be called more than once.
func (c crowd) awaitTurn(ctx context.Context) (end func()) {
	select {
	case c <- struct{}{}:
		leave := sync.OnceFunc(func() { <-c })
		lapse := time.AfterFunc(longestTurn, leave)
		return func() {
			lapse.Stop()
			leave()
		}
	case <-time.After(turnTimeout):
	case <-ctx.Done():
	}
	return nil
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
	return r.Scan(ctx, scan, func(piece state.Piece) error {
		end()
		return send(piece)
	})
}
