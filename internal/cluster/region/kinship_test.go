package region

import (
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// Promises: fork-3, region-2.
func TestPromotedDisksThatForkedBeforeACompactionAreNotRankedByLength(t *testing.T) {
	next := state.Regions{Primary: state.Region{Name: "west", Replicas: membersOf("xyz")}, Takeovers: []state.Takeover{{Cluster: 1}}}
	compaction, err := state.Internal(&pb.CompactionRequest{Revision: 280})
	storetest.Must(t, err)
	grown := func(last, tenth uint64) *Agent {
		disk := storetest.Grown(t, last, map[uint64]state.Command{10: storetest.Put(tenth), 300: compaction})
		return &Agent{Options: Options{PeerURLs: next.Primary.Replicas[0].PeerURLs, Store: disk.Store, Working: func() bool { return false }}}
	}
	best, recent, old, forked := grown(2100, 10), grown(290, 10), grown(20, 10), grown(20, 0) // compacted digests go every 2,048 entries
	expect := func(want string, y, z *Agent, giveUp ...string) {
		t.Helper()
		d := draft{next: next, giveUp: giveUp}
		for i, a := range []*Agent{best, y, z} {
			c := card{Name: next.Primary.Replicas[i].Name, Region: "west", Cluster: 1, Applied: a.Store.Applier.Applied()}
			c.History, c.Milestone = a.describeDisk()
			d.replies = append(d.replies, reply{card: c})
		}
		storetest.Must(t, best.compareDisks(t.Context(), d))
		order, _, err := d.order()
		if got := fmt.Sprint(len(order.Founders), " founders: ", err); !strings.Contains(got, want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	expect("3 founders: <nil>", recent, old)
	expect(`parted the history of ["z"]`, old, forked)
	expect("2 founders: <nil>", old, forked, "z")
	expect("most replicas", forked, forked, "y", "z")

	t.Log("the best disk has only its file's digests")
	storetest.Must(t, best.Store.UpdateIdentity(func(id *datadir.Identity) {
		id.Seed, id.Accepted = new(datadir.Seed), best.Store.History().DigestedAt(2100)
	}))
	expect("3 founders: <nil>", recent, recent)
	expect(`is compacted past ["z"]`, recent, forked)
	expect("2 founders: <nil>", recent, forked, "z")
	expect(`is compacted past ["y"]`, old, forked, "z")
	expect("3 founders: <nil>", old, forked, "y", "z")
}
