package follow

// A partial file comes in the feed, as pieces from which the replica builds it.

import (
	"context"
	"fmt"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/sift"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/wait"
)

// A building is such a file, if one has been begun. It outlasts a feed that breaks.
type building struct {
	*backend.Builder
	sift.Unfinished
	donor peer.Address
}

// unfinished returns the upstream that can send the rest of a file, if there is one.
func (f *Follower) unfinished() (donor peer.Address, ok bool) {
	if b := f.building.Load(); b != nil {
		return b.donor, true
	}
	return f.Store.Unfinished()
}

func (f *Follower) dropBuilding() {
	if b := f.building.Swap(nil); b != nil {
		b.Discard()
	}
}

func (s *session) takePiece(ctx context.Context, d *state.Delta) error {
	// The feed is not read while the disk is waited for, and only acks keep it open.
	ctx, stopAcks := context.WithCancel(ctx)
	defer stopAcks()
	go func() {
		for wait.Sleep(ctx, ackInterval) {
			s.ack(ack{})
		}
	}()
	s.setFetching(true)
	file, err := s.build(d)
	if err != nil {
		s.dropBuilding()
		s.end(fmt.Errorf("build a file: %w", err))
		wait.Sleep(s.life, about(failedFetchPause))
	}
	if file == nil {
		return err
	}
	if s.failure = s.Store.Swap(s.life, file); s.failure != nil {
		return s.failure
	}
	s.milestones.reach(d.DeltaHead, func() {})
	s.swappedIn(d.Index)
	return nil
}

// build returns the file once it is whole.
func (s *session) build(d *state.Delta) (*backend.Staged, error) {
	b := s.building.Load()
	if d.Piece == 0 {
		s.dropBuilding()
		builder, err := s.Store.Backend.Build()
		if err != nil {
			return nil, err
		}
		state.MakePartial(builder.Batch, s.Store.Prefixes)
		b = &building{Builder: builder}
	} else if b == nil || b.Index != d.Index || b.Pieces != d.Piece || b.donor.Member != s.address.Member {
		return nil, fmt.Errorf("%w: piece %d is out of order", errBadFrame, d.Piece)
	}
	s.building.Store(&building{b.Builder, sift.Unfinished{Index: d.Index, Pieces: d.Piece + 1}, s.address})
	if _, err := d.Apply(b.Batch); err != nil {
		return nil, err
	}
	if d.Kind == state.DeltaPiece {
		return nil, b.Spill()
	}
	defer s.dropBuilding()
	return b.Finish()
}
