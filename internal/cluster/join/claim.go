package join

// A read replica founds nothing, but its disk can have writes that every voter which is left lacks.
// Founders ask those that their data lists. One that has not reached its cluster since it started also calls them by itself.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/rollcall"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/state"
)

// Claim is the word of a replica that is no founder: its disk has this History of its Cluster, and its file this Revision.
type Claim struct {
	Last     struct{ Index, Term uint64 }
	Revision int64
	Replica  string
	URL      string `json:",omitempty"`
	// Name is a read replica's. Release 6 gives none.
	Name string `json:",omitempty"`
	// Disk is the ID under which a read replica is listed, and Formerly has those that an older file may list.
	Disk     uint64        `json:",omitempty"`
	Formerly []uint64      `json:",omitempty"`
	Store    state.StoreID `json:",omitempty"`
	Cluster  uint64        `json:",omitempty"`
	History  epoch.History `json:",omitzero"`
	// Milestone is that of its file, if that can be read.
	Milestone state.Milestone `json:",omitzero"`
	Lineage   state.Lineage   `json:",omitzero"`
	// Unapplied counts the entries that only its log has.
	Unapplied uint64 `json:",omitempty"`
	// Incomplete is set if its disk is damaged, and may have had more than History.
	Incomplete bool `json:",omitempty"`
	// Member is its name, if it is an accepted member and no read replica.
	Member string `json:",omitempty"`
	// Owner is the replica that last wrote its disk, if the disk says.
	Owner state.Member `json:",omitzero"`
	// Listing is there only in the answer to a request for it.
	Listing listing `json:",omitzero"`
	// GivenUp is set by a founder that has heard the claim, if its operator has given that replica up.
	GivenUp bool `json:",omitempty"`

	// kinship is what the file of the founder that heard the claim shows.
	kinship rollcall.Kinship
}

// A listing has the replicas that a storage file knows of.
type listing struct {
	Members      []state.Member
	ReadReplicas []state.ReadReplica
}

// withListing is the request for a claim with its Listing.
const withListing = "listing"

func (c Claim) history() epoch.History {
	if c.History.Last != 0 {
		return c.History
	}
	return epoch.Entry(c.Last.Index, c.Last.Term, 0)
}

func (c Claim) compare(other Claim) int {
	return cmp.Or(cmp.Compare(c.Last.Term, other.Last.Term), cmp.Compare(c.Last.Index, other.Last.Index), cmp.Compare(c.Replica, other.Replica))
}

// rankAgainst says whether a disk can stand for the claim's. A claim that names no cluster is of that disk's.
func (c Claim) rankAgainst(best rollcall.Disk, kinship rollcall.Kinship) rollcall.Rank {
	claimed := rollcall.Disk{Cluster: cmp.Or(c.Cluster, best.Cluster), History: c.history()}
	rank := rollcall.RankOf(best, claimed, kinship)
	if rank == rollcall.Unproven && c.GivenUp {
		return rollcall.Covered
	}
	return rank
}

// covers reports whether the claim's disk seems to have all of another's. No file has compared the two.
func (c Claim) covers(other Claim) bool {
	own := rollcall.Disk{Cluster: c.Cluster, History: c.history()}
	rank := other.rankAgainst(own, rollcall.Unrefuted)
	return rank == rollcall.Covered || rank == rollcall.Unproven
}

func (c Claim) otherThan(cluster uint64) bool { return c.Cluster != 0 && c.Cluster != cluster }

// precedes reports whether the cluster with this history was founded from the data of the claim's.
// Nothing says which of the two clients have used since.
func (c Claim) precedes(cluster uint64, history epoch.History) bool {
	if !c.otherThan(cluster) {
		return false
	}
	inherited, theirOwn := history.Epochs[:foundingOf(history, cluster)], c.History.Epochs[foundingOf(c.History, c.Cluster):]
	return slices.ContainsFunc(inherited, func(e epoch.Epoch) bool { return e.ID != 0 && slices.ContainsFunc(theirOwn, e.Is) })
}

// inheritedBy reports whether that cluster was founded from all of the claim's entries.
func (c Claim) inheritedBy(cluster uint64, history epoch.History) bool {
	last := c.History.Last
	return c.precedes(cluster, history) && last < history.Epochs[foundingOf(history, cluster)].First && history.At(last).Is(c.History.Newest())
}

// foundingOf returns the place of a cluster's first epoch in its history.
func foundingOf(h epoch.History, cluster uint64) int {
	return max(slices.IndexFunc(h.Epochs, func(e epoch.Epoch) bool { return e.ID == cluster }), 0)
}

func (c Claim) who() string {
	if c.Member != "" {
		return "the member " + c.Replica
	}
	return "the read replica " + c.Replica
}

func (c Claim) reach() string {
	if c.Unapplied > 0 {
		return fmt.Sprintf("revision %d with %d more entries in its log", c.Revision, c.Unapplied)
	}
	return fmt.Sprintf("revision %d", c.Revision)
}

func (c Claim) howToKeep() string {
	if c.Member != "" {
		return "give it and every initial voter one --initial-cluster that lists them all"
	}
	return "restore its storage file on every voter, once its disk was accepted too"
}

// claims keeps those that a founder has heard.
type claims struct {
	asked time.Time // by the one goroutine that collects
	// called is set once a replica has made its claim unasked.
	called atomic.Bool

	mu    sync.Mutex
	heard map[string]Claim
	// later is the listing of the most advanced read replica that is ahead, which is at laterURL.
	later    listing
	laterURL string
}

func (c *claims) all() (heard map[string]Claim, later listing) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.heard), c.later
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

// learn asks the read replica that is furthest ahead whom it lists: replicas may have come since this disk stopped.
func (c *claims) learn(ctx context.Context, through surveyor, now situation) {
	var url string
	for at, claim := range now.claims {
		if claim.Member == "" && claim.Cluster == now.file.cluster && (url == "" || claim.compare(now.claims[url]) > 0) {
			url = at
		}
	}
	if url == "" || url == c.laterURL || !now.nodeStatus().TakesClaims || now.claims[url].Last.Index <= now.disk.Seed.Contents.Index {
		return
	}
	if claim, err := ask[Claim](ctx, through, url, peer.CallClaim, []byte(withListing)); err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.later, c.laterURL = claim.Listing, url
	}
}

// claimsOnFile returns the claims that bear on the file, those that it is least likely to meet last.
func (s situation) claimsOnFile() []Claim {
	var own, others []Claim
	for _, c := range slices.SortedFunc(maps.Values(s.claims), Claim.compare) {
		stranger := c.Store != 0 && s.file.store != 0 && c.Store != s.file.store && c.Store != s.storeID()
		switch {
		case c.Last.Index == 0, s.founders()[c.Member] != nil: // a founder speaks for itself
		case !c.otherThan(s.file.cluster):
			c.GivenUp = s.givesUp(c)
			own = append(own, c)
		case stranger, c.inheritedBy(s.file.cluster, s.disk.Accepted):
		case c.precedes(s.file.cluster, s.disk.Accepted) && s.givesUp(c): // it may have to go on serving its own cluster
		default:
			others = append(others, c)
		}
	}
	return append(own, others...)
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
