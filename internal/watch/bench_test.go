package watch

import (
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// countingSink takes one from pending for each response.
type countingSink struct{ pending *sync.WaitGroup }

func (s countingSink) Send(*pb.WatchResponse) error { s.pending.Done(); return nil }
func (countingSink) End(error)                      {}
func (countingSink) Resumes() bool                  { return true }

// BenchmarkWrite times one 1 KB write, from apply until every matching watcher has been sent it.
func BenchmarkWrite(b *testing.B) {
	for _, shape := range []struct{ matching, others int }{{1, 0}, {1, 8000}, {1, 400_000}, {8000, 0}, {40_000, 0}} {
		b.Run(fmt.Sprintf("matching=%d/others=%d", shape.matching, shape.others), func(b *testing.B) {
			f := newFixture(b, 0)
			var pending sync.WaitGroup
			streams, before := shape.matching+shape.others, liveHeap()
			pending.Add(streams)
			for i := range streams {
				prefix := fmt.Sprintf("machine/%06d/", shape.others/2)
				if i >= shape.matching {
					prefix = fmt.Sprintf("machine/%06d+/", i)
				}
				create := &pb.WatchCreateRequest{Key: []byte(prefix), RangeEnd: []byte(prefix + "\xff")}
				f.hub.Open(nobody, countingSink{&pending}).Handle(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
			}
			pending.Wait()
			perStream := (liveHeap() - before) / float64(streams)
			write := put(fmt.Sprintf("machine/%06d/config", shape.others/2), strings.Repeat("v", 1<<10))
			for b.Loop() {
				pending.Add(shape.matching)
				f.Do(write)
				pending.Wait()
			}
			if streams > 1 {
				b.ReportMetric(perStream, "B/idle-stream")
			}
		})
	}
}

func liveHeap() float64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}
