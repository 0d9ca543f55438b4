package read

import (
	"context"
	"time"
)

const (
	// crowdWidth is how many of a crowd may be on their way at once. They are a few milliseconds of work.
	crowdWidth = 64
	// crowdPatience is the longest wait for a turn, so that slow or distant helpers cost no more than that.
	// It should outlast the crowd, since those who lose patience come all at once.
	crowdPatience = 3 * time.Second
)

// A crowd is calls of one kind that come by the thousand to a replica that has been away: its
// watchers find their history gone, list their keys and watch again. If they all shared a round,
// they would wake together, and reads of one key would wait behind them for processors and links.
// So while the file lags they take turns. The channel has an element for each turn in use.
type crowd chan struct{}

// awaitTurn must come before the call's round. It refuses nothing: if ctx or its
// patience ends, the call goes on without a turn. end may be called more than once.
func (r *Reader) awaitTurn(ctx context.Context, c crowd) (end func()) {
	if !r.file.lagging() {
		return func() {}
	}
	return c.await(ctx)
}

func (c crowd) await(ctx context.Context) (end func()) {
	held := false
	select {
	case c <- struct{}{}:
		held = true
	case <-time.After(crowdPatience):
	case <-ctx.Done():
	}
	return func() {
		if held {
			held = false
			<-c
		}
	}
}
