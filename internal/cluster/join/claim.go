package join

// A read replica founds nothing, but its disk can have writes that every voter which is left lacks.
// Founders ask those that their data lists. One that an operator has accepted also calls them by itself.

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/state"
)

// Claim is a read replica's word that it has applied its Cluster's History, up to Revision.
// The third release sends only Last, Revision and Replica, and only to disks of its own cluster.
type Claim struct {
	Last     struct{ Index, Term uint64 }
	Revision int64
	Replica  string
	URL      string        `json:",omitempty"`
	Store    state.StoreID `json:",omitempty"`
	Cluster  uint64        `json:",omitempty"`
	History  epoch.History `json:",omitzero"`

	// forked is set if the file of the founder that heard the claim shows another history.
	forked bool
}

func (c Claim) history() epoch.History {
	if c.History.Last != 0 {
		return c.History
	}
	return epoch.Entry(c.Last.Index, c.Last.Term, 0)
}

func (c Claim) compare(other Claim) int {
	return cmp.Or(cmp.Compare(c.Last.Term, other.Last.Term), cmp.Compare(c.Last.Index, other.Last.Index), cmp.Compare(c.Replica, other.Replica))
}

// claims keeps those that a founder has heard.
type claims struct {
	asked time.Time // by the one goroutine that collects
	// called is set once a read replica has made its claim unasked.
	called atomic.Bool

	mu    sync.Mutex
	heard map[string]Claim
}

func (c *claims) hear(url string, claim Claim) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.heard == nil {
		c.heard = map[string]Claim{}
	}
	c.heard[url] = claim
}

func (c *claims) all() map[string]Claim {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.heard)
}

// collect asks these read replicas, unless it has just done so.
func (c *claims) collect(ctx context.Context, through surveyor, readers []state.ReadReplica) {
	if time.Since(c.asked) < claimPause {
		return
	}
	var asking errgroup.Group
	asking.SetLimit(askedAtOnce)
	for _, r := range readers {
		asking.Go(func() error {
			claim, err := ask[Claim](ctx, through, r.URL, peer.CallClaim, nil)
			if err == nil {
				c.hear(r.URL, claim)
			}
			return err
		})
	}
	_ = asking.Wait() // the silent are asked again
	c.asked = time.Now()
}

// claimsOnFile returns the claims to the cluster that wrote the file, the most advanced last.
func (s situation) claimsOnFile() []Claim {
	return slices.DeleteFunc(slices.SortedFunc(maps.Values(s.claims), Claim.compare), func(c Claim) bool {
		return c.Last.Index == 0 || c.Cluster != 0 && c.Cluster != s.file.cluster
	})
}

// highestClaimed returns the highest revision of a read replica of this store, in whichever of its clusters.
func (s situation) highestClaimed() (revision int64) {
	for _, c := range s.claims {
		if c.Store == s.storeID() || c.Cluster == s.file.cluster {
			revision = max(revision, c.Revision)
		}
	}
	return revision
}

// requireClaimsMet refuses the best of the accepted disks if it lacks what a read replica has claimed.
func requireClaimsMet(best NodeStatus, claims []Claim) error {
	for _, c := range slices.Backward(slices.SortedFunc(slices.Values(claims), Claim.compare)) {
		switch is := epoch.Rank(best.history(), c.history()); {
		case is == epoch.Forked || c.forked:
			return notYetf("the read replica %s is at revision %d, and a rollback has parted its history from that of %q at revision %d: "+
				"to keep only the read replica's, %s; to keep only the founder's, %s", c.Replica, c.Revision, best.Name, best.Revision, keepClaim, dropClaim)
		case is != epoch.Equal && is != epoch.Behind:
			return notYetf("the read replica %s, at revision %d, has entries that %q may lack at revision %d: to keep them, %s; to go on without them, %s",
				c.Replica, c.Revision, best.Name, best.Revision, keepClaim, dropClaim)
		}
	}
	return nil
}

const (
	keepClaim = "restore its storage file on every founder, once its disk was accepted too"
	dropClaim = "stop it, and accept the founders again with --give-up NAME"
)
