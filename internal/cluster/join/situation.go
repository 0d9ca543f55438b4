package join

import (
	"cmp"
	"time"

	"github.com/swapline/swapline/internal/cluster/rollcall"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
)

// A situation is all that a start is decided by. Its methods read nothing else.
type situation struct {
	Settings
	// stated is the store ID in the settings, or zero.
	stated state.StoreID

	disk datadir.Identity
	file fileSummary
	// resumed is set if the disk already had its cluster when it was opened.
	resumed bool
	// hasDoubted is set if a disk was set aside, and former is its identity, as far as that can be read.
	hasDoubted bool
	former     datadir.Identity
	// formerVolume, if set, is the path of a note that the data directory used to be on another volume.
	formerVolume string

	calls
	answers []answer
	// ofSeeds is the cluster that has most of the addresses in a read replica's --follow, if one does.
	ofSeeds uint64

	now time.Time
	// newCluster and newStore are drawn at random, in case a founding needs them.
	newCluster uint64
	newStore   state.StoreID
}

// fileSummary describes the storage file as it was opened. It is zero for a blank one.
type fileSummary struct {
	cluster      uint64
	store        state.StoreID
	revision     int64
	members      []state.Member
	readReplicas []state.ReadReplica
	version      compat.Version
	versionHeld  bool
	milestone    state.Milestone
}

// calls is what other replicas have told a disk since it started.
type calls struct {
	// listening is set while it is too early to conclude that nobody will call.
	listening bool
	// inviters are the members in the last invitation. While that is recent, invited says what to make of it.
	inviters []state.Member
	invited  error
	// survivor names the last replica to have contested this one's cluster, or its founding of an empty one.
	survivor string
	// claims has what replicas that are no founders have said of their disks, by peer URL.
	claims map[string]Claim
	// clusters has those that read replicas have named as their own or as replaced, with their stores.
	clusters map[epoch.Name]state.StoreID
	// kin is what the file has shown of the accepted disks that answered the last survey, by ID.
	kin map[uint64]rollcall.Kinship
	// later is the listing of the most advanced of those, if it is ahead of this disk.
	later listing
	// convertedElsewhere has the Converted of all who answered the last survey.
	convertedElsewhere []string
}

// storeID returns the store that a disk with no cluster is meant for, or zero if nothing says.
func (s situation) storeID() state.StoreID { return cmp.Or(s.disk.Founds(), s.file.store, s.stated) }

// joinsOnly reports whether the settings forbid an empty disk to found a store.
func (s situation) joinsOnly() bool { return s.Existing || s.stated != 0 }

// initialized reports whether `swapline init` has prepared the disk.
func (s situation) initialized() bool { return s.disk.Seed != nil && s.disk.Seed.Init }

// recovering reports whether the disk was restored or accepted.
func (s situation) recovering() bool { return s.disk.Seed != nil && !s.disk.Seed.Init }

// untouched reports whether the directory has neither been in a cluster nor met one.
func (s situation) untouched() bool { return !s.hasDoubted && len(s.disk.Members)+len(s.inviters) == 0 }

// founders returns those with whom this disk would found a cluster.
func (s situation) founders() map[string][]string {
	if seed := s.disk.Seed; seed != nil && len(seed.Peers) > 0 {
		return seed.Peers
	}
	return s.Founders
}

// lacksFounders reports whether the disk is to found a cluster again, and may have fellow
// voters that nobody has listed. Each of them would found a cluster alone.
func (s situation) lacksFounders() bool {
	return s.recovering() && len(s.disk.Seed.Peers) == 0 && s.joinsOnly() && s.Unlisted
}

// toAsk returns the peer URLs whose answers the decision needs.
func (s situation) toAsk() []string {
	if s.disk.Cluster != 0 {
		return s.othersURLs(nil, s.minorityFellows())
	}
	if s.disk.Promoting() { // the other region may be silent, and would slow every survey
		return s.othersURLs(nil, s.disk.Regions.Primary.Replicas)
	}
	return s.othersURLs(s.founders(), s.former.Members, s.disk.Members, s.inviters, []state.Member{{PeerURLs: s.Seeds}})
}
