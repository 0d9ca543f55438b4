//go:build faults

package scenarios

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/serve/read"
)

// A container of 1 GiB gives the heap half of it.
const smallContainer, smallHeap = 1 << 30, "GOMEMLIMIT=512MiB"

// slowConn takes so many bytes a second.
type slowConn struct {
	net.Conn
	rate int
}

func (c slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), c.rate/8)])
	time.Sleep(time.Duration(n) * time.Second / time.Duration(c.rate))
	return n, err
}

// slowClient has a connection of its own, on a link of that many bytes a second.
func (s *stage) slowClient(n *node, rate int) *grpc.ClientConn {
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return slowConn{conn, rate}, err
	}
	conn, err := grpc.NewClient("passthrough:///"+strings.TrimPrefix(n.ClientURL, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(dial), grpc.WithStaticStreamWindowSize(1<<20), grpc.WithStaticConnWindowSize(1<<20),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)))
	s.must(err)
	s.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// besideBystander runs work on a sole voter in a small container, while another
// client's puts, lists and reads of one key must all succeed.
func besideBystander(t *testing.T, prepare func(*stage, *node) (work func(context.Context) error)) {
	s := newStage(t, cluster.Options{Size: 1, Env: []string{smallHeap}})
	s.must(s.StartAll())
	n := s.Node(0)
	s.whole(n)
	work, kv := prepare(s, n), pb.NewKVClient(s.ownConn(n))
	ctx, value := s.within(3*patience), make([]byte, 64<<10)
	var finished atomic.Bool
	var slowest time.Duration
	var both errgroup.Group
	s.staysWithin(smallContainer*3/4, func() error {
		both.Go(func() error { defer finished.Store(true); return work(ctx) })
		both.Go(func() error {
			for ; !finished.Load(); time.Sleep(20 * time.Millisecond) {
				began := time.Now()
				_, put := kv.Put(ctx, &pb.PutRequest{Key: []byte("bystander/"), Value: value})
				_, list := kv.Range(ctx, prefix("bystander/"))
				_, get := kv.Range(ctx, &pb.RangeRequest{Key: []byte("absent")})
				slowest = max(slowest, time.Since(began))
				if errors.Join(put, list, get) != nil {
					return fmt.Errorf("the bystander's put, list and read gave %v", []error{put, list, get})
				}
			}
			return nil
		})
		return both.Wait()
	}, n)
	t.Logf("the bystander's slowest three calls took %v", slowest)
	s.eventually("all memory is given back", func() error {
		if held := s.metric(n, "grpc_server_queued_bytes"); held > 1<<20 {
			return fmt.Errorf("%v bytes are held", held)
		}
		return nil
	})
}

// each runs call that many times, side by side.
func each(count int, call func(i int) error) error {
	var calls errgroup.Group
	for i := range count {
		calls.Go(func() error { return call(i) })
	}
	return calls.Wait()
}

func listAll(ctx context.Context, conn *grpc.ClientConn, request *pb.RangeRequest, keys int) error {
	reply, err := pb.NewKVClient(conn).Range(ctx, request)
	if err == nil && (len(reply.Kvs) != keys || reply.Count != int64(keys)) {
		return fmt.Errorf("a list has %d keys and counts %d, want %d", len(reply.Kvs), reply.Count, keys)
	}
	return err
}

// Promises: read-8.
func TestFleetThatListsOverSlowLinksIsServedInBoundedMemory(t *testing.T) {
	besideBystander(t, func(s *stage, n *node) func(context.Context) error {
		const machines, keys, size, rate = 1000, 750, 4000, 512 << 10
		s.fill(n, "k/", keys, size)
		return func(ctx context.Context) error {
			return each(machines, func(int) error { return listAll(ctx, s.slowClient(n, rate), prefix("k/"), keys) })
		}
	})
}

// The sorted list is built whole, and is larger than a connection's share.
//
// Promises: read-8.
func TestOneSlowLargeListFailsNobodyElse(t *testing.T) {
	besideBystander(t, func(s *stage, n *node) func(context.Context) error {
		const keys, size, rate = 1200, 256 << 10, 100 << 20
		s.fill(n, "k/", keys, size)
		sorted := &pb.RangeRequest{Key: []byte("k/"), RangeEnd: []byte("k/000400"), SortOrder: pb.RangeRequest_DESCEND}
		return func(ctx context.Context) error {
			conn := s.slowClient(n, rate)
			return errors.Join(listAll(ctx, conn, prefix("k/"), keys), listAll(ctx, conn, sorted, 400))
		}
	})
}

// Promises: read-8.
func TestTransactionsThatSwellWhenDecodedAreRefusedFirst(t *testing.T) {
	besideBystander(t, func(s *stage, n *node) func(context.Context) error {
		comparisons := bytes.Repeat([]byte{1<<3 | 2, 0}, 1_000_000)
		// The same, as the one operation of an outer transaction.
		nested := append([]byte{2<<3 | 2, 0x84, 0x89, 0x7a, 4<<3 | 2, 0x80, 0x89, 0x7a}, comparisons...)
		return func(ctx context.Context) error {
			return each(32, func(i int) error {
				request := new(emptypb.Empty)
				request.ProtoReflect().SetUnknown([][]byte{comparisons, nested}[i%2])
				err := s.ownConn(n).Invoke(ctx, pb.KV_Txn_FullMethodName, request, new(pb.TxnResponse))
				if errors.Is(err, rpctypes.ErrGRPCTooManyOps) || i%2 == 1 && errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
					return nil
				}
				return errors.Join(errors.New("a transaction was not refused as it should be"), err)
			})
		}
	})
}

// The watchers begin one after another, so no two share a pass over history.
func TestSlowWatchersReplayAHugeRevisionInBoundedMemory(t *testing.T) {
	besideBystander(t, func(s *stage, n *node) func(context.Context) error {
		const watchers, keys, size, rate = 10, 100, 1 << 20, 30 << 20
		s.fill(n, "k/", keys, size)
		all := prefix("k/")
		deleted, err := pb.NewKVClient(s.ownConn(n)).DeleteRange(s.within(patience), &pb.DeleteRangeRequest{Key: all.Key, RangeEnd: all.RangeEnd})
		s.must(err)
		return func(ctx context.Context) error {
			return each(watchers, func(i int) error {
				time.Sleep(time.Duration(i) * 200 * time.Millisecond)
				stream, err := pb.NewWatchClient(s.slowClient(n, rate)).Watch(ctx)
				if err != nil {
					return err
				}
				create := &pb.WatchCreateRequest{Key: all.Key, RangeEnd: all.RangeEnd, StartRevision: deleted.Header.Revision, PrevKv: true, Fragment: i%3 > 0}
				err = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
				for got := 0; err == nil && got < keys; {
					var response *pb.WatchResponse
					response, err = stream.Recv()
					for _, event := range response.GetEvents() {
						if string(event.Kv.Key) != fmt.Sprintf("k/%06d", got) || len(event.PrevKv.GetValue()) != size {
							return fmt.Errorf("event %d is of %q, which had %d bytes", got, event.Kv.Key, len(event.PrevKv.GetValue()))
						}
						got++
					}
					if got > 0 && got < keys && !response.GetFragment() {
						return errors.Join(err, errors.New("the revision is split"))
					}
				}
				return err
			})
		}
	})
}

// Promises: read-8.
func TestCrowdThatReadsOneLargeValueIsServedInBoundedMemory(t *testing.T) {
	besideBystander(t, func(s *stage, n *node) func(context.Context) error {
		const readers, conns, size, rate = 2000, 200, 1 << 20, 4 << 20
		s.fill(n, "large", 1, size)
		var links [conns]*grpc.ClientConn
		for i := range links {
			links[i] = s.slowClient(n, rate)
		}
		return func(ctx context.Context) error {
			return each(readers, func(i int) error {
				for {
					err := listAll(ctx, links[i%conns], &pb.RangeRequest{Key: []byte("large000000")}, 1)
					if !errors.Is(err, read.ErrLargeValue) {
						return err
					}
				}
			})
		}
	})
}

// The scans add up to 3.1 GiB. They begin while the follower fetches a file, and end after it has swapped that in.
//
// Promises: read-7.
func TestStreamedScansThroughASwapTakeLittleMemory(t *testing.T) {
	const clients, keys, size, limit = 32, 1600, 64 << 10, 512 << 20
	s := startAlone(t, 3, wholeFiles...)
	leader, followers := s.roles()
	behind := followers[0]
	s.fill(leader, "k/", keys, size)
	s.lag(behind)
	s.SetLinks(s.Others(behind), []*node{behind}, cluster.Link{BytesPerSecond: 20 << 20})
	s.SetLinks([]*node{behind}, s.Others(behind), cluster.Link{})
	s.awaitMetric(behind, "swapline_snapshot_transfer_received_bytes", 1)

	ctx := s.within(3 * patience)
	var begun sync.WaitGroup
	begun.Add(clients)
	swapped := make(chan struct{})
	scan := func(int) error {
		kv, got := pb.NewKVClient(s.ownConn(behind)), 0
		var stream pb.KV_RangeStreamClient
		var chunk *pb.RangeStreamResponse
		err := cluster.Poll(ctx, func() (err error) {
			if stream, err = kv.RangeStream(ctx, prefix("k/")); err == nil {
				chunk, err = stream.Recv()
			}
			return err
		})
		begun.Done()
		for <-swapped; err == nil; chunk, err = stream.Recv() {
			got += len(chunk.RangeResponse.Kvs)
		}
		if !errors.Is(err, io.EOF) || got != keys {
			return fmt.Errorf("a scan ended after %d keys: %w", got, err)
		}
		return nil
	}
	s.staysWithin(limit, func() error {
		var story errgroup.Group
		story.Go(func() error { return each(clients, scan) })
		begun.Wait()
		s.Heal()
		err := behind.WaitMetric(ctx, installs, 1)
		close(swapped)
		return errors.Join(err, story.Wait())
	}, s.Nodes()...)
	if forwarded := s.metric(behind, "swapline_forwarded_requests_total"); forwarded < clients {
		t.Errorf("only %v requests were forwarded", forwarded)
	}
}

// Each scan begins on a commit of its own, beside megabytes that await their flush. They once ended after a minute.
//
// Promises: read-7.
func TestSteadyScansOutlastAMinuteOfWritesAndCompaction(t *testing.T) {
	const scans, keys, size = 24, 512, 16 << 10
	s := start(t, 1)
	n, ctx := s.Node(0), s.within(3*patience)
	s.fill(n, "k/", keys, size)
	streams := make([]pb.KV_RangeStreamClient, scans)
	for began, i := time.Now(), 0; time.Since(began) < 75*time.Second; i++ {
		s.fill(n, "k/", keys, size)
		if i < scans {
			var err error
			streams[i], err = pb.NewKVClient(s.ownConn(n)).RangeStream(ctx, prefix("k/"))
			s.must(err)
			_, err = streams[i].Recv()
			s.must(err)
		}
		floor := s.put(n, "mark", "") - 4*keys
		if _, err := pb.NewKVClient(n.Conn()).Compact(ctx, &pb.CompactionRequest{Revision: floor}); status.Code(err) != codes.OutOfRange {
			s.must(err)
		}
		time.Sleep(time.Second)
	}
	for i, stream := range streams {
		if err := drain(stream.Recv); !errors.Is(err, io.EOF) {
			t.Errorf("scan %d: %v", i, err)
		}
	}
}
