package api

import (
	"context"
	"maps"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/replica"
	"github.com/swapline/swapline/internal/rpc"
)

// streams knows every long-lived stream.
type streams struct {
	replica *replica.Replica

	mu     sync.Mutex
	open   map[*rpc.Stream]bool // true if close spares it
	closed error                // why no more may open
}

func newStreams(r *replica.Replica) *streams {
	return &streams{replica: r, open: map[*rpc.Stream]bool{}}
}

// serve runs a stream's handler. Ending the stream fails the handler's Recv and Send.
func (s *streams) serve(ctx context.Context, handler func() error) error {
	call := rpc.StreamOf(ctx)
	if err := s.add(call); err != nil {
		return err
	}
	defer s.remove(call)
	return replica.AsStatus(handler())
}

// park is serve for a stream that is mostly idle: see [rpc.Stream.Park].
func (s *streams) park(call *rpc.Stream, step func() error, done func()) error {
	if err := s.add(call); err != nil {
		done()
		return err
	}
	return call.Park(step, func() {
		done()
		s.remove(call)
	})
}

func (s *streams) add(call *rpc.Stream) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed == nil {
		s.open[call] = false
	}
	return s.closed
}

func (s *streams) remove(call *rpc.Stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.open, call)
}

func (s *streams) all() []*rpc.Stream {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.open))
}

// spare leaves a stream that ends by itself to do so at a stop.
func (s *streams) spare(call *rpc.Stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, open := s.open[call]; open {
		s.open[call] = true
	}
}

// close ends every stream that is not spared, and refuses new ones, with err.
func (s *streams) close(err error) {
	s.mu.Lock()
	s.closed = err
	open := maps.Clone(s.open)
	s.mu.Unlock()
	for call, spared := range open {
		if !spared {
			call.End(err)
		}
	}
}

// endWhenLeaderless enforces require-leader on open streams until ctx ends.
func (s *streams) endWhenLeaderless(ctx context.Context) {
	for {
		verdict := s.replica.Verdict()
		if verdict.ForStream(health.NeedsOwnLeader) == health.Redirect { // which comes first
			for _, call := range s.all() {
				if requiresLeader(call) && verdict.ForStream(leaderClass(call)) == health.Redirect {
					call.End(rpctypes.ErrGRPCNoLeader)
				}
			}
		}
		select {
		case <-verdict.Changed:
		case <-ctx.Done():
			return
		}
	}
}
