package state

import (
	"runtime/debug"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Each key has a leaf that has not been read since the restart, and its past takes several records to reach.
func TestReadingOneKeyFromTheFileAllocatesOnlyForTheCache(t *testing.T) {
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector empties pools at random")
	}
	const count, reads = 20_000, 100
	n := newNode(t)
	n.fill(3*count, func(i int) *pb.PutRequest { return put(numbered(i%count), numbered(i)) })
	n.restart()
	v, reply, next := n.Pin(), new(KeyReply), 0
	defer v.Release()
	var requests []*pb.RangeRequest
	for i := range reads + 1 {
		requests = append(requests, &pb.RangeRequest{Key: []byte(numbered(i * (count/reads - 1))), Revision: count + 1})
	}
	if allocations := testing.AllocsPerRun(reads, func() {
		req := requests[next]
		if got, err := reply.Query(v, Credential{}, req); err != nil || string(got.Kvs[0].Value) != string(req.Key) {
			t.Fatalf("got %v, %v", got, err)
		}
		next++
	}); allocations > 1 { // a quarter of the leaves go into the cache, and each table does
		t.Errorf("%v allocations for each read", allocations)
	}
}
