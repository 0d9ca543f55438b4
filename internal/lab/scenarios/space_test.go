//go:build faults || external

package scenarios

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

const (
	smallQuota     = 32 << 20
	spaceAlarm     = "swapline_alarm_nospace"
	compactedBelow = "etcd_debugging_mvcc_compact_revision"
)

var smallQuotaFlag = fmt.Sprint("--quota-backend-bytes=", smallQuota)

func (s *stage) patientPut(n *node, key string, value []byte) error {
	_, err := pb.NewKVClient(n.Conn()).Put(s.within(patience), &pb.PutRequest{Key: []byte(key), Value: value})
	return err
}

// putUntilFull writes 256 KiB at a time until the space alarm stops it, and returns how many bytes went in.
func (s *stage) putUntilFull(n *node, key func(i int) string) (written int) {
	s.t.Helper()
	value := make([]byte, 256<<10)
	for i := 0; written < 8*smallQuota; i++ {
		switch err := s.patientPut(n, key(i), value); {
		case errors.Is(err, rpctypes.ErrGRPCNoSpace):
			return written
		case err == nil:
			written += len(value)
		}
	}
	s.t.Fatalf("%d MiB went into a quota of %d", written>>20, smallQuota>>20)
	return 0
}

// Promises: size-1.
func TestOneClientOverwritingAKeyStopsNobody(t *testing.T) {
	for name, flags := range map[string][]string{"no retention": nil, "a retention that does not fit": {"--auto-compaction-retention=1h"}} {
		t.Run(name, func(t *testing.T) {
			s := startAlone(t, 3, append(flags, smallQuotaFlag)...)
			leader, followers := s.roles()
			var (
				flood   errgroup.Group
				written atomic.Int64
				value   = make([]byte, 256<<10)
			)
			for range 4 {
				flood.Go(func() error {
					for written.Add(int64(len(value))) < 6*smallQuota {
						if err := s.patientPut(leader, "hot", value); errors.Is(err, rpctypes.ErrGRPCNoSpace) {
							return err
						}
					}
					return nil
				})
			}
			for written.Load() < 6*smallQuota {
				// It may be told to try again, as on any busy machine, but never that there is no space.
				s.eventually("a bystander writes", func() error {
					_, err := pb.NewLeaseClient(followers[0].Conn()).LeaseGrant(s.within(patience), &pb.LeaseGrantRequest{TTL: 60})
					if errors.Is(err, rpctypes.ErrGRPCNoSpace) {
						t.Fatal(err)
					}
					return err
				})
				time.Sleep(10 * time.Millisecond)
			}
			s.must(flood.Wait())
			var logs string
			var compactions float64
			for _, n := range s.Nodes() {
				logs, compactions = logs+n.Log(), compactions+s.metric(n, "swapline_quota_compactions_total")
			}
			if compactions == 0 || !strings.Contains(logs, "compacting the oldest history") {
				t.Errorf("%v compactions are counted, or none is logged", compactions)
			}
			s.converged(s.Nodes()...)
		})
	}
}

func TestHistoryGoesOldestFirstAndOnlyAsNeeded(t *testing.T) {
	s := start(t, 1, smallQuotaFlag)
	n, value := s.Node(0), make([]byte, 64<<10)
	const perQuota = smallQuota / (64 << 10)
	write := func(count int) {
		for range count {
			rand.Read(value) // a value that repeats is stored as a difference, and takes no room
			s.must(s.patientPut(n, "key", value))
		}
		// The quota goes by the file, which gets the writes within a second.
		time.Sleep(1500 * time.Millisecond)
	}
	write(perQuota / 2)
	if floor := s.metric(n, compactedBelow); floor != 0 {
		t.Fatalf("half of the quota is free, and revisions below %v are gone", floor)
	}
	write(perQuota / 8)
	write(perQuota / 8)
	s.awaitMetric(n, compactedBelow, 1)
	if floor := s.metric(n, compactedBelow); floor > perQuota/2 {
		t.Errorf("revisions below %v of %d are gone", floor, s.status(n).Header.Revision)
	}
}

// Promises: size-1.
func TestLiveDataRaisesTheSpaceAlarmAndDeletingItIsEnough(t *testing.T) {
	s := start(t, 1, smallQuotaFlag)
	n := s.Node(0)
	if written := s.putUntilFull(n, func(i int) string { return fmt.Sprint("live/", i) }); written < smallQuota/10*8 {
		t.Errorf("the alarm came after %d MiB", written>>20)
	}
	s.awaitMetric(n, spaceAlarm, 1)
	_, err := pb.NewKVClient(n.Conn()).DeleteRange(s.within(patience), &pb.DeleteRangeRequest{Key: []byte("live/"), RangeEnd: []byte("live0")})
	s.must(err)
	s.put(n, "after", "there is room")
	if s.metric(n, spaceAlarm) != 0 {
		t.Error("the metric still shows the alarm")
	}
}

// Promises: size-1.
func TestRetentionOfZeroKeepsEverything(t *testing.T) {
	s := start(t, 1, smallQuotaFlag, "--auto-compaction-retention=0")
	n := s.Node(0)
	s.putUntilFull(n, func(int) string { return "key" })
	s.awaitLog(n, "keeps all history")
	s.throughout(longEnough, func() error {
		_, err := pb.NewKVClient(n.Conn()).Range(s.within(patience), &pb.RangeRequest{Key: []byte("key"), Revision: 2})
		return err
	})
}

func TestPagedListOutlastsARetentionByCount(t *testing.T) {
	s := start(t, 1, "--auto-compaction-mode=revision", "--auto-compaction-retention=10")
	n := s.Node(0)
	began := s.put(n, "listed", "1")
	s.throughout(longEnough, func() error {
		s.put(n, "busy", "")
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		_, err := pb.NewKVClient(n.Conn()).Range(ctx, &pb.RangeRequest{Key: []byte("listed"), Revision: began})
		return err
	})
}

// This build keeps one second on top of the count, where the product keeps five minutes.
func TestRetentionByCountKeepsExactlyThatMany(t *testing.T) {
	const count = 10
	binary := clustertest.Binary(t, "-ldflags=-X=github.com/swapline/swapline/internal/upkeep.shortGrace=1s")
	s := layOut(t, cluster.Options{
		Size: 3, Command: []string{binary, "serve"},
		Flags: []string{"--auto-compaction-mode=revision", fmt.Sprint("--auto-compaction-retention=", count)},
	})
	s.must(s.StartAll())
	s.whole(s.Nodes()...)
	readAt := func(n *node, revision int64) error {
		_, err := pb.NewKVClient(n.Conn()).Range(s.within(patience), &pb.RangeRequest{Key: []byte("key"), Revision: revision})
		return err
	}
	for range 2 { // the floor follows the writes
		var newest int64
		for i := range 3 * count {
			newest = s.put(s.Node(0), "key", fmt.Sprint(i))
		}
		floor := newest - count
		for _, n := range s.Nodes() {
			s.awaitMetric(n, compactedBelow, float64(floor))
			if err := readAt(n, floor-1); !errors.Is(err, rpctypes.ErrGRPCCompacted) {
				t.Errorf("%s: revision %d of %d gave %v", n.Name, floor-1, newest, err)
			}
			s.must(readAt(n, floor))
		}
	}
}
