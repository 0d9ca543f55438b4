package backend

import (
	"testing"
	"time"

	"github.com/swapline/swapline/internal/storage/btree"
)

func TestLeewayFollowsAHeavyLoadWithinItsBounds(t *testing.T) {
	const ample = 1 << 40
	var l leeway
	now := time.Now()
	load := func(seconds, bytesPerSecond int) (bytes int64) {
		for range seconds {
			now = now.Add(time.Second)
			bytes = l.after(bytesPerSecond, now, ample, ample, ample)
		}
		return bytes
	}
	if bytes := load(100, 10<<20); bytes != 0 {
		t.Errorf("a light load has %d bytes", bytes)
	}
	if bytes := load(100, 66<<20); bytes < 900<<20 || bytes > 1100<<20 {
		t.Errorf("a heavy load has %d bytes", bytes)
	}
	const live = 10 << 30
	usual := l.after(0, now, live, ample, live)
	if bytes := l.after(0, now, live, live, ample); bytes != usual {
		t.Errorf("with no room for a second file it has %d bytes, and not %d", bytes, usual)
	}
	if bytes := l.after(0, now, live, ample, ample); bytes != roomyFactor*usual {
		t.Errorf("with room to spare it has %d bytes, against %d", bytes, usual)
	}
	byData, byDisk := l.after(0, now, 1000, ample, ample), l.after(0, now, ample, 1000, ample)
	if byData != 500 || byDisk != 250 {
		t.Errorf("a small file has %d bytes, and one on a small disk %d", byData, byDisk)
	}
	if bytes := load(30, 0); bytes != 0 {
		t.Errorf("%d bytes are left after the load", bytes)
	}
}

func TestNeitherADipInTheLoadNorARestartLeavesMuchGarbageInExcess(t *testing.T) {
	const live, ample = 10 << 30, 1 << 40
	var l leeway
	now := time.Now()
	second := func(flushed int) int64 {
		now = now.Add(time.Second)
		return l.after(flushed, now, live, ample, ample)
	}
	var before int64
	for range 100 {
		before = second(80 << 20)
	}
	for range 4 {
		second(0)
	}
	if after := second(0); after < before-alarmingExcess {
		t.Errorf("a pause of 5 s takes the leeway from %d bytes to %d", before, after)
	}
	l = inheritedLeeway(btree.Usage{File: live + before, Live: live, Garbage: before}, now)
	if after := second(0); after < before-2*alarmingExcess {
		t.Errorf("a restart takes the leeway from %d bytes to %d", before, after)
	}
	for range 100 {
		before = second(0)
	}
	if before != 0 {
		t.Errorf("%d bytes are left long after the load", before)
	}
}
