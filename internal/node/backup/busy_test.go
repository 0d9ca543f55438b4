package backup

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// Each of busySamples names a data directory and a backup of a store that was under
// load, and what it answered. They hold what the sample history is too small for: deferred
// entries and spared garbage in format 2, buffers and dead records in format 3, and
// in format 4 stacks of buffers, brief records, differences and a short manifest.
// TestMakingABusyStore made them. Never replace one; add another.
var busySamples = []string{"busy-2", "busy-3", "busy-4"}

func forEachBusySample(t *testing.T, test func(t *testing.T, name string)) {
	for _, name := range busySamples {
		t.Run(name, func(t *testing.T) { test(t, name) })
	}
}

func TestBusyBackupRestoresAndSweeps(t *testing.T) {
	forEachBusySample(t, func(t *testing.T, name string) {
		r := restore(t, saved(t, sample(t, name)), Options{})
		wantBusySurvey(t, name, r)
		check(t, r.AwaitSwept(t.Context(), r.Flushed().Floor))
		wantBusySurvey(t, name, r)
	})
}

func TestBusyDirectoryServesAndDefragments(t *testing.T) {
	forEachBusySample(t, func(t *testing.T, name string) {
		n := clustertest.New(t, cluster.Options{Size: 1}).Node(0)
		unpack(t, name, n.DataDir)
		run(t, clustertest.Binary(t), "accept", "--keep-revision", "--data-dir", n.DataDir)
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		check(t, n.Start())
		check(t, n.WaitHealthy(ctx))
		s := &server{n, t, ctx}
		wantBusySurvey(t, name, s)
		s.tell(&pb.DefragmentRequest{})
		wantBusySurvey(t, name, s)
	})
}

func wantBusySurvey(t *testing.T, name string, s store) {
	t.Helper()
	want, err := os.ReadFile(filepath.Join("testdata", name+".txt"))
	check(t, err)
	if diff := cmp.Diff(string(want), busySurvey(t, s)); diff != "" {
		t.Fatalf("(-as written +as read):\n%s", diff)
	}
}

// busySurvey digests the keys at three revisions, and all events.
func busySurvey(t *testing.T, s store) string {
	var hash pb.HashKVResponse
	check(t, s.ask(&pb.HashKVRequest{}, &hash))
	floor, newest := hash.CompactRevision, hash.HashRevision
	var out strings.Builder
	fmt.Fprintf(&out, "revisions %d to %d: hash %x\n", floor, newest, hash.Hash)
	for _, revision := range []int64{floor, (floor + newest) / 2, newest} {
		var reply pb.RangeResponse
		check(t, s.ask(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Revision: revision}, &reply))
		digest := sha256.New()
		for _, kv := range reply.Kvs {
			fmt.Fprintln(digest, describe(kv))
		}
		fmt.Fprintf(&out, "at %d: %d keys, %x\n", revision, reply.Count, digest.Sum(nil))
	}
	events, digest := s.events(floor, newest), sha256.New()
	for _, e := range events {
		fmt.Fprintln(digest, e.Type, describe(e.Kv), describe(e.PrevKv))
	}
	fmt.Fprintf(&out, "%d events, %x\n", len(events), digest.Sum(nil))
	return out.String()
}
