package upkeep

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/upkeep/upkeeppb"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// sampleBytes bounds the work under a heavy load. What a sample leaves out waits for the next audit.
	sampleBytes = 16 << 20
	// keptSamples gives the news a minute to pass down the tree.
	keptSamples = 12
)

// A Sampler brings an audit forward if a replica has stored recent writes unlike its leader. Its work grows with the
// writes and not with the store. The leader hashes what it has lately flushed, and each other replica compares its own.
type Sampler struct {
	Replica
	// Ask returns what Serve does at the next replica towards the leader.
	Ask func(context.Context) ([]byte, error)
	// Commit takes a command to the leader.
	Commit func(context.Context, state.Command) state.Result

	samples atomic.Pointer[upkeeppb.Samples]
	// through is the last revision that has been dealt with.
	through int64
	audited time.Time
}

// Serve returns the leader's last samples.
func (s *Sampler) Serve(context.Context, []byte) ([]byte, error) {
	return proto.Marshal(s.samples.Load())
}

// Run takes or compares samples until ctx ends.
func (s *Sampler) Run(ctx context.Context) {
	first := s.Store.Backend.Flushed().Revision
	for flushed, quiet := first, 0; wait.Beat(ctx, sampleInterval); quiet++ {
		if now := s.Store.Backend.Flushed().Revision; now != flushed {
			flushed, quiet = now, 0
		}
		switch {
		case flushed <= max(s.through, first) || quiet > keptSamples || s.Store.Distrusted():
		case s.Leading():
			s.take(ctx, max(s.through, first), flushed)
		case s.differs(ctx, flushed) && time.Since(s.audited) > maxRetrial: // each new audit would overtake the last
			s.Logger.Warn("recent writes are stored unlike at the leader: asking for an audit", "revision", s.through)
			if s.Commit(ctx, state.Audit()).Err == nil {
				s.audited = time.Now()
			}
		}
	}
}

func (s *Sampler) take(ctx context.Context, after, flushed int64) {
	if sample := s.hash(ctx, max(after, s.mark().Floor), flushed, sampleBytes); sample != nil {
		kept := s.samples.Load().GetSamples()
		s.samples.Store(&upkeeppb.Samples{Samples: append(slices.Clone(kept[max(len(kept)+1-keptSamples, 0):]), sample)})
	}
	s.through = flushed
}

func (s *Sampler) differs(ctx context.Context, flushed int64) (differs bool) {
	asking, cancel := context.WithTimeout(ctx, sampleInterval)
	defer cancel()
	leaders := new(upkeeppb.Samples)
	if reply, err := s.Ask(asking); err != nil || proto.Unmarshal(reply, leaders) != nil {
		return false
	}
	s.samples.Store(leaders)
	for _, theirs := range leaders.Samples {
		if s.through < theirs.Through && theirs.Through <= flushed {
			own := s.hash(ctx, theirs.After, theirs.Through, math.MaxInt)
			s.through, differs = theirs.Through, differs || own != nil && own.Hash != theirs.Hash
		}
	}
	return differs
}

// hash returns nil if the revisions cannot be read.
func (s *Sampler) hash(ctx context.Context, after, through int64, bytes int) *upkeeppb.Sample {
	defer s.Store.Backend.BeginInspection()()
	view := s.Store.Backend.Pin()
	defer view.Release()
	if after < view.Mark().Floor || after >= through {
		return nil
	}
	hash, through, err := state.HashChanges(ctx, view, after, through, bytes)
	if err != nil { // the store is told of a failed read
		return nil
	}
	return &upkeeppb.Sample{After: after, Through: through, Hash: hash}
}
