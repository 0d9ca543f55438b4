//go:build faults

package scenarios

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

// Both followers stop applying, so few entries short that each takes the other to be up to date.
func TestWatchersHearEveryWriteWhileBothFollowersCannotFlush(t *testing.T) {
	s := layOut(t, cluster.Options{Size: 3, Command: []string{clustertest.Binary(t, "-tags=crashpoints"), "serve"}})
	leader, followers := s.Node(0), s.Others(s.Node(0))
	var disks []*fault.Disk
	for _, n := range followers {
		disk, err := fault.NewDisk(t.TempDir(), n.DataDir)
		s.must(err)
		s.must(n.StartWith(nil, []string{disk.Env()}))
		disks = append(disks, disk)
	}
	s.must(s.StartAll())
	s.lead(leader)
	s.whole(followers...)
	var streams []pb.Watch_WatchClient
	for _, n := range followers {
		streams = append(streams, s.watch(n, &pb.WatchCreateRequest{Key: []byte("last")}))
	}

	for _, disk := range disks {
		s.must(disk.Set(fault.Plan{Rules: []fault.Rule{{Step: "flush.commit", Action: fault.Stall}}}))
	}
	s.fill(leader, "ballast/", 128, 1<<20) // more than a replica keeps in memory
	last := s.put(leader, "last", "")

	for i, n := range followers {
		if got, _ := s.revisionsUpTo(streams[i], last); !slices.Equal(got, []int64{last}) {
			t.Errorf("the watcher on %s got %v, want %d", n.Name, got, last)
		}
		if s.status(n).Header.Revision >= last {
			t.Errorf("%s applied the write itself, so it borrowed no event", n.Name)
		}
	}
}
