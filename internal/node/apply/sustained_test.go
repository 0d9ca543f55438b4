package apply

import (
	"context"
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"
)

var history = flag.Int64("history", 500_000, "revisions that BenchmarkSustained keeps")

// BenchmarkSustained times evenly spread puts while old revisions are compacted, so that the flusher, the sweep
// and the cleaner all have to keep up. Give it a count of several times the keys, such as -benchtime 4000000x.
func BenchmarkSustained(b *testing.B) {
	const part = 50_000
	f := &fleet{machine: newMachine(b), value: make([]byte, *valueBytes), revision: 1, modified: make([]int64, *benchKeys)}
	write := func(count int, pick func() int) {
		parts := make(chan []Entry, 1)
		go func() {
			defer close(parts)
			for ; count > 0; count -= part {
				entries := make([]Entry, min(part, count))
				for i := range entries {
					entries[i] = f.entry(f.put(pick()))
				}
				if f.revision > *history && count/part%4 == 0 {
					entries = append(entries, f.entry(&pb.CompactionRequest{Revision: f.revision - *history}))
				}
				parts <- entries
			}
		}()
		for entries := range parts {
			f.run(entries, 200, 16)
		}
		check(b, f.backend.Flush(context.Background()))
	}
	next := -1
	const namespaces = 1000
	write(*benchKeys, func() int { next++; return next%(*benchKeys/namespaces)*namespaces + next/(*benchKeys/namespaces) })
	written := func() float64 {
		self, err := procfs.Self()
		check(b, err)
		io, err := self.IO()
		check(b, err)
		return float64(io.WChar)
	}
	b.Run("put", func(b *testing.B) {
		const quarters = 4
		cpu, bytes := cpuTime(unix.RUSAGE_SELF), written()
		for range quarters {
			began := time.Now()
			write(b.N/quarters, func() int { return rand.IntN(*benchKeys) })
			if file, inUse := f.backend.Size(); b.N >= quarters {
				b.Logf("%.0f writes/s; %d MiB in use of %d", float64(b.N/quarters)/time.Since(began).Seconds(), inUse>>20, file>>20)
			}
		}
		b.ReportMetric(float64(cpuTime(unix.RUSAGE_SELF)-cpu)/float64(b.N), "process-ns/op")
		b.ReportMetric((written()-bytes)/float64(b.N), "disk-B/op")
	})
}
