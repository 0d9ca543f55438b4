package torture_test

import (
	"path/filepath"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/history"
	"github.com/swapline/swapline/internal/lab/torture"
)

func TestRecordingAClusterThatWasJustCompacted(t *testing.T) {
	endpoints := clustertest.Start(t, cluster.Options{Size: 1}).Endpoints()
	client := clustertest.Client(t, clientv3.Config{Endpoints: endpoints})
	const floor = 37
	for range floor + 5 {
		_, err := client.Put(t.Context(), "earlier", "value")
		must(t, err)
	}
	_, err := client.Compact(t.Context(), floor)
	must(t, err)

	path := filepath.Join(t.TempDir(), "history.jsonl.gz")
	must(t, torture.Record(t.Context(), torture.Remote{
		Load: torture.Load{Seed: 1, Rate: 300}, Endpoints: endpoints, Path: path, Duration: time.Second, Began: func() {},
	}))
	recorded, err := history.Load(path)
	must(t, err)
	if recorded.Floor != floor {
		t.Errorf("the history starts at floor %d, want %d", recorded.Floor, floor)
	}
	if report := history.Check(recorded); !report.Passed() {
		t.Error(report)
	}
}

func TestRecordingAClusterWithAPartialReplicaAmongItsEndpoints(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{Size: 2})
	partial, err := c.AddPartialReplica("torture/")
	must(t, err)
	must(t, partial.WaitHealthy(t.Context()))

	path, endpoints := filepath.Join(t.TempDir(), torture.HistoryFile), []string{c.Node(0).ClientURL, partial.ClientURL, c.Node(1).ClientURL}
	must(t, torture.Record(t.Context(), torture.Remote{
		Load: torture.Load{Seed: 1, Rate: 300}, Endpoints: endpoints, Path: path, Duration: time.Second, Began: func() {},
	}))
	report, err := torture.Check(path)
	must(t, err)
	if !report.Passed() || report.Counts[history.HashesCompared] < 2 {
		t.Errorf("want a pass, with the voters' hashes compared:\n%v", report)
	}
}
