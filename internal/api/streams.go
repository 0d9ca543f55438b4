package api

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A stream that asked for a leader ends after leaderlessChecks in a row have found none, as in etcd.
const (
	leaderCheckInterval = time.Second
	leaderlessChecks    = 3
)

var errSlowReader = status.Error(codes.Unavailable, "swapline: the stream was not read in time, and its view of the file has expired")

// A statusWriter ends a stream whose handler is blocked in Recv. With it a
// stream needs no second goroutine just to wait for a reason to end.
type statusWriter interface{ WriteStatus(*status.Status) error }

// An openStream is a long-lived stream that any goroutine may end.
type openStream struct {
	transport   statusWriter
	needsLeader bool
	reason      atomic.Pointer[status.Status]
}

// End sends the client err, and fails the handler's Recv and Send. It does not block.
func (o *openStream) End(err error) {
	if reason := status.Convert(asStatus(err)); o.reason.CompareAndSwap(nil, reason) {
		_ = o.transport.WriteStatus(reason) // fails only if the stream has ended already
	}
}

// streams knows every openStream.
type streams struct {
	hasLeader func() bool

	mu     sync.Mutex
	open   map[*openStream]struct{}
	closed error // why no more may open
}

func newStreams(hasLeader func() bool) *streams {
	return &streams{hasLeader: hasLeader, open: map[*openStream]struct{}{}}
}

// serve runs a stream's handler and returns the status that its client got.
func (s *streams) serve(ctx context.Context, handler func(*openStream) error) error {
	o := &openStream{
		transport:   grpc.ServerTransportStreamFromContext(ctx).(statusWriter),
		needsLeader: requiresLeader(ctx),
	}
	if err := s.add(o); err != nil {
		return err
	}
	defer s.remove(o)
	err := handler(o)
	o.reason.CompareAndSwap(nil, status.Convert(asStatus(err)))
	return o.reason.Load().Err()
}

func (s *streams) add(o *openStream) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed == nil {
		s.open[o] = struct{}{}
	}
	return s.closed
}

func (s *streams) remove(o *openStream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.open, o)
}

func (s *streams) all() []*openStream {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.open))
}

// close ends every stream, and refuses new ones, with err.
func (s *streams) close(err error) {
	s.mu.Lock()
	s.closed = err
	s.mu.Unlock()
	for _, o := range s.all() {
		o.End(err)
	}
}

// endWhenLeaderless enforces require-leader on open streams until ctx ends.
func (s *streams) endWhenLeaderless(ctx context.Context) {
	ticker := time.NewTicker(leaderCheckInterval)
	defer ticker.Stop()
	for missed := 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if missed++; s.hasLeader() {
			missed = 0
		}
		if missed < leaderlessChecks {
			continue
		}
		for _, o := range s.all() {
			if o.needsLeader {
				o.End(rpctypes.ErrGRPCNoLeader)
			}
		}
	}
}

// servePinned is serve for a handler that holds a view or a checkpoint. A client
// that stops reading must not keep it past the time at which it expires.
func (s *streams) servePinned(ctx context.Context, expired <-chan struct{}, handler func() error) error {
	return s.serve(ctx, func(o *openStream) error {
		finished := make(chan struct{})
		defer close(finished)
		go func() {
			select {
			case <-expired:
				o.End(errSlowReader)
			case <-finished:
			}
		}()
		return handler()
	})
}
