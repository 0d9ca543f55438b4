package api

import (
	"context"
	"maps"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/api/clients"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/replica"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/watch"
)

// streams knows every long-lived stream.
type streams struct {
	replica *replica.Replica

	mu     sync.Mutex
	open   map[*rpc.Stream]*watch.Stream // nil unless it is a watch, which its hub ends
	closed error                         // why no more may open
}

func newStreams(r *replica.Replica) *streams {
	return &streams{replica: r, open: map[*rpc.Stream]*watch.Stream{}}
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
		s.open[call] = nil
	}
	return s.closed
}

func (s *streams) remove(call *rpc.Stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open[call] != nil && resumesWatches(call) {
		s.replica.ResumableWatches.Add(-1)
	}
	delete(s.open, call)
}

func (s *streams) all() []*rpc.Stream {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.open))
}

// noteWatches marks a stream as a watch.
func (s *streams) noteWatches(call *rpc.Stream, watches *watch.Stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, open := s.open[call]; open {
		if s.open[call] = watches; resumesWatches(call) {
			s.replica.ResumableWatches.Add(1)
		}
	}
}

func resumesWatches(call *rpc.Stream) bool { return clients.Of(call).ReopensWatches }

// resumableWatches returns the watch streams whose clients would resume them elsewhere.
func (s *streams) resumableWatches() map[*rpc.Stream]*watch.Stream {
	s.mu.Lock()
	open := maps.Clone(s.open)
	s.mu.Unlock()
	maps.DeleteFunc(open, func(call *rpc.Stream, watches *watch.Stream) bool { return watches == nil || !resumesWatches(call) })
	return open
}

// sendAway ends a stream of watches or keep-alives as a stop would. Others end by themselves.
func (s *streams) sendAway(call *rpc.Stream) {
	s.mu.Lock()
	watches := s.open[call]
	s.mu.Unlock()
	if watches != nil {
		watches.Move(rpctypes.ErrGRPCStopped)
	} else if call.Method() == pb.Lease_LeaseKeepAlive_FullMethodName {
		call.End(rpctypes.ErrGRPCStopped)
	}
}

// close ends every stream but the watches, and refuses new ones, with err.
func (s *streams) close(err error) {
	s.mu.Lock()
	s.closed = err
	open := maps.Clone(s.open)
	s.mu.Unlock()
	for call, watches := range open {
		if watches == nil {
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
