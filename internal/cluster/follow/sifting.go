package follow

// The upstream's side of a feed to a partial replica. Those need no log and feed nobody.

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/sift"
	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/state"
)

var errDisplaced = errors.New("a whole replica has taken the partial one's place")

// sifts goes by the file, since a partial replica's milestones are made of its digests.
func (s *Server) sifts() bool {
	view := s.Store.Backend.Pin()
	defer view.Release()
	version, _ := state.ClusterVersion(view) // the store is told of a failed read
	return s.Sifter != nil && version >= state.EpochsSince
}

// considerPartial is the end of consider for a partial replica. It needs mu.
func (s *Server) considerPartial(id uint64, req request, reply answer) (*downstream, answer) {
	if !reply.Sifts || !req.suits(reply.Beat) {
		return nil, reply
	}
	reply.TooOld = req.Part.Afresh || !s.Sifter.Reaches(req.Part.Have)
	reply.Busy = reply.TooOld && s.Sifter.Busy(id)
	// At a cold start every whole replica waits for the first few, which would otherwise each get a crowd at once.
	full := !s.takesPartial(id) || s.Store.Identity().ReadReplica && s.sendsFile(id)
	if full || s.declines(req, reply) {
		if req.awaitsFile(reply) || full && req.Unfed {
			reply.Appointment = s.appointments.next(time.Now())
		}
		return nil, reply
	}
	d := &downstream{id: id, partial: true, newest: req.Newest}
	s.partial, reply.Accepted = append(s.partial, d), true
	return d, reply
}

// placedPartial returns the oldest feeds, which have the places, and whether there is room for more. It needs mu.
func (s *Server) placedPartial() (placed []*downstream, more bool) {
	room := role{cores: cores.Most(), voter: !s.Store.Identity().ReadReplica}.partialRoom(s.FanOut, s.placesTaken())
	return s.partial[:min(room, len(s.partial))], len(s.partial) < room
}

// takesPartial lets one new feed take the place of a replica's last, which may not be known to have ended. On a busy
// upstream it can take long to end, so a replica that kept asking would otherwise have any number. It needs mu.
func (s *Server) takesPartial(id uint64) bool {
	placed, more := s.placedPartial()
	isOwn := func(d *downstream) bool { return d.id == id }
	first := slices.IndexFunc(placed, isOwn)
	return more || first >= 0 && !slices.ContainsFunc(s.partial[first+1:], isOwn)
}

// giveNotice tells a partial replica that has lost its place to find another, and fails if that takes too long.
func (s *Server) giveNotice(d *downstream, b *beat) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	placed, _ := s.placedPartial()
	switch {
	case slices.ContainsFunc(placed, func(other *downstream) bool { return other.id == d.id }):
		d.displaced = time.Time{}
		return nil
	case d.displaced.IsZero():
		d.displaced = time.Now()
	case time.Since(d.displaced) > noticeTime:
		return errDisplaced
	}
	b.Leaving = true
	return nil
}

// lacksPart reports whether this replica has not gone on from a partial one, by more than their histories show.
// A replica with a whole file finds that out by itself, from the file that it is sent.
func (s *Server) lacksPart(req request) bool {
	if req.Part == nil {
		return false
	}
	view := s.Store.Backend.Pin()
	defer view.Release()
	have, own := req.Part.Have, view.Mark()
	lacks, _ := have.LackedBy(view) // the store is told of a failed read
	if lacks || own.Index < have.Index {
		return lacks
	}
	if epoch.Compare(s.Store.History(), req.History) == epoch.Unknown {
		wentOn, err := state.WentOnFrom(view, req.History)
		return !wentOn && err == nil
	}
	return own.Revision < have.Revision
}

// sendPart streams beats and deltas.
func (s *Server) sendPart(ctx context.Context, conn *peer.Conn, d *downstream, req request) error {
	tasks, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	tasks.Go(func() error { return s.send(ctx, conn, d, nil) })
	tasks.Go(func() error {
		if err := s.Store.Applier.Await(ctx, req.Part.Have.Index); err != nil {
			return err
		}
		if s.forksFrom(req.History) || s.lacksPart(req) { // it may have been ahead until now
			return errForked
		}
		feed := sift.Feed{Replica: d.id, Prefixes: req.Part.Prefixes, Unfinished: req.Part.Unfinished, Tag: frameDelta, Write: func(frames ...[]byte) error {
			if d.newest < s.Store.Version() {
				return peer.ErrVersion
			}
			return conn.WriteFrames(frames...)
		}}
		if !req.Part.Afresh {
			feed.Have = req.Part.Have
		}
		return s.Sifter.Send(ctx, feed)
	})
	return tasks.Wait()
}
