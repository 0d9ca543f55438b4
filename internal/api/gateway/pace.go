package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/refusal"
)

const startsPerCore = 4

// starts lets a few calls start at a time. A call in JSON costs many of gRPC's, and a
// crowd of them would otherwise stand ahead of gRPC's clients in Go's run queue.
type starts chan struct{}

func newStarts() starts { return make(starts, startsPerCore*cores.Most()) }

// await returns a function to call when the call ends.
func (s starts) await(ctx context.Context) (done func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, longestWait)
	defer cancel()
	select {
	case s <- struct{}{}:
	case <-ctx.Done():
		return nil, refusal.TooMany(refusal.Gateway)
	}
	leave := sync.OnceFunc(func() { <-s })
	timer := time.AfterFunc(startTime, leave)
	return func() {
		timer.Stop()
		leave()
	}, nil
}
