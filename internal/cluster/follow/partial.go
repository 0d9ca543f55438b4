package follow

// A partial replica is a leaf of the tree. It finds and leaves an upstream as any read
// replica does, but its feed has deltas in place of entries.

import (
	"context"
	"errors"
	"fmt"

	"github.com/swapline/swapline/internal/cluster/sift"
	"github.com/swapline/swapline/internal/state"
)

var (
	errNoSifting = errors.New("an upstream has no file to take the prefixes from yet")
	errDisputed  = errors.New("the file may be a copy of a state that is in dispute, so it must be replaced")
)

// A part is what a partial replica asks for.
type part struct {
	Prefixes state.Prefixes
	Have     state.Milestone
	// Afresh asks for a new file, even if deltas would do.
	Afresh     bool            `json:",omitempty"`
	Unfinished sift.Unfinished `json:",omitzero"`
}

func (f *Follower) ownPart() *part {
	if !f.Store.Partial() {
		return nil
	}
	p := &part{Prefixes: f.Store.Prefixes, Have: f.milestones.last(), Afresh: f.Store.Disputed()}
	if b := f.building.Load(); b != nil {
		p.Unfinished = b.Unfinished
	}
	return p
}

// fromHere returns a feed that leads on from the file, or nil. One that was opened while another still ran does not.
func (f *Follower) fromHere(ctx context.Context, found *feed) *feed {
	if found == nil || !f.Store.Partial() || found.part.Have == f.milestones.last() {
		return found
	}
	_ = found.conn.Close()
	f.Routes.Set(found.answer.Beat.routeThrough(found.address)) // requests need not wait for the feed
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
	s.dropBuilding()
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
