package watch

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// partless is a caller whose revisions are too small for tails.
type partless struct{ caller }

func (partless) Begin(*pb.WatchResponse, int) error { return errors.ErrUnsupported }
func (partless) SendPart([][]byte) error            { return errors.ErrUnsupported }

// countingSink takes one from pending for each response.
type countingSink struct {
	partless
	pending *sync.WaitGroup
}

func (s countingSink) Send(*pb.WatchResponse, [][]byte) error { s.pending.Done(); return nil }
func (countingSink) End(error)                                {}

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
				f.hub.Open(countingSink{pending: &pending}).Handle(context.Background(), &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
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

// replaySink encodes each response, as the transport does, and says when it has had enough bytes.
type replaySink struct {
	partless
	left   int
	wire   []byte
	filled *sync.WaitGroup
}

func (s *replaySink) Send(response *pb.WatchResponse, events [][]byte) (err error) {
	s.wire, err = proto.MarshalOptions{}.MarshalAppend(s.wire[:0], response)
	for _, run := range events {
		s.wire = append(s.wire, run...)
	}
	if s.left > 0 && s.left <= len(s.wire) {
		s.filled.Done()
	}
	s.left -= len(s.wire)
	return err
}
func (*replaySink) End(error) {}

// BenchmarkReplay times watchers that each read 50,000 events of 1.4 KB from the file, from cursors of their own.
func BenchmarkReplay(b *testing.B) {
	const revisions, each, valueBytes = 500, 100, 1400
	for _, watchers := range []int{1, 4} {
		b.Run(fmt.Sprint("watchers=", watchers), func(b *testing.B) {
			f := newFixture(b, 0)
			for revision := range watchers * revisions {
				var puts []*pb.PutRequest
				for i := range each {
					puts = append(puts, put(fmt.Sprintf("%d/%06d/%03d", revision/revisions, revision, i), strings.Repeat("v", valueBytes)))
				}
				f.Do(txn(puts...))
			}
			for b.Loop() {
				var filled sync.WaitGroup
				filled.Add(watchers)
				for i := range watchers {
					create := &pb.WatchCreateRequest{Key: fmt.Append(nil, i, "/"), RangeEnd: fmt.Append(nil, i, "0"), StartRevision: int64(2 + i*revisions)}
					stream := f.hub.Open(&replaySink{left: revisions * each * valueBytes, filled: &filled})
					stream.Handle(context.Background(), &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
					go func() { filled.Wait(); stream.Close() }()
				}
				filled.Wait()
			}
			b.ReportMetric(float64(b.N*watchers*revisions*each)/b.Elapsed().Seconds(), "events/s")
		})
	}
}
