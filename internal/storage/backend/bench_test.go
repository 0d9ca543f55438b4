package backend

import (
	"math/rand/v2"
	"testing"
)

// BenchmarkDefragment copies an idle file of 100,000 entries of 1.4 KB on average.
func BenchmarkDefragment(b *testing.B) {
	r := newReplica(b, func(l *limits) { l.copyBytes = defaultLimits.copyBytes })
	random := rand.New(rand.NewPCG(1, 0))
	for index := uint64(1); index <= 100_000; {
		batch := r.Begin()
		for end := index + 10_000; index < end; index++ {
			batch.Put(historyBucket, revisionKey(index), make([]byte, int(random.ExpFloat64()*1400)))
			batch.Put(keysBucket, append(make([]byte, 24), revisionKey(index)...), make([]byte, 20))
		}
		batch.SetMark(Mark{Index: index})
		batch.Publish()
		r.flush()
	}
	_, inUse := r.Size()
	b.SetBytes(inUse)
	for b.Loop() {
		check(b, r.Defragment(b.Context()))
		b.StopTimer()
		r.awaitOneFile()
		b.StartTimer()
	}
}
