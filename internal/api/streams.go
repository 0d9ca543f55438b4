package api

import (
	"context"
	"maps"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/api/clients"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/replica"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/serve/identity"
	"github.com/swapline/swapline/internal/serve/watch"
	"github.com/swapline/swapline/internal/state/auth"
)

// streams knows every long-lived stream.
type streams struct {
	replica   *replica.Replica
	outsiders identity.Namer

	mu     sync.Mutex
	open   map[*rpc.Stream]lasting
	closed bool // no more may open
}

// lasting is what is known of one stream.
type lasting struct {
	// spared is set if it ends by itself at a stop.
	spared bool
	// watches is set for a watch, and resumable if its client would resume that elsewhere.
	watches   *watch.Stream
	resumable bool
	// awaitedUntil is set until a stream of keep-alives has given its first answer, which may be all that its caller wants.
	awaitedUntil time.Time
}

// errLeaving is not one of etcd's errors, after which its Go client would not repeat a single keep-alive.
var errLeaving = status.Error(codes.Unavailable, "swapline: this replica is stopping")

var errExpiring = status.Error(codes.Unavailable, "swapline: this connection's certificate is about to expire")

func renews(call *rpc.Stream) bool { return call.Method() == pb.Lease_LeaseKeepAlive_FullMethodName }

func newStreams(r *replica.Replica, outsiders identity.Namer) *streams {
	return &streams{replica: r, outsiders: outsiders, open: map[*rpc.Stream]lasting{}}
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
	s.outsiders.Limit(call, tokenOf(call), s.end)
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.closed && renews(call):
		return errLeaving
	case s.closed:
		return rpctypes.ErrGRPCStopped
	case renews(call):
		s.open[call] = lasting{awaitedUntil: time.Now().Add(firstAnswerGrace)}
	default:
		s.open[call] = lasting{}
	}
	return nil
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

// noteAnswer says that a stream of keep-alives has given its first answer.
func (s *streams) noteAnswer(call *rpc.Stream) { s.describe(call, lasting{}) }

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

// watchTokens returns the tokens of the streams that have a watcher.
func (s *streams) watchTokens() (tokens []string) {
	for call, stream := range s.snapshot() {
		if stream.watches == nil || !stream.watches.Watching() {
			continue
		}
		if credential := auth.Present(tokenOf(call), ""); credential.HasSession() {
			tokens = append(tokens, credential.Token)
		}
	}
	return tokens
}

// end is the one way to end a stream from outside its handler. Watchers are first told how far they have got.
func (s *streams) end(call *rpc.Stream, reason error) {
	s.mu.Lock()
	watches := s.open[call].watches
	s.mu.Unlock()
	if watches != nil {
		watches.Move(reason)
	} else {
		call.End(reason)
	}
}

// sendAway ends a stream of watches or keep-alives as a stop would. Others end by themselves.
// One whose first answer is awaited is left for a later call.
func (s *streams) sendAway(call *rpc.Stream) { s.leave(call, rpctypes.ErrGRPCStopped, errLeaving) }

// retire is sendAway for a client that must connect again with a new certificate.
func (s *streams) retire(call *rpc.Stream) { s.leave(call, errExpiring, errExpiring) }

func (s *streams) leave(call *rpc.Stream, forWatches, forRenewals error) {
	s.mu.Lock()
	stream, open := s.open[call]
	s.mu.Unlock()
	if stream.watches != nil {
		s.end(call, forWatches)
	} else if open && renews(call) && time.Now().After(stream.awaitedUntil) {
		s.end(call, forRenewals)
	}
}

// close refuses new streams, and ends those that are not spared or awaited.
func (s *streams) close() {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	for call, stream := range s.snapshot() {
		if renews(call) {
			s.sendAway(call)
		} else if !stream.spared {
			s.end(call, rpctypes.ErrGRPCStopped)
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
					s.end(call, rpctypes.ErrGRPCNoLeader)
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
