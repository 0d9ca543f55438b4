package apply

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state"
)

var (
	benchKeys  = flag.Int("keys", 1_000_000, "keys in the benchmark's file")
	valueBytes = flag.Int("value", 256, "bytes in each of its values")
)

// A fleet makes writes to keys such as Kubernetes has. Each comparison holds.
type fleet struct {
	*machine
	value    []byte
	revision int64
	modified []int64
}

func fleetKey(i int) []byte {
	return fmt.Appendf(nil, "/registry/pods/namespace-%04d/pod-%08x", i%1000, uint32(i)*2654435761)
}

func (f *fleet) put(i int) proto.Message {
	f.revision++
	f.modified[i] = f.revision
	return &pb.PutRequest{Key: fleetKey(i), Value: f.value}
}

func (f *fleet) swap(i int) proto.Message {
	seen := f.modified[i]
	return compareAndSwap(f.put(i).(*pb.PutRequest), seen)
}

func cpuTime(who int) time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(who, &usage) // it fails only for a wrong argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measure applies writes in runs of a size, with so many runs waiting. The process's time includes flushing.
func (f *fleet) measure(b *testing.B, write func(int) proto.Message, size, waiting int) {
	entries := make([]Entry, b.N)
	for i := range entries {
		entries[i] = f.entry(write(rand.IntN(*benchKeys)))
	}
	runtime.GC()
	b.ReportAllocs()
	b.ResetTimer()
	began := cpuTime(unix.RUSAGE_SELF)
	own := f.run(entries, size, waiting)
	b.StopTimer()
	check(b, f.backend.Flush(context.Background()))
	b.ReportMetric(float64(own)/float64(b.N), "applier-ns/op")
	b.ReportMetric(float64(cpuTime(unix.RUSAGE_SELF)-began)/float64(b.N), "process-ns/op")
	if got := f.mark().Revision; got != f.revision {
		b.Fatalf("at revision %d, want %d", got, f.revision)
	}
}

// run returns the processor time of the applier's own thread.
func (m *machine) run(entries []Entry, size, waiting int) time.Duration {
	ctx, stop := context.WithCancel(context.Background())
	spent := make(chan time.Duration)
	go func() {
		runtime.LockOSThread()
		began := cpuTime(unix.RUSAGE_THREAD)
		if err := m.Run(ctx, Unobserved{}); err != nil {
			panic(err)
		}
		spent <- cpuTime(unix.RUSAGE_THREAD) - began
	}()
	queued := make(chan struct{}, waiting)
	for from := 0; from < len(entries); from += size {
		queued <- struct{}{}
		m.Enqueue(entries[from:min(from+size, len(entries))], func([]state.Member) { <-queued })
	}
	for range waiting {
		queued <- struct{}{}
	}
	stop()
	return <-spent
}

// BenchmarkApply times writes to evenly chosen keys. Give it a count, such as -benchtime 300000x.
func BenchmarkApply(b *testing.B) {
	f := &fleet{machine: newMachine(b), value: make([]byte, *valueBytes), revision: 1, modified: make([]int64, *benchKeys)}
	entries := make([]Entry, *benchKeys)
	for i := range entries {
		entries[i] = f.entry(f.put(i%(len(entries)/1000)*1000 + i/(len(entries)/1000)))
	}
	f.run(entries, 1000, 8)
	check(b, f.backend.Flush(context.Background()))
	b.Run("put/backlog", func(b *testing.B) { f.measure(b, f.put, 200, 16) })
	b.Run("swap/backlog", func(b *testing.B) { f.measure(b, f.swap, 200, 16) })
	b.Run("swap/batches", func(b *testing.B) { f.measure(b, f.swap, 50, 1) })
	b.Run("swap/alone", func(b *testing.B) { f.measure(b, f.swap, 1, 64) })
}
