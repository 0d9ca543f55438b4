package apply

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

var (
	benchKeys  = flag.Int("keys", 1_000_000, "keys in the benchmark's file")
	valueBytes = flag.Int("value", 256, "bytes in each of its values")
	cacheBytes = flag.Uint64("cache", 1e9, "bytes of BenchmarkColdFile's file that the kernel may keep in memory")
	keptDir    = flag.String("dir", "", "where BenchmarkColdFile keeps its file between runs")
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

// BenchmarkColdFile times small writes to a file that is larger than the kernel's cache. It needs Linux 6.5.
func BenchmarkColdFile(b *testing.B) {
	dir := cmp.Or(*keptDir, b.TempDir())
	m := newMachineIn(b, dir)
	puts := func(count int, pick func() int) []Entry {
		entries := make([]Entry, count)
		for i := range entries {
			entries[i] = m.entry(&pb.PutRequest{Key: fmt.Appendf(nil, "/machines/%09d/state", pick()), Value: make([]byte, *valueBytes)})
		}
		return entries
	}
	for next := int(m.mark().Revision); next < *benchKeys; {
		m.run(puts(100_000, func() int { next++; return next }), 1000, 8)
	}
	check(b, m.backend.Flush(context.Background()))
	paths, _ := filepath.Glob(filepath.Join(dir, "*.db"))
	file, err := os.Open(paths[0])
	check(b, err)
	defer file.Close()
	const parts = 400
	size, _ := m.backend.Size()
	evict := func(part, count int64) {
		_ = unix.Fadvise(int(file.Fd()), part*size/parts, count*size/parts, unix.FADV_DONTNEED) // only advice
	}
	cached := func(part, count int64) int64 {
		var stat unix.Cachestat_t
		if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{Off: uint64(part * size / parts), Len: uint64(count * size / parts)}, &stat, 0); err != nil {
			b.Error(err)
		}
		return int64(stat.Cache) * int64(os.Getpagesize())
	}
	evict(0, parts)
	var evictor sync.WaitGroup
	defer evictor.Wait()
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	evictor.Go(func() {
		for part := int64(0); wait.Sleep(ctx, 20*time.Millisecond); {
			for excess := cached(0, 0) - int64(*cacheBytes); excess > 0 && ctx.Err() == nil; part++ {
				size, _ = m.backend.Size()
				excess -= cached(part%parts, 1)
				evict(part%parts, 1)
			}
		}
	})
	b.Run("put", func(b *testing.B) {
		entries, began := puts(b.N, func() int { return rand.IntN(*benchKeys) }), time.Now()
		m.run(entries, 60, 16)
		b.ReportMetric(float64(b.N)/time.Since(began).Seconds(), "applied/s")
		check(b, m.backend.Flush(ctx))
		b.ReportMetric(float64(b.N)/time.Since(began).Seconds(), "flushed/s")
	})
}
