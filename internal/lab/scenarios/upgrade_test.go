//go:build faults || external

package scenarios

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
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

// callAt runs a subcommand against a node, and returns what it printed.
func (s *stage) callAt(n *node, args ...string) (string, error) {
	output, err := exec.CommandContext(s.within(patience), clustertest.Binary(s.t), append(args, "--endpoints", n.ClientURL)...).CombinedOutput()
	return string(output), err
}

// expectOperation repeats a subcommand until it prints want, and requires that run to have succeeded or failed.
func (s *stage) expectOperation(n *node, succeeds bool, want string, args ...string) {
	s.t.Helper()
	s.eventually(strings.Join(args, " "), func() error {
		output, err := s.callAt(n, args...)
		if printed := strings.Contains(output, want); !succeeds && err == nil || succeeds && printed && err != nil {
			s.t.Fatalf("%q ended with %v: %s", args, err, output)
		} else if !printed {
			return fmt.Errorf("it printed %s", output)
		}
		return nil
	})
}

// Promises: upgrade-2.
func TestHoldNeedsRootAndOutlastsASwapAndItsLeader(t *testing.T) {
	s := layOut(t, cluster.Options{Size: 3, TLS: true})
	s.must(s.StartAll())
	s.whole(s.Nodes()...)
	leader, followers := s.roles()
	_, err := pb.NewAuthClient(leader.Conn()).UserAdd(s.within(patience), &pb.AuthUserAddRequest{Name: "guest", Password: "guest"})
	s.must(err)
	s.enableRootLogin(leader)
	trust, root := "--cacert="+s.CAFile(), "--user=root:"+rootPassword
	expectNoHold := func(n *node) {
		if output, err := s.callAt(n, "status", trust); err != nil || strings.Contains(output, "held") {
			t.Fatalf("status ended with %v: %s", err, output)
		}
	}
	refuse := func(verb string) {
		s.expectOperation(followers[0], false, "user name is empty", "upgrade", verb, trust)
		s.expectOperation(followers[0], false, "permission denied", "upgrade", verb, trust, "--user=guest", "--password=guest")
	}
	refuse("hold")
	expectNoHold(leader)
	s.expectOperation(followers[0], true, fmt.Sprint("stays at version ", compat.Newest), "upgrade", "hold", trust, root)
	refuse("finish")

	swapped := followers[1]
	s.must(swapped.Wipe())
	s.run(swapped)
	s.must(swapped.WaitHealthy(s.within(patience)))
	leader.Kill()
	followers[0].Kill()
	s.expectOperation(swapped, true, fmt.Sprint("held at ", compat.Newest), "status", trust)
	s.run(leader, followers[0])
	for _, n := range s.Nodes() {
		s.expectOperation(n, true, "The upgrade is finished", "upgrade", "finish", trust, root)
	}
	expectNoHold(swapped)
}
