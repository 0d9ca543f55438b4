package backend

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

func TestPointReadsAllocateNothing(t *testing.T) {
	r := newReplica(t)
	r.applyTo(5000)
	r.flush()
	r.applyTo(5050)
	keys, window := [][]byte{revisionKey(10), revisionKey(5010), revisionKey(9999)}, NewWindow(make([]byte, 1024))
	if n := testing.AllocsPerRun(1000, func() {
		v := r.Pin()
		defer v.Release()
		for _, key := range keys {
			_, err := v.Record(key, &window)
			check(t, err)
		}
	}); n != 0 {
		t.Fatalf("%v allocations", n)
	}
}

// Go's own preemption would come after 500 of these entries, and a slower machine only lowers the count.
func TestALongScanLetsOtherWorkRun(t *testing.T) {
	const entries, eachTakes, most = 1000, 20 * time.Microsecond, 250
	r := newReplica(t)
	r.applyTo(entries)
	view := r.Pin()
	defer view.Release()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var ran atomic.Bool
	before := 0
	check(t, view.Scan(historyBucket, nil, nil, func(_, _ []byte) bool {
		if before++; before == 1 {
			go ran.Store(true)
		}
		for began := time.Now(); time.Since(began) < eachTakes; {
			continue
		}
		return !ran.Load()
	}))
	if !ran.Load() || before > most {
		t.Errorf("other work waited for %d entries", before)
	}
}
