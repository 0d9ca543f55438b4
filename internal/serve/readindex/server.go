package readindex

import (
	"context"
	"encoding/binary"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/cluster/sift"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/serve/read"
)

// A Server gives other replicas their read indexes.
type Server struct {
	Store  *store.Store
	Reads  *read.Reader
	Sifter *sift.Sifter
	// Run is the [follow.Server]'s.
	Run uint64
	// Refusal returns why no client of the cluster can be served yet, or nil.
	Refusal func() error
}

// Serve answers [peer.CallReadIndex]. It refuses a read replica that compared its history with an earlier run's,
// since a rollback may have given the index another meaning. A partial replica adds its ID.
func (s *Server) Serve(ctx context.Context, body []byte) ([]byte, error) {
	var run uint64
	if _, err := binary.Decode(body, binary.BigEndian, &run); err == nil && run != 0 && run != s.Run {
		return nil, raftnode.ErrNotLeader
	}
	if err := s.Refusal(); err != nil { // a new read replica cannot know that yet
		return nil, err
	}
	index, err := s.Reads.AwaitIndex(batch.PaceOf(ctx))
	if len(body) >= 16 && err == nil {
		index, err = s.milestoneFor(ctx, binary.BigEndian.Uint64(body[8:]), index)
	}
	return s.Store.History().Recent().DigestedAt(index).Append(binary.BigEndian.AppendUint64(nil, index)), err
}

// milestoneFor returns a read index that is at least index, and that a partial replica gets as a milestone if it is fed from here.
func (s *Server) milestoneFor(ctx context.Context, replica, index uint64) (uint64, error) {
	if !s.Reads.Reaches(ctx, index, landingLimit) {
		return 0, read.ErrBehind
	}
	return max(index, s.Sifter.Land(replica)), nil
}
