package raftlog

import (
	"fmt"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"
)

// writeBatches syncs batches of count entries while more returns true.
func writeBatches(b *testing.B, l *Log, count, size int, more func() bool) {
	data := entry(1, 1, size).GetData()
	entries := make([]*raftpb.Entry, count)
	for index := uint64(0); more(); {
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

func BenchmarkOpen512MB(b *testing.B) {
	dir := b.TempDir()
	l := open(b, dir)
	l.Upgrade()
	written := 0
	writeBatches(b, l, 32, 1<<10, func() bool { written += 32 << 10; return written <= 512<<20 })
	must(b, l.Close())
	for _, cache := range []string{"warm", "cold"} {
		b.Run(cache, func(b *testing.B) {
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
