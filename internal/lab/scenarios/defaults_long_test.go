//go:build faults

package scenarios

// Other scenarios run on loopback and with a small tree. These reach what a real fleet has in their place.

import (
	"fmt"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/trouble"
)

func TestCompressedEntriesOutlastACutAndTheLeadersDeath(t *testing.T) {
	const writes, repeats = 20, 4 << 10
	s := startWith(t, 3, trouble.PackOnLoopback)
	saved := map[string]string{}
	write := func(n *node) (bytes int) {
		for range writes {
			key := fmt.Sprintf("text/%04d", len(saved))
			saved[key] = strings.Repeat(key, repeats)
			s.put(n, key, saved[key])
			bytes += len(saved[key])
		}
		return bytes
	}
	leader, followers := s.roles()
	const sent = "etcd_network_peer_sent_bytes_total"
	before := s.metric(leader, sent)
	if plain, got := write(leader), s.metric(leader, sent)-before; got > float64(plain)/2 {
		t.Fatalf("%d bytes of text were sent to two followers as %v", plain, got)
	}

	s.Partition(cluster.BlackHole, followers[0])
	write(leader)
	leader.Kill()
	s.Heal()
	write(followers[0])
	s.run(leader)
	write(followers[1])
	s.converged(s.Nodes()...)
	for key, value := range saved {
		s.expect(key, value, s.Nodes()...)
	}
}

func TestReadReplicasOutliveAVoterThatFeedsItsDefaultFanOut(t *testing.T) {
	t.Parallel()
	const cores, fanOut = 3, 6 // where a small tree has four
	s := &stage{t: t, Cluster: clustertest.Start(t, cluster.Options{
		Size: 3, Proxy: true, Dir: t.ArtifactDir(), Flags: shortLog, Env: []string{fmt.Sprint("GOMAXPROCS=", cores)},
	})}
	s.lead(s.Node(0))
	feeder, others := s.Node(1), []*node{s.Node(0), s.Node(2)}
	var readers []*node
	for range fanOut {
		reader, err := s.AddReadReplica(feeder)
		s.must(err)
		s.SetLinks([]*node{reader}, others, cluster.Link{Cut: cluster.Reset})
		s.must(reader.WaitHealthy(s.within(patience)))
		readers = append(readers, reader)
	}
	s.awaitMetric(feeder, "swapline_downstream_replicas", fanOut)
	s.Heal()
	s.underLoad(torture.Load{Rate: 200}, func() {
		s.caughtUp(readers[0])
		feeder.Kill()
		for _, reader := range readers {
			s.caughtUp(reader)
		}
		s.run(feeder)
		s.caughtUp(feeder)
	})
}
