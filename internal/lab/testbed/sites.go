package testbed

import "github.com/swapline/swapline/internal/lab/cluster"

// sites is how many places the replicas take turns in, if Options.RoundTrip is set.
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
