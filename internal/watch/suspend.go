package watch

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/storage/backend"
)

// The peer that lends events may have rights that the file lacks. It then names the
// users and roles that have changed, and their streams are suspended: they hear nothing until
// that peer, or a file that has caught up, has checked them. All other streams go on.

// claimedRanges is about the most that a peer is asked to check at once.
const claimedRanges = 1 << 14

// A checkpoint is a state that streams have been checked against.
type checkpoint struct{ AuthRevision, Index uint64 }

func checkpointOf(r backend.Reader) checkpoint { return checkpoint{authRevision(r), r.Mark().Index} }

// A claim is all that one stream watches, and as whom.
type claim struct {
	Rights auth.Summary
	Ranges []keyRange

	stream  *Stream
	creates int // the stream's, at the time
}

// A keyRange is in etcd's notation.
type keyRange struct{ Key, End []byte }

// A ruling is what a lender says of rights, in the state that its events then come from.
type ruling struct {
	At       checkpoint
	Changed  []auth.Subject // since the borrower's checkpoint
	Findings []finding      // one for each claim
}

// A finding has the rights of a claim, or the status that denies it.
type finding struct {
	Rights auth.Summary
	Code   codes.Code
	Reason string
}

func (c claim) check(r backend.Reader) finding {
	rights, err := auth.RightsOf(r, c.Rights.Rights().Lasting)
	for i := 0; err == nil && i < len(c.Ranges); i++ {
		err = rights.MayRead(c.Ranges[i].Key, c.Ranges[i].End)
	}
	if err != nil {
		denial := status.Convert(err)
		return finding{Code: denial.Code(), Reason: denial.Message()}
	}
	return finding{Rights: rights.Summary()}
}

// suspend stops every watcher of a stream where it is.
func (p *permissions) suspend(s *Stream) {
	if s.suspended() || len(s.watchers) == 0 {
		return
	}
	p.suspended[s] = struct{}{}
	for _, w := range s.watchers {
		p.hold(w)
	}
}

func (p *permissions) hold(w *watcher) {
	if !w.behind {
		w.next = max(w.next, p.hub.head+1)
	}
	p.hub.late.remove(w)
	p.hub.stall(w, w.next)
}

func (s *Stream) suspended() bool {
	_, suspended := s.hub.permissions.suspended[s]
	return suspended
}

// decide acts on a check of a whole stream in the state at index, which is no older than the hub's checkpoint.
func (p *permissions) decide(s *Stream, index uint64, rights auth.Rights, denial error) {
	switch {
	case denial == nil:
		if p.dependents.set(s, rights); s.suspended() {
			delete(p.suspended, s)
			p.hub.resume(s)
		}
	case index < s.grantedBy: // that state is older than the one that allowed a watcher
		p.suspend(s)
	default:
		s.loseRights(denial)
	}
}

// checkSuspended has the file decide what it is new enough to.
func (p *permissions) checkSuspended() {
	if len(p.suspended) == 0 {
		return
	}
	view := p.hub.opts.Pin()
	defer view.Release()
	for s := range p.suspended {
		if view.Mark().Index < p.checked.Index {
			return
		}
		if view.Mark().Index >= s.grantedBy {
			s.check(view)
		}
	}
}

// claims lists suspended streams for a peer to check.
func (p *permissions) claims() (claims []claim) {
	ranges := 0
	for s := range p.suspended {
		c := claim{Rights: s.rights.Summary(), stream: s, creates: s.creates}
		for _, w := range s.watchers {
			c.Ranges = append(c.Ranges, w.keyRange())
		}
		claims = append(claims, c)
		if ranges += len(c.Ranges); ranges >= claimedRanges {
			break
		}
	}
	return claims
}

// accept takes a ruling, before any of the events that come with it.
func (p *permissions) accept(claims []claim, r ruling) {
	if r.At.AuthRevision != p.checked.AuthRevision {
		if r.At.Index <= p.checked.Index {
			return // so its events are older than what every stream was checked against
		}
		p.checked = r.At
		for s := range p.concerned(r.Changed) {
			p.suspend(s)
		}
	}
	for i, f := range r.Findings {
		if c := claims[i]; c.stream.suspended() && c.stream.creates == c.creates {
			p.decide(c.stream, r.At.Index, f.Rights.Rights(), status.Error(f.Code, f.Reason))
		}
	}
}
