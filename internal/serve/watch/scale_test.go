package watch

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func TestLargeDeletionIsHeldOnceAndGivenBack(t *testing.T) {
	const keys, streams = 5000, 200
	f := newFixture(t, 0)
	for i := range keys / 100 {
		var puts []*pb.PutRequest
		for j := range 100 {
			puts = append(puts, put(fmt.Sprintf("machine/%03d/%03d", i, j), "v"))
		}
		f.Do(txn(puts...))
	}
	clients := make([]*client, streams)
	for i := range clients {
		clients[i] = f.connect(nobody)
		clients[i].watch(&pb.WatchCreateRequest{RangeEnd: []byte{0}})
	}
	f.Do(&pb.DeleteRangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
	f.settle()
	charged, first := f.hub.opts.Memory.Used(), clients[0].next()
	if size := int64(proto.Size(first)); len(first.Events) != keys || charged < size || charged > 3*size {
		t.Errorf("%d events of %d bytes in all are charged %d bytes", len(first.Events), size, charged)
	}
	for _, c := range clients[1:] {
		c.out.end(ErrResume)
		c.out.wait()
	}
	clients[0].out.wait()
	if left := f.hub.opts.Memory.Used(); left != 0 {
		t.Errorf("%d bytes are still charged", left)
	}
}

func TestOneEventReachesEveryWatcherOfAStreamWithoutHistory(t *testing.T) {
	const watchers = 5000
	f := newFixture(t, 0)
	c := f.connect(nobody)
	for range watchers {
		c.watch(key("a"))
	}
	f.Do(put("a", strings.Repeat("v", 4<<10)))
	for range watchers {
		c.expect("2 PUT a=vvvvvvvv")
	}
	if passes := testutil.ToFloat64(f.hub.metrics.passes); passes != 0 {
		t.Errorf("it took %v passes over history", passes)
	}
}

// BenchmarkSwap times 240,000 watchers, each of a key of its own, through the 60,000 writes that a swap skipped.
func BenchmarkSwap(b *testing.B) {
	const watchers, writes = 240_000, 60_000
	for _, streams := range []int{8000, 8} {
		b.Run(fmt.Sprint("streams=", streams), func(b *testing.B) {
			f := newFixture(b, 0)
			var pending sync.WaitGroup
			pending.Add(watchers)
			for i := range streams {
				s := f.hub.Open(countingSink{pending: &pending})
				for j := i; j < watchers; j += streams {
					s.Handle(b.Context(), &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: key(fmt.Sprint(j))}})
				}
			}
			pending.Wait()
			for value := strings.Repeat("v", 1<<10); b.Loop(); {
				b.StopTimer()
				f.lag()
				var puts []proto.Message
				for i := range writes {
					if puts = append(puts, put(fmt.Sprint(i*7919%watchers), value)); len(puts) == 1000 {
						f.Do(puts...)
						puts = nil
					}
				}
				pending.Add(writes)
				b.StartTimer()
				f.swap()
				pending.Wait()
			}
		})
	}
}
