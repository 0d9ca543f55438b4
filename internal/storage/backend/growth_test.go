package backend

import (
	"testing"
	"time"

	"github.com/swapline/swapline/internal/memory"
)

func TestFlushesGrowOnlyUnderAHeavyLoadOfSmallWrites(t *testing.T) {
	l, now := defaultLimits, time.Now()
	var g growth
	replaying := false
	// load makes flushes of changes that come at a rate, and write so many bytes of pages for each hundred.
	load := func(flushes, bytesPerSecond, pagePercent int) int {
		for range flushes {
			changes := l.flushBytes + g.bytes()
			now = now.Add(time.Duration(changes) * time.Second / time.Duration(bytesPerSecond))
			g.follow(l, flushReport{now, changes, int64(changes * pagePercent / 100), replaying})
		}
		return g.bytes()
	}
	if added := load(20, 10<<20, 50); added != 0 {
		t.Errorf("a light load added %d bytes", added)
	}
	if added := load(20, 200<<20, 1); added != 0 {
		t.Errorf("large values added %d bytes", added)
	}
	if added := load(1, 200<<20, 50); added > l.flushBytes/4 {
		t.Errorf("one flush added %d bytes", added)
	}
	if added, most := load(20, 200<<20, 50), memory.Spare(l.flushGrowth); int64(added) != most {
		t.Errorf("a heavy load added %d bytes, and not %d", added, most)
	}
	if added := load(2, 10<<20, 50); added != 0 {
		t.Errorf("%d bytes are left after it", added)
	}
	replaying = true
	if added := load(4, 200<<20, 50); added > l.flushBytes/4 {
		t.Errorf("a short replay added %d bytes", added)
	}
	if added, most := load(6, 200<<20, 150), memory.Spare(l.flushGrowth); int64(added) != most {
		t.Errorf("a replay into a large index added %d bytes, and not %d", added, most)
	}
	inherited := g.bytes()
	if g.last = (time.Time{}); load(1, 200<<20, 50) != inherited {
		t.Errorf("a generation's first flush left %d bytes of %d", g.bytes(), inherited)
	}
}
