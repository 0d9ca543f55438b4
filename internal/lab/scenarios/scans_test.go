//go:build faults || external

package scenarios

import (
	"errors"
	"io"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"
)

// ownConn has fixed, small windows, so that a stream which is not read soon blocks the server.
func (s *stage) ownConn(n *node) *grpc.ClientConn {
	s.t.Helper()
	conn, err := grpc.NewClient(strings.TrimPrefix(n.ClientURL, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithNoProxy(), grpc.WithStaticStreamWindowSize(1<<16), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)))
	s.must(err)
	s.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func (s *stage) compact(n *node) int64 {
	s.t.Helper()
	revision := s.put(n, "compacted", "")
	_, err := pb.NewKVClient(n.Conn()).Compact(s.within(patience), &pb.CompactionRequest{Revision: revision, Physical: true})
	s.must(err)
	return revision
}

func prefix(p string) *pb.RangeRequest {
	return &pb.RangeRequest{Key: []byte(p), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(p))}
}

func (s *stage) list(n *node, request *pb.RangeRequest) (reply *pb.RangeResponse) {
	s.t.Helper()
	s.eventually(n.Name+" lists", func() (err error) {
		reply, err = pb.NewKVClient(n.Conn()).Range(s.within(patience), request, grpc.MaxCallRecvMsgSize(1<<30))
		return err
	})
	return reply
}

// beginScan reads the first chunk of a RangeStream. finish reads the rest, and requires them all to add up to want.
func (s *stage) beginScan(n *node, request *pb.RangeRequest) (finish func(want *pb.RangeResponse)) {
	s.t.Helper()
	var stream pb.KV_RangeStreamClient
	var chunk *pb.RangeStreamResponse
	kv := pb.NewKVClient(s.ownConn(n))
	s.eventually(n.Name+" begins a scan", func() (err error) {
		if stream, err = kv.RangeStream(s.within(3*patience), request); err == nil {
			chunk, err = stream.Recv()
		}
		return err
	})
	return func(want *pb.RangeResponse) {
		s.t.Helper()
		got := new(pb.RangeResponse)
		var err error
		for ; err == nil; chunk, err = stream.Recv() {
			proto.Merge(got, chunk.RangeResponse)
		}
		if !errors.Is(err, io.EOF) {
			s.t.Fatalf("the scan ended after %d keys: %v", len(got.Kvs), err)
		}
		s.sameList(got, want)
	}
}

func (s *stage) sameList(got, want *pb.RangeResponse) {
	s.t.Helper()
	if got.Header.GetRevision() != want.Header.Revision || !proto.Equal(&pb.RangeResponse{Header: want.Header, Kvs: got.Kvs, Count: got.Count, More: got.More}, want) {
		s.t.Fatalf("got %d keys of %d under %v, which differ from the %d under %v", len(got.Kvs), got.Count, got.Header, len(want.Kvs), want.Header)
	}
}

// Promises: read-7.
func TestForwardedScanKeepsItsStateThroughASwapAndACompaction(t *testing.T) {
	f := startFetching(t, nothing, nothing)
	want := f.list(f.leader, prefix("filler/"))
	finish := f.beginScan(f.behind, prefix("filler/"))
	f.fill(f.leader, "filler/", fillerValues, 10)
	f.compact(f.leader)
	f.finish()
	finish(want)
}

// Promises: read-7.
func TestForwardedScanOutlivesThePeerThatBeganIt(t *testing.T) {
	f := startFetching(t, nothing, nothing)
	want := f.list(f.leader, prefix("filler/"))
	finish := f.beginScan(f.behind, prefix("filler/"))
	f.fill(f.leader, "filler/", fillerValues, 10)
	f.finish()
	for _, n := range f.Others(f.behind) {
		f.must(n.Terminate(f.within(patience)))
		f.run(n)
		f.whole(n)
	}
	f.lead(f.leader)
	f.leader.Pause() // so that the scan must also wait out an election
	finish(want)
}

func TestFetchingReplicaListsThroughAPeerInPieces(t *testing.T) {
	f := startFetching(t, func(f fetching) { f.fill(f.leader, "small/", 300, 1500) }, nothing)
	request := prefix("small/")
	request.Limit = 250
	f.sameList(f.list(f.behind, request), f.list(f.leader, request))
	f.finish()
}
