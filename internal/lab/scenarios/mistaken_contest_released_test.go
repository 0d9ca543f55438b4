//go:build external

package scenarios

import (
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// The update has no time, so nothing says that the other store was there before it.
func TestWrongAddressFromBeforeAnUpgradeStopsNoOtherStore(t *testing.T) {
	m := startSecondRelease(t, 3, defaultToken)
	other := &stage{Cluster: clustertest.New(t, cluster.Options{Size: 1, Flags: []string{defaultToken}}), t: t}
	other.must(other.StartAll())
	bystander := other.Node(0)
	other.put(bystander, "saved", "yes")

	moved, through := m.Node(0), m.Node(1)
	update := &pb.MemberUpdateRequest{ID: m.whole(moved), PeerURLs: []string{bystander.PeerURL}}
	m.must(moved.Terminate(m.within(patience)))
	m.eventually("MemberUpdate", func() error {
		_, err := pb.NewClusterClient(through.Conn()).MemberUpdate(m.within(requestTimeout), update)
		return err
	})
	m.restartAs(m.current, through)

	var fault error
	if cluster.Poll(other.within(patience), func() error { return logged(bystander, "refusing clients") }) == nil {
		fault = errors.New("a store that was there before the update refuses clients")
	}
	knownbug.Fails(t, fault)
}
