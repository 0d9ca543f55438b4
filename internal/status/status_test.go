package status

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func sample(now time.Time) Cluster {
	c := Cluster{Format: Format, ID: "c1", Time: now}
	c.Add(
		Replica{ID: "2", Name: "b", Role: Follower, Term: 3, Applied: 400, Revision: 300, FileBytes: 1 << 20, InUseBytes: 1 << 19,
			Transfer: &Transfer{Phase: "receiving", Started: now.Add(-4 * time.Second), ReceivedBytes: 1 << 29, TotalBytes: 2 << 30},
			Problems: []string{"has not caught up"}},
		Replica{ID: "1", Name: "a", Role: Leader, Term: 3, Applied: 1000, Revision: 900, FileBytes: 2 << 30, InUseBytes: 3 << 29,
			Swaps: []Swap{{Index: 77, Bytes: 1 << 30, Started: now.Add(-32 * time.Second), Staged: now.Add(-30020 * time.Millisecond), Published: now.Add(-30 * time.Second)}}},
		Replica{ID: "3", Name: "<b>\x1b", Role: Unreachable},
	)
	return c
}

func TestTableNamesTheReplicasThatRunAnOlderBuild(t *testing.T) {
	var c Cluster
	c.Add(
		Replica{ID: "1", Name: "a", Role: Leader, ClusterVersion: 3, NewestClusterVersion: 4},
		Replica{ID: "2", Name: "b", Role: Follower, ClusterVersion: 3, NewestClusterVersion: 3},
		Replica{ID: "3", Name: "c", Role: Unreachable},
		Replica{ID: "4", Name: "r\n1", Role: ReadReplica, ClusterVersion: 3, NewestClusterVersion: 3},
		Replica{ID: "5", Name: "r2", Role: ReadReplica, Unasked: true},
	)
	var table strings.Builder
	if err := c.WriteTable(&table); err != nil {
		t.Fatal(err)
	}
	if want := `These replicas run an older build than the others: b, "r\n1".` + "\n"; !strings.HasSuffix(table.String(), want) {
		t.Errorf("the table does not end in %q:\n%s", want, &table)
	}
}

func TestTable(t *testing.T) {
	var table strings.Builder
	if err := sample(time.Now()).WriteTable(&table); err != nil {
		t.Fatal(err)
	}
	const want = `NAME       ID  ROLE         TERM  APPLIED  LAG  REVISION  FILE     IN USE   SWAP
"<b>\x1b"  3   unreachable  -     -        -    -         -        -        -
a          1   leader       3     1000     0    900       2.0 GiB  1.5 GiB  done 30s ago, in 2s
b          2   follower     3     400      600  300       1.0 MiB  512 KiB  receiving, 25% of 2.0 GiB

b: has not caught up
`
	if diff := cmp.Diff(want, table.String()); diff != "" {
		t.Error(diff)
	}
}

func serve(t *testing.T, survey func(context.Context) Cluster) string {
	mux := http.NewServeMux()
	Mount(mux, survey)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

func TestFetchMergesOneClusterAndReportsTheRest(t *testing.T) {
	fixed := func(c Cluster) string { return serve(t, func(context.Context) Cluster { return c }) }
	voter := fixed(sample(time.Now()))
	got, err := Fetch(t.Context(), http.DefaultClient, []string{
		voter,
		fixed(Cluster{ID: "c1", Replicas: []Replica{{ID: "1", Role: Unreachable}, {ID: "3", Name: "c", Role: Follower, Applied: 1001}}}),
		fixed(Cluster{ID: "c2", Replicas: []Replica{{ID: "9", Role: Leader}}}),
		voter + "/elsewhere",
	})
	var lags []uint64
	for _, r := range got.Replicas {
		lags = append(lags, r.Lag)
	}
	if !slices.Equal(lags, []uint64{1, 601, 0}) {
		t.Errorf("got %+v", got.Replicas)
	}
	if err == nil || !strings.Contains(err.Error(), "is in cluster c2, not c1") || !strings.Contains(err.Error(), "status 404") {
		t.Errorf("got %v", err)
	}
}

func TestWatchersShareASurvey(t *testing.T) {
	var surveys atomic.Int64
	url := serve(t, func(context.Context) Cluster {
		surveys.Add(1)
		return Cluster{}
	})
	began := time.Now()
	if _, err := Fetch(t.Context(), http.DefaultClient, slices.Repeat([]string{url}, 50)); err != nil {
		t.Fatal(err)
	}
	if most := 1 + int64(time.Since(began)/freshFor); surveys.Load() > most {
		t.Errorf("%d surveys, want at most %d", surveys.Load(), most)
	}
}

func TestMeasureSortsMethodsIntoReadsAndWrites(t *testing.T) {
	registry := prometheus.NewRegistry()
	latency := promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{Name: latencyMetric, Buckets: []float64{1, 2}}, []string{"grpc_method"})
	for method, seconds := range map[string]float64{"Range": 0.5, "Put": 1.5, "Txn": 3, "Watch": 0.5} {
		latency.WithLabelValues(method).Observe(seconds)
	}
	var replica Replica
	replica.Measure(registry)
	got := replica.Traffic
	if diff := cmp.Diff(&Traffic{Time: got.Time, Bounds: []float64{1, 2}, Reads: []uint64{1, 1, 1}, Writes: []uint64{0, 1, 2}}, got); diff != "" {
		t.Error(diff)
	}
}
