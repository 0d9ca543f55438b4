package scenarios

import (
	"testing"

	"github.com/swapline/swapline/internal/compat"
)

const clusterVersion = "swapline_cluster_version"

func (s *stage) expectVersion(want compat.Version, nodes ...*node) {
	s.t.Helper()
	for _, n := range nodes {
		if got := s.metric(n, clusterVersion); got != float64(want) {
			s.t.Fatalf("%s has cluster version %v, want %d", n.Name, got, want)
		}
	}
}

// A replica that starts blank knows no version, and must not be taken for an old build.
func TestNewClusterHasTheNewestVersionAndTakesBlankReplicas(t *testing.T) {
	s := start(t, 3)
	s.expectVersion(compat.Newest, s.Nodes()...)
	s.put(s.Node(0), "saved", "1")

	s.must(s.Node(1).Wipe())
	s.run(s.Node(1))
	s.whole(s.Node(1))
	reader, err := s.AddReadReplica()
	s.must(err)
	s.awaitLog(reader, "caught up and serving")
	s.expectVersion(compat.Newest, s.Nodes()...)
	s.converged(s.Nodes()...)
}
