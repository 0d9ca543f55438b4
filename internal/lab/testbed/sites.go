package testbed

import (
	"fmt"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/network"
)

// sites is how many places the replicas take turns in, if Options.RoundTrip or Settings.PreferZone is set.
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

func (t *Testbed) delaysInProxies() bool { return t.options.RoundTrip > 0 && t.options.Link == 0 }

// openNetwork makes a host for each voter and each read replica.
func (t *Testbed) openNetwork() (err error) {
	layout := network.Layout{
		BitsPerSecond: int64(t.options.Link * 1e9), RoundTrip: t.options.RoundTrip,
		Relay: t.settings.Relay, CPUs: t.options.ServerCPUs.List,
	}
	for index := range t.options.Replicas + t.options.ReadReplicas {
		layout.Zones = append(layout.Zones, t.zone(index))
	}
	t.Network, err = network.Open(layout)
	return err
}

// zone has the voters take turns. Read replicas stay out of the first zone, which is the one that goes dark.
func (t *Testbed) zone(index int) int {
	if index >= t.options.Replicas {
		return sites - 1 - index%(sites-1)
	}
	return index % sites
}

// zoneEnv tells a replica its zone, if the run has any. These are not flags, which other servers would refuse.
func (t *Testbed) zoneEnv(index int) []string {
	if !t.settings.PreferZone && t.options.Link == 0 {
		return nil
	}
	env := []string{fmt.Sprint("SWAPLINE_ZONE=zone-", t.zone(index))}
	if t.settings.PreferZone && t.zone(index) == 0 {
		env = append(env, "SWAPLINE_LEADER_PRIORITY=1")
	}
	return env
}

// FirstZone lists the voters of the zone that leads under Settings.PreferZone.
func (t *Testbed) FirstZone() (voters []*Replica) {
	for i := 0; i < t.options.Replicas; i += sites {
		voters = append(voters, t.Replicas[i])
	}
	return voters
}
