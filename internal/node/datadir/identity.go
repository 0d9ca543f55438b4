package datadir

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/raftlog"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// Identity says which member of which cluster a disk is.
type Identity struct {
	// Member is drawn at random when the disk is created. Cluster is zero
	// until the disk has founded or joined one.
	Member, Cluster uint64
	// Holder is the name and address under which a disk with no cluster drew Member.
	Holder string `json:",omitempty"`
	// Since is a log index at which the membership listed Member.
	Since uint64
	// Members is the last membership seen: whom to call when the storage file
	// is blank or cannot be trusted. On a disk with no cluster, it has met them.
	Members []state.Member `json:",omitempty"`
	// Founding is kept by founders, for fellow founders that ask late.
	Founding *Founding `json:",omitempty"`
	// Seed marks a storage file that waits to start a new cluster.
	Seed *Seed `json:",omitempty"`
	// Order is drawn by `swapline init`, and stays once the disk has founded its store.
	Order uint64 `json:",omitempty"`
	// Outline is what the third release wrote in place of Accepted.
	Outline *raftlog.Outline `json:",omitempty"`
	// Genesis is set until the founding has been written to the storage file.
	Genesis bool `json:",omitempty"`
	// Contested is set if the cluster was founded empty, and a replica of an earlier one has called.
	Contested bool `json:",omitempty"`
	// Met is what a read replica has last learned from its voters.
	Met Meeting `json:",omitzero"`
	// ReadReplica marks a disk that is outside raft.
	ReadReplica bool `json:",omitempty"`
	// Reassigned is set while a replacement has given the disk another role than its settings say.
	Reassigned bool `json:",omitempty"`
	// Listing is the ID under which the store lists a read replica. It passes to the next disk of the same directory.
	Listing uint64 `json:",omitempty"`
	// FormerListings are the last few that it had before, the oldest first.
	FormerListings []uint64 `json:",omitempty"`
	// WasMember is set until a member that has become one has dropped what it does not know to be committed.
	WasMember bool `json:",omitempty"`
	// AcceptedAt is the index at which an operator has last accepted a read replica's disk.
	AcceptedAt uint64 `json:",omitempty"`
	// Regions is the newest record that the disk has met, or that of the cluster which it is being promoted to found.
	Regions state.Regions `json:",omitzero"`
	// Pledge has the peer URLs of that cluster's founders by name, until the disk is a seed.
	Pledge map[string][]string `json:",omitempty"`
	// Converted is kept from an acceptance until the founding.
	Converted Conversions `json:",omitzero"`
	// Keep marks a disk that only an operator may delete, once it is set aside.
	Keep bool `json:",omitempty"`
	// Witness is Keep for the disk of a voter that was replaced in its absence.
	// The cluster has gone on with the same history.
	Witness bool `json:",omitempty"`
	// Admitted is what the leader that let this disk in had committed. It is kept until the disk has a file.
	Admitted epoch.History `json:",omitzero"`
	// GivenUp is set on a kept disk whose history an operator has given up.
	GivenUp bool `json:",omitempty"`
	// Rivals are what release 5 kept in place of marks: the peer URLs of the other side.
	Rivals []string `json:",omitempty"`
	// Marks are the open ones: see package fork.
	Marks []Mark `json:",omitempty"`
	// Loss is the last loss of writes that an operator has accepted on release 5.
	Loss Loss `json:",omitzero"`
	// Received is set from a swap until an audit has confirmed the file.
	Received Received `json:",omitzero"`
	// Dispute is set from an audit that found a difference and no verdict, until that is settled.
	Dispute *Dispute `json:",omitempty"`
	// Cleared is the index of the last dispute that the state is known to have come through.
	Cleared uint64 `json:",omitempty"`
	// Landmarks are where the terms from before the fourth version ended and began.
	Landmarks []epoch.TermBoundary `json:",omitempty"`
	// Provenance is a copy of what the storage file says.
	Provenance Provenance `json:",omitzero"`
	// Accepted is the history that an accepted disk had, as its file has since got entries that may never have been committed.
	Accepted epoch.History `json:",omitzero"`
	// Incomplete is set if an accepted disk may have had more than that, as its log was damaged or missing.
	Incomplete bool `json:",omitempty"`
	// Version is the highest that the cluster is known to have reached.
	Version compat.Version `json:",omitempty"`
	// Outdated is set if the first release wrote the file, and so would open the disk.
	Outdated bool `json:"-"`
}

// keptListings is how many starts a read replica may be ahead of a voter's disk, and still be known to it.
const keptListings = 16

// DrawListing gives a read replica's disk an ID that no copy of it has.
func (id *Identity) DrawListing() {
	former := append(slices.Clone(id.FormerListings), id.Listing)
	id.Listing, id.FormerListings = state.NextDiskID(id.Listing, NewID()), former[max(len(former)-keptListings, 0):]
}

// Promoting reports whether the disk is to found a cluster for a region that is promoted by force.
func (id Identity) Promoting() bool {
	return id.Pledge != nil || id.Seed != nil && id.Regions.Serial != 0
}

// OtherThan reports whether the disk, and so its log, is known to be of another cluster than this.
func (id Identity) OtherThan(cluster uint64) bool { return id.Cluster != 0 && id.Cluster != cluster }

// Conversions says whose disks are known to have turned from read replicas' into founders', which no storage file shows.
type Conversions struct {
	// Own is set if this directory's has.
	Own bool `json:",omitempty"`
	// Fellows has the peer URLs of those that it has met as founders in a forced promotion.
	Fellows []string `json:",omitempty"`
}

// Meeting says that the cluster was alive At some time, and which Token its voters have.
type Meeting struct {
	At    time.Time
	Token string `json:",omitempty"`
}

// Loss is release 5's record of an operator's choice.
type Loss struct {
	// Accepted is where the last epoch began that the chosen history shares with the lost one.
	Accepted uint64
	// Past, unless it is zero, is a revision above all of the lost history, and the time of the choice in microseconds.
	Past int64
}

// Received says that the file at Index was a copy of what the member Origin had applied.
type Received struct{ Origin, Index uint64 }

// Dispute says that from Index on, the state has been seen to differ from that of the voters With.
type Dispute struct {
	Index uint64
	With  []uint64
}

// NewID draws a member or cluster ID. It is never zero, nor one of the two
// highest numbers, which raft keeps for itself.
func NewID() uint64 { return 1 + rand.Uint64N(1<<64-3) }

// oldestReader is the oldest build that can read the storage file. An older one
// would take it for damaged, and set the disk aside.
const oldestReader = compat.Second

// envelope is the file's outer form. A build refuses the disk if it does not know the Version.
type envelope struct {
	Version compat.Version
	// Checksum is that of Identity. Releases before the sixth write no VersionChecksum.
	Checksum        uint32
	VersionChecksum uint32 `json:",omitempty"`
	Identity        json.RawMessage
}

func checksumOf(version compat.Version) uint32 {
	return crc32.ChecksumIEEE(fmt.Appendf(nil, "%d", version))
}

func (e envelope) intact() bool {
	versionIntact := e.Version != 0 && (e.VersionChecksum == 0 || e.VersionChecksum == checksumOf(e.Version))
	return versionIntact && e.Checksum == crc32.ChecksumIEEE(e.Identity)
}

const identityName = "identity.json"

func (d Disk) identityPath() string { return filepath.Join(string(d), identityName) }

// Identity reads the disk's identity. It returns fs.ErrNotExist if there is none.
func (d Disk) Identity() (Identity, error) {
	data, err := vfs.ReadFile(d.identityPath())
	if err != nil {
		return Identity{}, err
	}
	var file envelope
	if json.Unmarshal(data, &file) != nil || !file.intact() {
		return Identity{}, fmt.Errorf("%s: %w", d.identityPath(), vfs.ErrDamaged)
	}
	if file.Version > compat.Newest {
		return Identity{}, fmt.Errorf("%s is from a cluster at version %d, and this build knows up to %d: %w", d.identityPath(), file.Version, compat.Newest, vfs.ErrVersion)
	}
	id := Identity{Outdated: file.Version < oldestReader}
	if err = json.Unmarshal(file.Identity, &id); id.Outline != nil {
		id.Accepted = outlined(*id.Outline)
	}
	return id, err
}

// SaveIdentity replaces the disk's identity, atomically and durably.
func (d Disk) SaveIdentity(id Identity) error {
	body, err := json.Marshal(id)
	if err != nil {
		return err
	}
	version := max(id.Version, oldestReader)
	data, err := json.Marshal(envelope{
		Version: version, Checksum: crc32.ChecksumIEEE(body), VersionChecksum: checksumOf(version), Identity: body,
	})
	if err != nil {
		return err
	}
	return vfs.WriteFile("identity.write", d.identityPath(), append(data, '\n'))
}
