package join

// A read replica founds nothing, but its disk can have writes that every voter which is left
// lacks. If an operator has accepted it too, it tells the founders, and they do not go on without those.

import (
	"context"
	"slices"
	"sync"

	"github.com/swapline/swapline/internal/storage/raftlog"
)

// Claim is an accepted read replica's word that its file ends with the committed entry Last, at Revision.
type Claim struct {
	Last     raftlog.Position
	Revision int64
	Replica  string
}

// claims keeps the most advanced that a founder has heard.
type claims struct {
	mu   sync.Mutex
	best *Claim
}

// hear reports whether the claim is the first.
func (c *claims) hear(claim *Claim) (first bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if first = c.best == nil; first || claim.Last.Compare(c.best.Last) > 0 {
		c.best = claim
	}
	return first
}

func (c *claims) foremost() *Claim {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.best
}

// standsAsAccepted reports whether this read replica was accepted, and has applied nothing since.
func (j *Joiner) standsAsAccepted() bool {
	return j.store.Identity().AcceptedAt == j.store.Applier.Applied()
}

// claim tells the accepted disks of this read replica's cluster what it has, unless it has gone on since it was accepted.
func (j *Joiner) claim(ctx context.Context, answers []answer) {
	id, mark := j.store.Identity(), j.store.Backend.Flushed()
	if !j.standsAsAccepted() {
		return
	}
	own := &Claim{Last: raftlog.Position{Index: mark.Index, Term: mark.Term}, Revision: mark.Revision, Replica: j.title()}
	notices := map[string]contest{}
	for _, a := range answers {
		if a.Accepted && a.hasData() && a.Origin == id.Cluster {
			notices[a.url] = contest{Disk: a.ID, Claim: own}
		}
	}
	j.tell(ctx, notices)
}

// requireClaimsMet refuses the best of the founders' disks if it lacks what a read replica has claimed.
func requireClaimsMet(best Standing, founders []Standing) error {
	var unmet []*Claim
	for _, s := range founders {
		if s.Claim == nil {
			continue
		}
		switch claimed := (raftlog.Outline{Committed: s.Claim.Last}); {
		case best.outline().ForksFrom(claimed):
			return notYetf("the read replica %s was accepted too, at revision %d, and a rollback has parted its history from that of %q at revision %d: "+
				"to keep only the read replica's, restore its storage file on every founder; to keep only the founder's, stop each accepted read replica and restart the founders",
				s.Claim.Replica, s.Claim.Revision, best.Name, best.Revision)
		case !best.outline().Covers(claimed):
			unmet = append(unmet, s.Claim)
		}
	}
	if len(unmet) == 0 {
		return nil
	}
	ahead := slices.MaxFunc(unmet, func(a, b *Claim) int { return a.Last.Compare(b.Last) })
	return notYetf("the read replica %s was accepted too, at revision %d, and has entries that %q lacks at revision %d: "+
		"restore its storage file on every founder; to go on without them, stop each accepted read replica and restart the founders",
		ahead.Replica, ahead.Revision, best.Name, best.Revision)
}
