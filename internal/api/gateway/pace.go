package gateway

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/cores"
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
		return nil, rpctypes.ErrGRPCRequestTooManyRequests
	}
	leave := sync.OnceFunc(func() { <-s })
	timer := time.AfterFunc(startTime, leave)
	return func() {
		timer.Stop()
		leave()
	}, nil
}
