// Package status shows the state of a cluster: as JSON, as a table and as a page.
//
// It is read-only, and never holds a key, a value or a credential. Names come
// from operators and from other replicas, so they are always shown as text.
package status

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/compat"
)

// Format is the version of the JSON form. Adding a field does not change it.
const Format = 1

// Cluster is what one replica could learn about all of them.
type Cluster struct {
	Format   int       `json:"format"`
	ID       string    `json:"id"` // hexadecimal, as are the replicas' IDs
	Time     time.Time `json:"time"`
	Replicas []Replica `json:"replicas"`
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
	ID       string `json:"id"`
	Name     string `json:"name"`
	Role     Role   `json:"role"`
	Version  string `json:"version,omitempty"`
	Term     uint64 `json:"term"`
	Applied  uint64 `json:"applied"`
	Lag      uint64 `json:"lag"` // entries behind the furthest member
	Revision int64  `json:"revision"`

	// ClusterVersion is the cluster's version as far as the replica knows, and
	// NewestClusterVersion the highest that its build has.
	ClusterVersion       compat.Version `json:"clusterVersion,omitempty"`
	NewestClusterVersion compat.Version `json:"newestClusterVersion,omitempty"`

	FileBytes  int64 `json:"fileBytes"`
	InUseBytes int64 `json:"inUseBytes"`
	QuotaBytes int64 `json:"quotaBytes"`

	Feeds     []Fed      `json:"feeds,omitempty"`
	Problems  []string   `json:"problems,omitempty"`
	LeaseHold *LeaseHold `json:"leaseHold,omitempty"` // a read replica does not time it
	Transfer  *Transfer  `json:"transfer,omitempty"`
	Swaps     []Swap     `json:"swaps,omitempty"` // since the process started, oldest first
	Traffic   *Traffic   `json:"traffic,omitempty"`
}

// LeaseHold is a hold that keeps leases from expiring.
type LeaseHold struct {
	SecondsLeft float64 `json:"secondsLeft"`
	// SilentMachines had stopped renewing, if the cluster began the hold by itself.
	SilentMachines int64 `json:"silentMachines,omitempty"`
}

// ShowHold adds a hold to the account. The leader, whose timing counts, also lists it as a problem.
func (r *Replica) ShowHold(h LeaseHold) {
	if r.LeaseHold = &h; r.Role != Leader {
		return
	}
	why := "as an operator asked"
	if h.SilentMachines > 0 {
		why = fmt.Sprintf("since %d machines stopped renewing together", h.SilentMachines)
	}
	r.Problems = append(r.Problems, fmt.Sprintf("holds all leases for %v more, %s", time.Duration(math.Ceil(h.SecondsLeft))*time.Second, why))
}

// Fed is a read replica, as the replica that feeds it knows it.
type Fed struct {
	ID  string `json:"id"`
	URL string `json:"url"` // for peers
}

// Unlisted returns the read replicas that the listed replicas feed, and that are not listed themselves.
func (c Cluster) Unlisted() (unlisted []Fed) {
	known := map[string]bool{}
	for _, r := range c.Replicas {
		known[r.ID] = true
	}
	for _, r := range c.Replicas {
		for _, fed := range r.Feeds {
			if !known[fed.ID] {
				known[fed.ID], unlisted = true, append(unlisted, fed)
			}
		}
	}
	return unlisted
}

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

	// Read replicas are asked after the members, so under load they would seem to be ahead.
	var ofMembers, ofAll uint64
	for _, r := range c.Replicas {
		if ofAll = max(ofAll, r.Applied); r.Role != ReadReplica {
			ofMembers = max(ofMembers, r.Applied)
		}
	}
	furthest := cmp.Or(ofMembers, ofAll)
	for i, r := range c.Replicas {
		if r.Role != Unreachable {
			c.Replicas[i].Lag = furthest - min(r.Applied, furthest)
		}
	}
}
