package replica

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/serve/write"
	"github.com/swapline/swapline/internal/storage/store"
	"github.com/swapline/swapline/internal/wait"
)

// callHandler answers one kind of call from another replica.
type callHandler func(ctx context.Context, body []byte) ([]byte, error)

// A peerService decides which calls from other replicas are taken, and passes them to their handlers.
type peerService struct {
	config   *Config
	store    *store.Store
	network  *peer.Network
	upstream *upstream
	reads    *read.Reader
	writes   *write.Path
	// unsettled counts the writes that another replica waits for.
	unsettled wait.Group
}

func ofCluster(s *store.Store, from peer.Identity) bool {
	return from.Cluster != 0 && from.Cluster == s.Identity().Cluster
}

// handle registers calls that each run on a goroutine of their own.
func (s *peerService) handle(handlers map[peer.Method]callHandler) {
	for method, handler := range handlers {
		s.network.HandleCall(method, func(ctx context.Context, from peer.Identity, body []byte) ([]byte, error) {
			if !ofCluster(s.store, from) {
				return nil, raftnode.ErrNotLeader
			}
			return handler(ctx, body)
		})
	}
}

// startForLeader registers a call that is meant for the leader, and that is answered later without holding a goroutine.
func (s *peerService) startForLeader(method peer.Method, start func(context.Context, []byte, peer.Answer)) {
	s.network.StartCall(method, func(ctx context.Context, from peer.Identity, body []byte, answer peer.Answer) {
		if ctx, ok := s.takesForLeader(ctx, body); ok && ofCluster(s.store, from) {
			start(ctx, body[1:], answer)
		} else {
			answer(nil, raftnode.ErrNotLeader)
		}
	})
}

// serveWrites takes another replica's writes, which [Replica.settle] then waits for.
func (s *peerService) serveWrites(ctx context.Context, body []byte, answer peer.Answer) {
	if !s.unsettled.Enter() {
		answer(nil, raftnode.ErrNotLeader)
		return
	}
	s.writes.Serve(ctx, body, func(reply []byte, err error) {
		defer s.unsettled.Leave()
		answer(reply, err)
	})
}

// mayDonate waits until this replica's file is as new as a peer needs.
func (s *peerService) mayDonate(ctx context.Context, minIndex uint64) error {
	if !s.reads.Reaches(ctx, minIndex, s.config.ElectionTimeout) {
		return errors.New("this replica is behind too")
	}
	return nil
}

// takesForLeader reads the first byte of a call that is meant for the leader, and returns its context.
// A voter that does not lead sends other voters away, so that none goes in circles.
func (s *peerService) takesForLeader(ctx context.Context, body []byte) (context.Context, bool) {
	if len(body) == 0 || body[0]&fromVoter != 0 && !s.upstream.leading() {
		return nil, false
	}
	if body[0]&relaxed != 0 {
		ctx = batch.WithPace(ctx, batch.Relaxed)
	}
	return ctx, true
}

func (s *peerService) forLeader(handler callHandler) callHandler {
	return func(ctx context.Context, body []byte) ([]byte, error) {
		if ctx, ok := s.takesForLeader(ctx, body); ok {
			return handler(ctx, body[1:])
		}
		return nil, raftnode.ErrNotLeader
	}
}

func (s *peerService) serveReadIndex(ctx context.Context, _ []byte) ([]byte, error) {
	index, err := s.reads.AwaitIndex(batch.PaceOf(ctx))
	return binary.BigEndian.AppendUint64(nil, index), err
}

// settling marks a call that cannot be repeated, so that [Replica.settle] waits for it.
func (s *peerService) settling(handler callHandler) callHandler {
	return func(ctx context.Context, body []byte) ([]byte, error) {
		if !s.unsettled.Enter() {
			return nil, raftnode.ErrNotLeader
		}
		defer s.unsettled.Leave()
		return handler(ctx, body)
	}
}
