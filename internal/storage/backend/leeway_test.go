package backend

import (
	"testing"
	"time"
)

func TestLeewayFollowsAHeavyLoadWithinItsBounds(t *testing.T) {
	const ample = 1 << 40
	var l leeway
	now := time.Now()
	load := func(seconds, bytesPerSecond int) (bytes int64) {
		for range seconds {
			now = now.Add(time.Second)
			bytes = l.after(bytesPerSecond, now, ample, ample)
		}
		return bytes
	}
	if bytes := load(100, 10<<20); bytes != 0 {
		t.Errorf("a light load has %d bytes", bytes)
	}
	if bytes := load(100, 66<<20); bytes < 900<<20 || bytes > 1100<<20 {
		t.Errorf("a heavy load has %d bytes", bytes)
	}
	if byData, byDisk := l.after(0, now, 1000, ample), l.after(0, now, ample, 1000); byData != 500 || byDisk != 250 {
		t.Errorf("a small file has %d bytes, and one on a small disk %d", byData, byDisk)
	}
	if bytes := load(30, 0); bytes != 0 {
		t.Errorf("%d bytes are left after the load", bytes)
	}
}
