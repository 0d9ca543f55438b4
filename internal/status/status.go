// Package status shows the state of a cluster: as JSON, as a table and as a page.
//
// It is read-only, and never holds a key, a value or a credential. Names come
// from operators and from other replicas, so they are always shown as text.
package status

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/compat"
)

// Format is the version of the JSON form. Adding a field does not change it.
const Format = 1

// Cluster is what one replica could learn about all of them.
type Cluster struct {
	Format int    `json:"format"`
	ID     string `json:"id"` // hexadecimal, as are the replicas' IDs
	// Store is the ID that outlasts restores. It is empty before cluster version 4.
	Store    string    `json:"store,omitempty"`
	Time     time.Time `json:"time"`
	Replicas []Replica `json:"replicas"`
	// Absent names the whole read replicas that have run in the last days, and are not attached now.
	Absent []string `json:"absent,omitempty"`
}

// Role is a replica's part in the cluster.
type Role string

// The roles.
const (
	Leader      Role = "leader"
	Follower    Role = "follower"
	Learner     Role = "learner"
	ReadReplica Role = "read replica"
	Joining     Role = "joining"
	Unreachable Role = "unreachable"
)

// Replica is one replica's account of itself. An unreachable one has only its ID and name.
type Replica struct {
	ID   string `json:"id"`
	Name string `json:"name"`
	Role Role   `json:"role"`
	Zone string `json:"zone,omitempty"`
	// Partial is set for a read replica that holds only some prefixes.
	Partial bool `json:"partial,omitempty"`
	// Spare is set for a read replica that would take a lost voter's place.
	Spare bool `json:"spare,omitempty"`
	// Unasked is set for a read replica that gave no account of itself. It has none of the fields below.
	Unasked bool `json:"unasked,omitempty"`
	// LeaderPriority is the setting of that name.
	LeaderPriority uint16 `json:"leaderPriority,omitempty"`
	Version        string `json:"version,omitempty"`
	Term           uint64 `json:"term"`
	Applied        uint64 `json:"applied"`
	Lag            uint64 `json:"lag"` // entries behind the furthest member
	Revision       int64  `json:"revision"`

	// ClusterVersion is the cluster's version as far as the replica knows, and
	// NewestClusterVersion the highest that its build has.
	ClusterVersion       compat.Version `json:"clusterVersion,omitempty"`
	NewestClusterVersion compat.Version `json:"newestClusterVersion,omitempty"`
	// Hold says what keeps ClusterVersion from rising, if an operator does.
	Hold Hold `json:"hold,omitempty"`

	// LeaseHoldSeconds is what is left of a hold on leases.
	LeaseHoldSeconds int64 `json:"leaseHoldSeconds,omitempty"`
	// SilentMachines had stopped renewing, if the leader began that hold.
	SilentMachines int64 `json:"silentMachines,omitempty"`
	// NoWrites says why a leader cannot take writes, if it cannot.
	NoWrites string `json:"noWrites,omitempty"`

	FileBytes  int64 `json:"fileBytes"`
	InUseBytes int64 `json:"inUseBytes"`
	QuotaBytes int64 `json:"quotaBytes"`

	// ArchiveLagSeconds is set by a replica with an archive that has caught up once.
	ArchiveLagSeconds *float64 `json:"archiveLagSeconds,omitempty"`

	Problems []string  `json:"problems,omitempty"`
	Transfer *Transfer `json:"transfer,omitempty"`
	Swaps    []Swap    `json:"swaps,omitempty"` // since the process started, oldest first
	Traffic  *Traffic  `json:"traffic,omitempty"`
	Syncs    *Syncs    `json:"syncs,omitempty"`
}

// A Hold is the way in which an operator keeps the cluster's version.
type Hold string

// The command holds it through the log. Only a member of release 5 can have the flag.
const (
	HeldByCommand Hold = "swapline upgrade hold"
	HeldByFlag    Hold = "--hold-cluster-version"
)

// Transfer is a swap that is still fetching its file.
type Transfer struct {
	Phase         string    `json:"phase"`
	Started       time.Time `json:"started"`
	ReceivedBytes int64     `json:"receivedBytes"`
	TotalBytes    int64     `json:"totalBytes"`
}

// Swap is a finished swap. The old file served reads until Published.
type Swap struct {
	Index     uint64    `json:"index"`
	Bytes     int64     `json:"bytes"`
	Started   time.Time `json:"started"`
	Staged    time.Time `json:"staged"`
	Published time.Time `json:"published"`
}

// Add includes more replicas, keeping one account of each, and works out every lag.
func (c *Cluster) Add(replicas ...Replica) {
	for _, r := range replicas {
		i := slices.IndexFunc(c.Replicas, func(known Replica) bool { return known.ID == r.ID })
		if i < 0 {
			c.Replicas = append(c.Replicas, r)
		} else if c.Replicas[i].Role == Unreachable {
			c.Replicas[i] = r
		}
	}
	slices.SortFunc(c.Replicas, func(a, b Replica) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID)) })

	var furthest uint64
	for _, r := range c.Replicas {
		if r.Role != ReadReplica { // those are asked later
			furthest = max(furthest, r.Applied)
		}
	}
	for i, r := range c.Replicas {
		if r.answered() {
			c.Replicas[i].Lag = furthest - min(r.Applied, furthest)
		}
	}
}

func (r Replica) answered() bool { return r.Role != Unreachable && !r.Unasked }

// Writable returns why the cluster cannot take writes, if it cannot.
func (c Cluster) Writable() error {
	leader := Replica{NoWrites: "no leader answers"}
	for _, r := range c.Replicas {
		if r.Role == Leader && r.Term >= leader.Term {
			leader = r
		}
	}
	if leader.NoWrites != "" {
		return fmt.Errorf("the cluster cannot take writes: %s", printable(leader.NoWrites))
	}
	return nil
}
