package raftlog

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"
)

// writeBatches syncs batches of count entries while more returns true.
func writeBatches(b *testing.B, l *Log, count, size int, more func() bool) {
	data := entry(1, 1, size).GetData()
	entries := make([]*raftpb.Entry, count)
	for index, _ := l.LastIndex(); more(); {
		for i := range entries {
			index++
			entries[i] = &raftpb.Entry{Index: new(index), Term: new(uint64(1)), Data: data}
		}
		l.Append(entries, nil)
		must(b, l.Sync())
	}
}

func BenchmarkSync(b *testing.B) {
	for _, count := range []int{1, 16, 256} {
		b.Run(fmt.Sprintf("%dx1KB", count), func(b *testing.B) {
			l := open(b, b.TempDir())
			defer l.Close()
			b.SetBytes(int64(count) << 10)
			b.ReportAllocs()
			writeBatches(b, l, count, 1<<10, b.Loop)
		})
	}
}

// BenchmarkSteadySync writes 9 MB a second in 330 syncs, to a log that is trimmed to 32 MB.
func BenchmarkSteadySync(b *testing.B) {
	const count, size, every = 18, 1500, 3 * time.Millisecond
	l := open(b, b.TempDir())
	defer l.Close()
	tick, batches := time.NewTicker(every), 0
	defer tick.Stop()
	var began time.Time
	var busy time.Duration
	paced := func() {
		busy += time.Since(began)
		if batches++; batches%330 == 0 {
			l.Trim(l.KeepFrom(32 << 20))
		}
		<-tick.C
		began = time.Now()
	}
	writeBatches(b, l, count, size, func() bool { paced(); return batches < 6000 })
	before := processIO(b)
	busy, began = 0, time.Now()
	writeBatches(b, l, count, size, func() bool { paced(); return b.Loop() })
	b.ReportMetric(busy.Seconds()*1e6/float64(b.N), "us/sync")
	b.ReportMetric(float64(processIO(b).WChar-before.WChar)/float64(b.N*count*size), "written/logged")
}

func processIO(b *testing.B) procfs.ProcIO {
	self, err := procfs.Self()
	must(b, err)
	io, err := self.IO()
	must(b, err)
	return io
}

func BenchmarkOpen512MB(b *testing.B) {
	dir := b.TempDir()
	l := open(b, dir)
	written := 0
	writeBatches(b, l, 32, 1<<10, func() bool { written += 32 << 10; return written <= 512<<20 })
	must(b, l.Close())
	for _, cache := range []string{"warm", "cold"} {
		b.Run(cache, func(b *testing.B) {
			before := processIO(b)
			defer func() { b.ReportMetric(float64(processIO(b).RChar-before.RChar)/1e6/float64(b.N), "read-MB") }()
			for b.Loop() {
				l := open(b, dir)
				b.StopTimer()
				for _, s := range l.keeper.all() {
					if cache == "cold" {
						must(b, unix.Fadvise(int(s.file.Fd()), 0, 0, unix.FADV_DONTNEED))
					}
				}
				must(b, l.Close())
				b.StartTimer()
			}
		})
	}
}
