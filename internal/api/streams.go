package api

import (
	"context"
	"maps"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/api/clients"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/replica"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/serve/watch"
)

// streams knows every long-lived stream.
type streams struct {
	replica *replica.Replica

	mu     sync.Mutex
	open   map[*rpc.Stream]lasting
	closed error // why no more may open
}

// lasting is what is known of one stream.
type lasting struct {
	// spared is set if it ends by itself at a stop.
	spared bool
	// watches is set for a watch, and resumable if its client would resume that elsewhere.
	watches   *watch.Stream
	resumable bool
}

func newStreams(r *replica.Replica) *streams {
	return &streams{replica: r, open: map[*rpc.Stream]lasting{}}
}

// serve runs a stream's handler. Ending the stream fails the handler's Recv and Send.
func (s *streams) serve(ctx context.Context, handler func() error) error {
	call := rpc.StreamOf(ctx)
	if err := s.add(call); err != nil {
		return err
	}
	defer s.remove(call)
	return refusal.AsStatus(handler())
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
		s.open[call] = lasting{}
	}
	return s.closed
}

func (s *streams) remove(call *rpc.Stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open[call].resumable {
		s.replica.ResumableWatches.Add(-1)
	}
	delete(s.open, call)
}

// spare leaves a stream that ends by itself to do so at a stop.
func (s *streams) spare(call *rpc.Stream) { s.describe(call, lasting{spared: true}) }

// noteWatches marks a stream as a watch, which its hub ends at a stop.
func (s *streams) noteWatches(call *rpc.Stream, watches *watch.Stream) {
	s.describe(call, lasting{spared: true, watches: watches, resumable: clients.Of(call).ReopensWatches})
}

func (s *streams) describe(call *rpc.Stream, as lasting) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, open := s.open[call]; open {
		if s.open[call] = as; as.resumable {
			s.replica.ResumableWatches.Add(1)
		}
	}
}

func (s *streams) snapshot() map[*rpc.Stream]lasting {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.open)
}

// sendAway ends a stream of watches or keep-alives as a stop would. Others end by themselves.
func (s *streams) sendAway(call *rpc.Stream) {
	s.mu.Lock()
	watches := s.open[call].watches
	s.mu.Unlock()
	if watches != nil {
		watches.Move(rpctypes.ErrGRPCStopped)
	} else if call.Method() == pb.Lease_LeaseKeepAlive_FullMethodName {
		call.End(rpctypes.ErrGRPCStopped)
	}
}

// close ends every stream that is not spared, and refuses new ones, with err.
func (s *streams) close(err error) {
	s.mu.Lock()
	s.closed = err
	s.mu.Unlock()
	for call, stream := range s.snapshot() {
		if !stream.spared {
			call.End(err)
		}
	}
}

// endWhenLeaderless enforces require-leader on open streams until ctx ends.
func (s *streams) endWhenLeaderless(ctx context.Context) {
	for {
		verdict := s.replica.Verdict()
		if verdict.ForStream(health.NeedsOwnLeader) == health.Redirect { // which comes first
			for call := range s.snapshot() {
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
