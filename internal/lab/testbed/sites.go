package testbed

import (
	"fmt"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// sites is how many places the replicas take turns in, if Options.RoundTrip or Settings.Zones is set.
const sites = 3

// Reconnect makes the links of some nodes whole, with the delay that their sites
// call for. A rate other than zero caps what each peer sends them in a second.
func (t *Testbed) Reconnect(rate Bytes, nodes ...*cluster.Node) {
	for _, node := range nodes {
		for _, peer := range t.Cluster.Others(node) {
			var link cluster.Link
			if node.Index%sites != peer.Index%sites {
				link.Delay = t.options.RoundTrip / 2
			}
			t.Cluster.SetLink(node, peer, link)
			link.BytesPerSecond = int(rate)
			t.Cluster.SetLink(peer, node, link)
		}
	}
}

// zoneEnv puts the voters in their sites' zones, and has the first zone lead. Read replicas go in the others.
// These are not flags, which other servers would refuse.
func (t *Testbed) zoneEnv(index int) []string {
	zone := index % sites
	if index >= t.options.Replicas {
		zone = sites - 1 - index%(sites-1)
	}
	env := []string{fmt.Sprint("SWAPLINE_ZONE=zone-", zone)}
	if zone == 0 {
		env = append(env, "SWAPLINE_LEADER_PRIORITY=1")
	}
	return env
}

// FirstZone lists the voters of the zone that leads under Settings.Zones.
func (t *Testbed) FirstZone() (voters []*Replica) {
	for i := 0; i < t.options.Replicas; i += sites {
		voters = append(voters, t.Replicas[i])
	}
	return voters
}
