package state

import (
	"runtime"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Every write is weighed before memory is set aside for it, so weighing must take next to none.
func TestWeighingAPutThatKeepsItsValueDoesNotReadThatValue(t *testing.T) {
	const valueBytes = 1 << 20
	n := newNode(t)
	n.do(put("large", strings.Repeat("v", valueBytes)))
	n.do(put("deleted", "value"))
	n.do(del("deleted", ""))
	n.flush()
	view := n.Pin()
	defer view.Release()

	for key, want := range map[string]int64{"large": valueBytes, "deleted": 0, "absent": 0} {
		command := n.command(Server, &pb.PutRequest{Key: []byte(key), IgnoreValue: true})
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		expansion := command.Expansion(view, 2*valueBytes)
		command.Work(view, LongWork)
		runtime.ReadMemStats(&after)

		same(t, "the expansion of "+key, expansion, want)
		allocated := after.TotalAlloc - before.TotalAlloc
		if allocated > valueBytes/4 {
			t.Errorf("weighing a put of %s allocated %d bytes", key, allocated)
		}
	}
}
