//go:build external

package scenarios

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
)

func TestEventsAreBorrowedBetweenBuilds(t *testing.T) {
	for _, lenders := range []string{"old", "new"} {
		t.Run(lenders, func(t *testing.T) {
			m := startReleased(t, 3, shortLog...)
			f := fetching{m.stage, m.Node(1), m.Node(0)}
			if lenders == "old" {
				m.roll(m.current, f.behind)
			} else {
				m.roll(m.current, m.Others(f.behind)...)
			}
			m.lead(f.leader)
			m.fill(f.leader, "filler/", fillerValues, fillerBytes)
			m.expect("k", "", f.behind)
			stream := m.watch(f.behind, &pb.WatchCreateRequest{Key: []byte("k")})
			m.lag(f.behind)
			m.SetLinks(m.Others(f.behind), []*node{f.behind}, cluster.Link{BytesPerSecond: 512 << 10})
			m.SetLinks([]*node{f.behind}, m.Others(f.behind), cluster.Link{})
			last := m.put(f.leader, "k", "new")
			if got, _ := m.revisionsUpTo(stream, last); !slices.Equal(got, []int64{last}) || m.metric(f.behind, installs) > 0 {
				t.Errorf("the watch got %v, want %d before any install", got, last)
			}
		})
	}
}
