package datadir

import (
	"strings"

	"github.com/swapline/swapline/internal/state"
)

// HolderAt returns the Holder of a disk that runs under this name and address.
// A read replica's disk notes it too, whenever it follows its cluster.
func HolderAt(name string, peerURLs []string) string { return name + "=" + strings.Join(peerURLs, ",") }

// Owner returns the replica that last wrote the disk, as far as its identity says. A read replica has only its peer URLs.
func (id Identity) Owner() (owner state.Member) {
	switch {
	case id.Seed != nil:
		return id.Seed.Owner
	case id.ReadReplica && id.Holder != "":
		owner.PeerURLs = strings.Split(id.Holder[strings.LastIndex(id.Holder, "=")+1:], ",")
	case !id.ReadReplica && id.Cluster != 0:
		owner.ID = id.Member // it may have been removed
		for _, m := range id.Members {
			if m.ID == id.Member {
				owner.Name, owner.PeerURLs = m.Name, m.PeerURLs
			}
		}
	}
	return owner
}
