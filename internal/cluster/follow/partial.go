package follow

// A partial replica is a leaf of the tree. It finds and leaves an upstream as any read
// replica does, but its feed has deltas in place of entries, and its files come in the feed too.

import (
	"context"
	"errors"
	"fmt"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/wait"
)

var (
	errNoSifting = errors.New("--follow-prefix needs cluster version 4: finish the upgrade")
	errDisputed  = errors.New("the file may be a copy of a state that is in dispute, so it must be replaced")
)

// A part is what a partial replica asks for.
type part struct {
	Prefixes state.Prefixes
	Have     state.Milestone
	// Afresh asks for a new file, even if deltas would do.
	Afresh bool `json:",omitempty"`
}

func (f *Follower) ownPart() *part {
	if !f.Store.Partial() {
		return nil
	}
	return &part{Prefixes: f.Store.Prefixes, Have: f.milestones.last(), Afresh: f.Store.Disputed()}
}

// fromHere returns a feed that leads on from the file, or nil. One that was opened while another still ran does not.
func (f *Follower) fromHere(ctx context.Context, found *feed) *feed {
	if found == nil || !f.Store.Partial() || found.part.Have == f.milestones.last() {
		return found
	}
	_ = found.conn.Close()
	s := f.newSearch()
	s.request.Desperate = true
	again, err := s.ask(ctx, found.address.URL)
	if err == nil && (!again.answer.Accepted || !again.answer.Sifts) {
		_ = again.conn.Close()
		return nil
	}
	return again
}

func (s *session) takeDelta(ctx context.Context, encoded []byte) error {
	d, err := state.DecodeDelta(encoded)
	switch {
	case err != nil:
		return err
	case d.Kind == state.DeltaHash:
		s.comparer.hear(d.Index, d.Hash)
		return nil
	case d.Index < s.received.Load():
		return fmt.Errorf("%w: milestone %d is out of order", errBadFrame, d.Index)
	case d.Kind == state.DeltaPiece || d.Kind == state.DeltaEndFile:
		return s.takePiece(ctx, &d)
	}
	if err := s.awaitRoom(ctx); err != nil {
		return err
	}
	if !s.milestones.reach(d.DeltaHead, func() { s.Store.Advance(&d, func() { <-s.applying }) }) {
		<-s.applying
		return errForked
	}
	s.received.Store(d.Index)
	return nil
}

// A building is a partial file that is coming in.
type building struct {
	*backend.Builder
	// stopAcks ends those that keep the feed open while the disk is waited for.
	stopAcks context.CancelFunc
}

func (s *session) takePiece(ctx context.Context, d *state.Delta) error {
	file, err := s.build(ctx, d)
	if err != nil {
		s.end(fmt.Errorf("build a file: %w", err))
		wait.Sleep(s.life, about(failedFetchPause))
	}
	if file == nil {
		return err
	}
	defer s.endBuilding()
	if s.failure = s.Store.Swap(s.life, file); s.failure != nil {
		return s.failure
	}
	s.milestones.reach(d.DeltaHead, func() {})
	s.swappedIn(d.Index)
	return nil
}

// build returns the file once it is whole.
func (s *session) build(ctx context.Context, d *state.Delta) (*backend.Staged, error) {
	if s.building == nil {
		builder, err := s.Store.Backend.Build()
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithCancel(ctx)
		go func() {
			for wait.Sleep(ctx, ackInterval) {
				s.ack(ack{})
			}
		}()
		s.building = &building{builder, cancel}
		s.setFetching(true)
		state.MakePartial(builder.Batch, s.Store.Prefixes)
	}
	if _, err := d.Apply(s.building.Batch); err != nil {
		return nil, err
	}
	if d.Kind == state.DeltaPiece {
		return nil, s.building.Spill()
	}
	return s.building.Finish()
}

func (s *session) endBuilding() {
	if s.building != nil {
		s.building.stopAcks()
		s.building.Discard()
		s.building = nil
	}
}
