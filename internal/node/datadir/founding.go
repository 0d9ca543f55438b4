package datadir

import (
	"cmp"
	"time"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/state"
)

// Founding records who started a cluster, and from which contents.
type Founding struct {
	Members  []state.Member
	Contents Contents
	// Revision, unless it is zero, is where the cluster starts, with no history.
	Revision int64 `json:",omitempty"`
	// Version is the newest that every founder's build has.
	Version compat.Version `json:",omitempty"`
	// At is the time, by the founders' clocks.
	At time.Time `json:",omitzero"`
	// Store is zero before the fourth version. NewStore is set if it was drawn, as no founder had one.
	Store    state.StoreID `json:",omitempty"`
	NewStore bool          `json:",omitempty"`
	// Replaces has the clusters of the read replicas that the founders heard. Those of Contents are in the file.
	Replaces []epoch.Name `json:",omitempty"`
	// Regions is set if a region was promoted by force.
	Regions state.Regions `json:",omitzero"`
}

// Seed describes a restored backup, an accepted disk, or one that is to found an empty store.
type Seed struct {
	Contents Contents
	// Peers maps each founder's name to its peer URLs. When empty, the
	// replica's flags say.
	Peers map[string][]string `json:",omitempty"`
	// EtcdVoters is set if the file came from etcd, and Peers is empty.
	EtcdVoters EtcdVoters `json:",omitempty"`
	// Raise has the cluster start above any revision that clients have seen,
	// as the file may lack writes that were acknowledged.
	Raise bool `json:",omitempty"`
	// Bump is what the restore has already added to the file's revision.
	Bump int64 `json:",omitempty"`
	// Ahead is set if an operator has let Bump pass the clock.
	Ahead bool `json:",omitempty"`
	// Seen is the highest revision in the archive that was restored.
	Seen int64 `json:",omitempty"`
	// Accepted lets the most advanced of the founders' contents win. Restored
	// founders must all have the same.
	Accepted bool `json:",omitempty"`
	Absentees
	// Owner is the replica that last wrote an accepted disk. It passes to the blank disk that gives way in that one's place.
	Owner state.Member `json:",omitzero"`
	// Init is set by `swapline init`.
	Init bool `json:",omitempty"`
	// Store, unless it is zero, takes the place of the ID in the file.
	Store state.StoreID `json:",omitempty"`
}

// Absentees is an operator's word on the replicas that may have more than an accepted disk.
// By default its founding waits for each member and read replica that the disk lists.
type Absentees struct {
	// WaitFor has the peer URLs of more read replicas.
	WaitFor []string `json:",omitempty"`
	// GiveUp has the names or peer URLs of those not to wait for.
	GiveUp []string `json:",omitempty"`
	// GiveUpReadReplicas gives up all that are listed.
	GiveUpReadReplicas bool `json:",omitempty"`
}

// Founds returns the ID of the store that the disk is to found or has founded, if the identity says.
func (id Identity) Founds() state.StoreID {
	switch {
	case id.Seed != nil:
		return id.Seed.Store
	case id.Founding != nil:
		return id.Founding.Store
	}
	return 0
}

// Contents identifies what a storage file holds. It is zero for a blank file.
type Contents struct{ Term, Index, Hash uint64 }

// Compare orders contents as raft orders logs, the most advanced last.
func (c Contents) Compare(other Contents) int {
	return cmp.Or(cmp.Compare(c.Term, other.Term), cmp.Compare(c.Index, other.Index), cmp.Compare(c.Hash, other.Hash))
}
