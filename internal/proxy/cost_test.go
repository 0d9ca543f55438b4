package proxy_test

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// BenchmarkTheProxy gives the median of calls that take turns between a replica under TLS and a proxy in front of it.
// It then gives the proxy's memory, after 200 callers at once have written to a key that 100 streams watch.
func BenchmarkTheProxy(b *testing.B) {
	ctx, c := b.Context(), clustertest.Start(b, cluster.Options{Size: 1, TLS: true})
	front := "http://" + clustertest.FreeAddress(b)
	process := exec.CommandContext(ctx, clustertest.Binary(b), "proxy",
		"--endpoints="+c.Endpoints()[0], "--cacert="+c.CAFile(), "--listen-client-urls="+front)
	if _, err := cluster.StartChild(process, nil); err != nil {
		b.Fatal(err)
	}
	direct := clustertest.Client(b, clientv3.Config{Endpoints: c.Endpoints(), TLS: c.ClientTLS()})
	proxied := clustertest.Client(b, clientv3.Config{Endpoints: []string{front}})
	value := strings.Repeat("v", 500)

	for _, op := range []clientv3.Op{clientv3.OpPut("k", value), clientv3.OpGet("k")} {
		b.Run(fmt.Sprint("put=", op.IsPut()), func(b *testing.B) {
			var times [2][]time.Duration
			for b.Loop() {
				for i, way := range []*clientv3.Client{direct, proxied} {
					began := time.Now()
					if _, err := way.Do(ctx, op); err != nil {
						b.Fatal(err)
					}
					times[i] = append(times[i], time.Since(began))
				}
			}
			for i, way := range []string{"direct", "proxied"} {
				slices.Sort(times[i])
				b.ReportMetric(float64(times[i][len(times[i])/2].Microseconds()), way+"-µs")
			}
			reportMemory(b, process)
		})
	}

	b.Run("flood", func(b *testing.B) {
		for range 100 {
			changes := clientv3.NewWatcher(proxied).Watch(b.Context(), "k")
			go func() {
				for range changes {
				}
			}()
		}
		var callers errgroup.Group
		callers.SetLimit(200)
		for b.Loop() {
			callers.Go(func() error { return errorOf(proxied.Put(ctx, "k", value)) })
		}
		if err := callers.Wait(); err != nil {
			b.Fatal(err)
		}
		reportMemory(b, process)
	})
}

// reportMemory gives the most that has been resident so far, and how much of the present is the program's own file.
func reportMemory(b *testing.B, process *exec.Cmd) {
	found, err := procfs.NewProc(process.Process.Pid)
	if err != nil {
		b.Fatal(err)
	}
	use, err := found.NewStatus()
	if err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(float64(use.VmHWM)/1e6, "peak-MB")
	b.ReportMetric(float64(use.RssFile+use.RssShmem)/1e6, "binary-MB")
}
