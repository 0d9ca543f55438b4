//go:build faults

package scenarios

import (
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

func TestShortLeaseOutlivesTheCuttingOffOfOneOfItsEndpoints(t *testing.T) {
	const ttl, holders = 3, 8
	s := start(t, 1)
	reader := s.addReadReplicas(1)[0]
	lost := make(chan clientv3.LeaseID, holders)
	for range holders {
		client := clustertest.Client(t, clientv3.Config{Endpoints: []string{reader.ClientURL, s.Node(0).ClientURL}})
		(&holder{Client: client, stage: s, lost: lost}).hold(1, ttl)
	}
	s.Partition(cluster.BlackHole, reader)
	var fault error
	select {
	case id := <-lost:
		fault = fmt.Errorf("the holder of lease %d gave it up, though its other endpoint was well", id)
	case <-time.After(2 * ttl * time.Second):
	}
	knownbug.FailsAtTimes(t, fault)
}
