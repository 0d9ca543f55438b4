package state

import (
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestUnsweptCountsWhatEachChangeMakesGarbage(t *testing.T) {
	const unit = 10000
	n, value := newNode(t), strings.Repeat("v", unit)
	n.do(put("stays", value))
	n.do(put("changes", value))
	n.do(put("changes", value+value))
	n.do(&pb.DeleteRangeRequest{Key: []byte("changes")})
	n.check(n.Flush(t.Context()))
	view := n.Pin()
	defer view.Release()
	units := map[int64]int64{}
	n.check(Unswept(view, func(revision, frees int64) bool {
		units[revision] = frees / unit
		return true
	}))
	same(t, "units by revision", units, map[int64]int64{2: 0, 3: 0, 4: 1, 5: 2})
}
