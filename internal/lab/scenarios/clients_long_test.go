//go:build faults

package scenarios

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/torture"
)

func (s *stage) anonymousMemory(n *node) uint64 {
	s.t.Helper()
	process, err := procfs.NewProc(n.PID())
	s.must(err)
	status, err := process.NewStatus()
	s.must(err)
	return status.RssAnon
}

// The live data stays at 32 MiB while 4.5 GiB is written over it. Pages that a
// stalled reader pins cannot be reused, and the file may grow by 2 GiB under a pin.
func TestReadersThatStopReadingAreBounded(t *testing.T) {
	s := start(t, 1, "--snapshot-count=500", "--snapshot-catchup-entries=500")
	n := s.Node(0)
	const keys, valueBytes, rounds = 512, 64 << 10, 144
	s.fill(n, "k/", keys, valueBytes)
	conn, ctx := s.ownConn(n), s.within(5*patience)
	backup, err := pb.NewMaintenanceClient(conn).Snapshot(ctx, &pb.SnapshotRequest{})
	s.must(err)
	scan, err := pb.NewKVClient(conn).RangeStream(ctx, &pb.RangeRequest{Key: []byte("k/"), RangeEnd: []byte("k0")})
	s.must(err)
	from := s.put(n, "k/first", "")
	watch, err := pb.NewWatchClient(conn).Watch(ctx)
	s.must(err)
	s.must(watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
		Key: []byte{0}, RangeEnd: []byte{0}, StartRevision: from, PrevKv: true,
	}}}))

	var last, file int64
	var memory uint64
	for range rounds {
		s.fill(n, "k/", keys, valueBytes)
		last = s.compact(n)
		file, memory = max(file, bytesUnder(filepath.Join(n.DataDir, "replica/state"))), max(memory, s.anonymousMemory(n))
	}
	const written = rounds * keys * valueBytes
	t.Logf("%d MiB written: file at most %d MiB, anonymous memory at most %d MiB", written>>20, file>>20, memory>>20)
	if file > 3<<30 || memory > 1<<29 {
		t.Error("the file or the memory grew with what was written")
	}

	// Each was cut off, and must say so: a short stream that ends well would be a wrong answer.
	if err := drain(backup.Recv); errors.Is(err, io.EOF) {
		t.Error("the stalled backup ran to its end")
	}
	if err := drain(scan.Recv); errors.Is(err, io.EOF) {
		t.Error("the stalled scan ran to its end")
	}
	if got, compacted := s.revisionsUpTo(watch, last); compacted == 0 || !slices.Equal(got, span(from, from+int64(len(got))-1)) {
		t.Errorf("the stalled watch from %d got %v, then compacted at %d", from, got, compacted)
	}
}

func drain[T any](receive func() (T, error)) error {
	for {
		if _, err := receive(); err != nil {
			return err
		}
	}
}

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
func TestOverloadSparesRaftAndKeepAlives(t *testing.T) {
	s := startAlone(t, 3, "--auto-compaction-retention=1s", "--snapshot-count=5000")
	const live, writersPerNode = 1, 2000
	s.grant(s.Node(0), live, 3)
	s.keepAlive(live, s.Nodes()...)
	term := s.status(s.Node(0)).RaftTerm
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
	if s.metric(s.Node(0), "etcd_debugging_mvcc_compact_revision") <= 1 {
		t.Error("nothing was compacted during the flood")
	}
	s.expect(leaseKey(live), "held", s.Nodes()...)
	if got := s.status(s.Node(0)).RaftTerm; got != term {
		t.Errorf("the term went from %d to %d", term, got)
	}
}

// Clients take every descriptor that they can get. The replica must still rotate its log and install a file.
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
