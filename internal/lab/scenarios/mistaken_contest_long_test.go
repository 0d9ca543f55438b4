//go:build faults

package scenarios

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// Two stores use the same names. One lists a stopped member at its namesake's address by mistake.
func TestWrongAddressInAnotherStoreStopsNoCluster(t *testing.T) {
	s := start(t, 1, defaultToken)
	bystander := s.Node(0)
	s.put(bystander, "saved", "yes")

	other := &stage{Cluster: clustertest.New(t, cluster.Options{Size: 3, Flags: []string{defaultToken}}), t: t}
	other.must(other.StartAll())
	other.whole(other.Nodes()...)
	moved, through := other.Node(0), other.Node(1)
	update := &pb.MemberUpdateRequest{ID: other.whole(moved), PeerURLs: []string{bystander.PeerURL}}
	other.must(moved.Terminate(other.within(patience)))
	other.eventually("MemberUpdate", func() error {
		_, err := other.members(through).MemberUpdate(other.within(requestTimeout), update)
		return err
	})
	s.awaitLog(bystander, "the peer belongs to another cluster")

	var fault error
	for until := time.Now().Add(10 * time.Second); fault == nil && time.Now().Before(until); time.Sleep(50 * time.Millisecond) {
		_, fault = s.tryGet(bystander, "saved", false)
	}
	knownbug.Fails(t, fault)
}
