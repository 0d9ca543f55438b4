package state

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"pgregory.net/rapid"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

func TestLeasesEndInOneRunAsTheyDoOneByOne(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		together, apart := newNode(t), newNode(t)
		due := map[int64]uint64{}
		for id := int64(-30); id <= 30; id++ {
			fate := rapid.SampledFrom([]string{"due", "due", "due", "kept", "renewed", "unknown"}).Draw(t, "fate")
			keys := rapid.SampledFrom([]int{1, 0, 1, 2, 1, 1, 40}).Draw(t, "keys")
			if id == 0 {
				continue
			} else if due[id] = 0; fate == "unknown" {
				continue
			}
			for _, n := range []*node{together, apart} {
				if granted := n.do(&pb.LeaseGrantRequest{ID: id, TTL: 60}); fate == "due" {
					due[id] = granted.Index
				}
				for i := range keys {
					n.do(putLeased(fmt.Sprint(i, "/", id), id))
				}
			}
			if fate == "kept" {
				delete(due, id)
			}
			if id == 10 {
				together.flush()
			}
		}
		var (
			stamps []LeaseStamp
			want   Effects
		)
		for _, id := range slices.SortedFunc(maps.Keys(due), CompareLeaseIDs) {
			stamps = append(stamps, LeaseStamp{id, due[id]})
		}
		stamps = append(stamps, stamps[:min(3, len(stamps))]...)
		for one := range slices.Chunk(stamps, 1) {
			apart.applyCommand(Expire(one), false)
			want.Events, want.Leases = append(want.Events, apart.effects.Events...), append(want.Leases, apart.effects.Leases...)
		}
		together.applyCommand(Expire(stamps), false)
		same(t, "events", fmt.Sprint(together.effects.Events), fmt.Sprint(want.Events))
		same(t, "leases ended", len(together.effects.Leases), len(want.Leases))
		for _, b := range []backend.Bucket{schema.RecordBucket, schema.IndexBucket, schema.LeaseBucket, schema.LeaseKeysBucket} {
			same(t, "entries", together.listBucket(b), apart.listBucket(b))
		}
		same(t, "hash", together.hash(), apart.hash())
	})
}

func (n *node) listBucket(b backend.Bucket) []string {
	return read(n, func(r backend.Reader) (all []string, _ error) {
		err := r.Scan(b, nil, nil, func(key, value []byte) bool {
			all = append(all, string(key), string(value))
			return true
		})
		return all, err
	})
}

func TestRunOfLeasesIsScannedOnlyWhileTheyLieClose(t *testing.T) {
	t.Parallel()
	const leases = 3000
	n := newNode(t)
	for id := range int64(leases) {
		n.do(&pb.LeaseGrantRequest{ID: id + 1, TTL: 60})
	}
	for gap, want := range map[int64]int{1: leases, 5: leases / 5, 150: 1} {
		var stamps []LeaseStamp
		for id := int64(1); id <= leases; id += gap {
			stamps = append(stamps, LeaseStamp{ID: id})
		}
		known := read(n, func(r backend.Reader) (int, error) { return len(scanRun(r, schema.LeaseBucket, stamps).ends), nil })
		same(t, fmt.Sprint("leases scanned at a gap of ", gap), known, want)
	}
}
