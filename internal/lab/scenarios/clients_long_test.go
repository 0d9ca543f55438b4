//go:build faults

package scenarios

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/node/backup"
)

func (s *stage) anonymousMemory(n *node) uint64 {
	s.t.Helper()
	process, err := procfs.NewProc(n.PID())
	s.must(err)
	status, err := process.NewStatus()
	s.must(err)
	return status.RssAnon
}

const overwrittenValueBytes = 64 << 10

// overwrite writes 4.5 GiB over that many keys, and compacts after each round. The file
// may grow by 2 GiB for stalled readers, and no more. It returns the last revision.
func (s *stage) overwrite(n *node, keys int, afterRound func()) (last int64) {
	s.t.Helper()
	const written = 4608 << 20
	var file int64
	var memory uint64
	for range written / (keys * overwrittenValueBytes) {
		s.fill(n, "k/", keys, overwrittenValueBytes)
		last = s.compact(n)
		file, memory = max(file, bytesUnder(filepath.Join(n.DataDir, "replica/state"))), max(memory, s.anonymousMemory(n))
		afterRound()
	}
	s.t.Logf("%d MiB written: file at most %d MiB, anonymous memory at most %d MiB", written>>20, file>>20, memory>>20)
	if file > 3<<30 || memory > 1<<29 {
		s.t.Error("the file or the memory grew with what was written")
	}
	return last
}

// stallBackup reads the first piece of a backup. finish reads the rest, and returns the error that
// cut it off. One that ends well must be whole, and at the revision at which it began.
func (s *stage) stallBackup(ctx context.Context, n *node, conn *grpc.ClientConn) (finish func() error) {
	s.t.Helper()
	revision := s.status(n).Header.Revision
	stream, err := pb.NewMaintenanceClient(conn).Snapshot(ctx, &pb.SnapshotRequest{})
	s.must(err)
	first, err := stream.Recv()
	s.must(err)
	return func() error {
		s.t.Helper()
		saved := slices.Clone(first.Blob)
		if err := drain(func() (*pb.SnapshotResponse, error) {
			piece, err := stream.Recv()
			saved = append(saved, piece.GetBlob()...)
			return piece, err
		}); !errors.Is(err, io.EOF) {
			return err
		}
		if announced := len(first.Blob) + int(first.RemainingBytes); len(saved) != announced {
			s.t.Fatalf("a backup of %d bytes ended well after %d", announced, len(saved))
		}
		path := filepath.Join(s.t.TempDir(), "backup.db")
		s.must(os.WriteFile(path, saved, 0o600))
		if found, err := backup.Inspect(ctx, path, false); err != nil || found.Revision != revision {
			s.t.Fatalf("a backup from revision %d ended well, and is %+v (%v)", revision, found, err)
		}
		return nil
	}
}

// stallScan is stallBackup for a streamed scan of the keys that overwrite writes.
func (s *stage) stallScan(ctx context.Context, conn *grpc.ClientConn) (finish func() error) {
	s.t.Helper()
	want, err := pb.NewKVClient(conn).Range(ctx, prefix("k/"))
	s.must(err)
	stream, err := pb.NewKVClient(conn).RangeStream(ctx, prefix("k/"))
	s.must(err)
	first, err := stream.Recv()
	s.must(err)
	return func() error {
		s.t.Helper()
		got := first.RangeResponse.Kvs
		if err := drain(func() (*pb.RangeStreamResponse, error) {
			piece, err := stream.Recv()
			got = append(got, piece.GetRangeResponse().GetKvs()...)
			return piece, err
		}); !errors.Is(err, io.EOF) {
			return err
		}
		if !proto.Equal(&pb.RangeResponse{Kvs: got}, &pb.RangeResponse{Kvs: want.Kvs}) {
			s.t.Fatalf("a scan ended well with %d keys, which are not the %d that it began on", len(got), len(want.Kvs))
		}
		return nil
	}
}

// The live data stays at 32 MiB. Readers of one state hold one copy of it, which is within the limits.
//
// Promises: watch-13.
func TestReadersThatStopReadingAreBounded(t *testing.T) {
	s := start(t, 1, "--snapshot-count=500", "--snapshot-catchup-entries=500")
	n := s.Node(0)
	const keys = 512
	s.fill(n, "k/", keys, overwrittenValueBytes)
	conn, ctx := s.ownConn(n), s.within(5*patience)
	finishBackup, finishScan := s.stallBackup(ctx, n, conn), s.stallScan(ctx, conn)
	from := s.put(n, "k/first", "")
	watch, err := pb.NewWatchClient(conn).Watch(ctx)
	s.must(err)
	s.must(watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
		Key: []byte{0}, RangeEnd: []byte{0}, StartRevision: from, PrevKv: true,
	}}}))

	last := s.overwrite(n, keys, func() {})

	s.must(errors.Join(finishBackup(), finishScan()))
	if got, compacted := s.revisionsUpTo(watch, last); compacted == 0 || !slices.Equal(got, span(from, from+int64(len(got))-1)) {
		t.Errorf("the stalled watch from %d got %v, then compacted at %d", from, got, compacted)
	}
}

// The live data stays at 128 MiB, and after each round one more backup stalls on a copy of it.
//
// Promises: watch-13.
func TestOldestOfManyStalledReadersAreCutOffAndSaySo(t *testing.T) {
	s := start(t, 1, "--snapshot-count=500", "--snapshot-catchup-entries=500")
	n := s.Node(0)
	const keys = 2048
	s.fill(n, "k/", keys, overwrittenValueBytes)
	conn, ctx := s.ownConn(n), s.within(5*patience)
	oldest := map[string]func() error{"backup": s.stallBackup(ctx, n, conn), "scan": s.stallScan(ctx, conn)}
	var finishNewest func() error

	s.overwrite(n, keys, func() { finishNewest = s.stallBackup(ctx, n, conn) })

	for name, finish := range oldest {
		if err := finish(); status.Code(err) != codes.Unavailable {
			t.Errorf("the oldest %s ended with %v, want Unavailable", name, err)
		}
	}
	s.must(finishNewest())
}

func drain[T any](receive func() (T, error)) error {
	for {
		if _, err := receive(); err != nil {
			return err
		}
	}
}

// Promises: trouble-3.
func TestOversizedRequestsAreRefusedAndHarmless(t *testing.T) {
	s := start(t, 3)
	for _, n := range s.Nodes() {
		for size, want := range map[int]codes.Code{1400 << 10: codes.OK, 1600 << 10: codes.InvalidArgument, 64 << 20: codes.ResourceExhausted} {
			_, err := pb.NewKVClient(n.Conn()).Put(s.within(patience), &pb.PutRequest{Key: fmt.Append(nil, size), Value: make([]byte, size)})
			if status.Code(err) != want {
				t.Errorf("a put of %d bytes on %s gave %v, want %v", size, n.Name, err, want)
			}
		}
	}
	s.expect(fmt.Sprint(1600<<10), "", s.Nodes()...)
	s.converged(s.Nodes()...)
}

// 6,000 writers keep 190 MiB in flight, and send again as soon as they are refused.
//
// Promises: trouble-3.
func TestOverloadSparesRaftAndKeepAlives(t *testing.T) {
	s := startAlone(t, 3, "--auto-compaction-retention=1s", "--snapshot-count=5000")
	const live, writersPerNode = 1, 2000
	s.grant(s.Node(0), live, 3)
	s.keepAlive(live, s.Nodes()...)
	before := s.status(s.Node(0))
	term := before.RaftTerm
	flood, value := s.within(8*time.Second), bytes.Repeat([]byte{1}, 32<<10)
	var writers sync.WaitGroup
	var refused atomic.Int64
	for _, n := range s.Nodes() {
		kv := pb.NewKVClient(s.ownConn(n))
		for i := range writersPerNode {
			writers.Go(func() {
				for flood.Err() == nil {
					_, err := kv.Put(flood, &pb.PutRequest{Key: fmt.Append(nil, i), Value: value})
					if status.Code(err) == codes.ResourceExhausted {
						refused.Add(1)
					}
				}
			})
		}
	}
	writers.Wait()
	if refused.Load() == 0 {
		t.Error("no write was refused, so the cluster was never overloaded")
	}
	if s.metric(s.Node(0), compactedBelow) <= float64(before.Header.Revision) {
		t.Error("none of the flood was compacted")
	}
	s.expect(leaseKey(live), "held", s.Nodes()...)
	if got := s.status(s.Node(0)).RaftTerm; got != term {
		t.Errorf("the term went from %d to %d", term, got)
	}
}

// Clients take every descriptor that they can get. The replica must still rotate its log and install a file.
//
// Promises: trouble-5.
func TestRunningOutOfDescriptorsKillsNothing(t *testing.T) {
	const limit = 512
	s := layOut(t, cluster.Options{Size: 3, Flags: shortLog, Command: []string{
		"/bin/sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$0" serve "$@"`, limit), clustertest.Binary(t),
	}})
	s.must(s.StartAll())
	s.underLoad(torture.Load{Rate: 200}, func() {
		_, followers := s.roles()
		starved := followers[0]
		s.caughtUp(starved)
		before := s.metric(starved, installs)
		release := s.crowd(starved, 2*limit)
		s.lag(starved)
		s.Heal()
		s.caughtUp(starved)
		s.fill(starved, "k/", 1200, 64<<10)
		s.lead(starved)
		release()
		s.must(starved.Crashed())
		s.awaitMetric(starved, installs, before+1)
		s.eventually("a new client is served", func() error {
			_, err := torture.VotingID(s.within(requestTimeout), s.ownConn(starved))
			return err
		})
	})
}

// crowd holds idle HTTP/2 connections to a node's client port.
func (s *stage) crowd(n *node, count int) (release func()) {
	const preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	ctx, release := context.WithCancel(s.t.Context())
	for range count {
		if conn, err := net.DialTimeout("tcp", strings.TrimPrefix(n.ClientURL, "http://"), requestTimeout); err == nil {
			_, _ = io.WriteString(conn, preface) // the server may already have refused it
			context.AfterFunc(ctx, func() { _ = conn.Close() })
		}
	}
	return release
}
