package follow_test

import (
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
)

func TestAReadReplicaThatReachesNoVoterFindsAnotherUpstream(t *testing.T) {
	tr, replicas := grow(t, cluster.Options{Size: 1, Proxy: true}, 2)
	seed := replicas[0]
	leaf, err := tr.AddReadReplica(seed)
	tr.must(err)
	tr.SetLinks([]*cluster.Node{leaf}, tr.Voters(), cluster.Link{Cut: cluster.BlackHole})
	tr.expectLatest(leaf)
	tr.must(seed.WaitMetric(tr.ctx, "swapline_downstream_replicas", 1))

	seed.Kill()
	tr.write(tr.Node(0))
	tr.expectLatest(leaf)
	if depth := tr.metric(leaf, "swapline_tree_depth"); depth != 2 {
		t.Errorf("it is %v hops from the voter, want 2", depth)
	}
}
