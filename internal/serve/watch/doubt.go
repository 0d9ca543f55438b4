package watch

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/storage/backend"
)

// The peer that lends events may have permissions that the file lacks. It then names the
// users and roles that have changed, and their streams are doubted: they hear nothing until
// that peer, or a file that has caught up, has checked them. All other streams go on.

const (
	// claimedRanges is about the most that a peer is asked to check at once.
	claimedRanges = 1 << 14
	// checksAtOnce is about how many watchers the hub checks before it looks for events, which takes a few milliseconds.
	checksAtOnce = 128
)

// A checkpoint is a state that streams have been checked against.
type checkpoint struct{ AuthRevision, Index uint64 }

func checkpointOf(r backend.Reader) checkpoint { return checkpoint{authRevision(r), r.Mark().Index} }

// watchedRanges is all that one stream watches, and as whom.
type watchedRanges struct {
	Rights auth.Summary
	Ranges []keyRange

	stream  *Stream
	creates int // the stream's, at the time
}

// A keyRange is in etcd's notation.
type keyRange struct{ Key, End []byte }

// A ruling is what a lender says of permissions, in the state that its events then come from.
type ruling struct {
	// Floor is the lender's compaction floor. Release 5 leaves it out.
	Floor    int64
	At       checkpoint
	Changed  []auth.Subject // since the borrower's checkpoint
	Findings []finding      // one for each claim
}

// A finding has the permissions of a claim, or the status that denies it.
type finding struct {
	Rights auth.Summary
	Code   codes.Code
	Reason string
}

func (c watchedRanges) check(r backend.Reader) finding {
	rights, err := auth.PermissionsOf(r, c.Rights.Lasting())
	for i := 0; err == nil && i < len(c.Ranges); i++ {
		err = rights.MayRead(c.Ranges[i].Key, c.Ranges[i].End)
	}
	if err != nil {
		denial := status.Convert(err)
		return finding{Code: denial.Code(), Reason: denial.Message()}
	}
	return finding{Rights: rights.Summary()}
}

// doubt stops every watcher of a stream where it is.
func (h *Hub) doubt(s *Stream) {
	if s.doubted() || len(s.watchers) == 0 {
		return
	}
	h.doubted[s] = struct{}{}
	for _, w := range s.watchers {
		h.stall(w, w.cursor())
	}
}

func (s *Stream) doubted() bool {
	_, doubted := s.hub.doubted[s]
	return doubted
}

// decide acts on a check of a whole stream in the state at index, which is no older than the hub's checkpoint.
func (h *Hub) decide(s *Stream, index uint64, rights auth.Summary, denial error) {
	switch {
	case denial == nil:
		if h.dependents.set(s, rights); s.doubted() {
			delete(h.doubted, s)
			h.resume(s)
		}
	case index < s.grantedBy: // that state is older than the one that allowed a watcher
		h.doubt(s)
	default:
		s.losePermissions(denial)
	}
}

// settleDoubts has the file decide some of what it is new enough to. The hub comes back for the rest.
func (h *Hub) settleDoubts() {
	if h.unsettled = false; len(h.doubted) == 0 {
		return
	}
	view := h.opts.Pin()
	defer view.Release()
	checks := 0
	for s := range h.doubted {
		if h.unsettled = checks >= checksAtOnce; h.unsettled || view.Mark().Index < h.checked.Index {
			return
		}
		if view.Mark().Index >= s.grantedBy {
			checks += len(s.watchers)
			s.check(view)
		}
	}
}

// claims lists doubted streams for a peer to check.
func (h *Hub) claims() (claims []watchedRanges) {
	ranges := 0
	for s := range h.doubted {
		c := watchedRanges{Rights: s.rights, stream: s, creates: s.creates}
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
func (h *Hub) accept(claims []watchedRanges, r ruling) {
	if r.At.AuthRevision != h.checked.AuthRevision {
		if r.At.Index <= h.checked.Index {
			return // so its events are older than what every stream was checked against
		}
		h.checked = r.At
		for s := range h.concerned(r.Changed) {
			h.doubt(s)
		}
	}
	for i, f := range r.Findings {
		if c := claims[i]; c.stream.doubted() && c.stream.creates == c.creates {
			h.decide(c.stream, r.At.Index, f.Rights, status.Error(f.Code, f.Reason))
		}
	}
}
