package vfs

import (
	"testing"
	"time"
)

// A modelDisk serves one request at a time, in order. Its latency, as that of a link, holds up no other request.
type modelDisk struct {
	rate            float64 // bytes a second
	latency, freeAt time.Duration
}

func (d *modelDisk) write(now time.Duration, bytes int) (done time.Duration) {
	d.freeAt = max(d.freeAt, now) + time.Duration(float64(bytes)/d.rate*float64(time.Second))
	return d.freeAt + d.latency
}

// share runs a writer for each target for ten seconds. It returns their MiB a second, and the queue that is left.
func (d *modelDisk) share(targets ...time.Duration) (rates []int, queue time.Duration) {
	governors := make([]governor, len(targets))
	for i, target := range targets {
		governors[i].target = target
	}
	return d.shareAmong(governors...)
}

func (d *modelDisk) shareAmong(governors ...governor) (rates []int, queue time.Duration) {
	const seconds = 10
	writers := make([]struct {
		governor
		now, sent, done time.Duration
		bytes           int
	}, len(governors))
	for i := range writers {
		writers[i].governor = governors[i]
	}
	for now := time.Duration(0); now < seconds*time.Second; now += 10 * time.Microsecond {
		for i := range writers {
			w := &writers[i]
			if w.now > now {
				continue
			}
			done := d.write(now, w.Piece())
			w.now, w.bytes = max(now, w.done), w.bytes+w.Piece()
			if w.done > 0 {
				w.note(w.now-w.sent, w.now-now)
				w.now += w.Rest(w.now - now)
			}
			w.sent, w.done = now, done
		}
	}
	for _, w := range writers {
		rates = append(rates, w.bytes>>20/seconds)
	}
	return rates, d.freeAt - seconds*time.Second
}

func TestLoneWriterGetsMostOfAnyDisk(t *testing.T) {
	for name, c := range map[string]struct {
		disk  modelDisk
		least int
	}{
		"local":   {modelDisk{rate: 2500 << 20, latency: 50 * time.Microsecond}, 2400},
		"slow":    {modelDisk{rate: 125 << 20, latency: time.Millisecond}, 120},
		"distant": {modelDisk{rate: 500 << 20, latency: 5 * time.Millisecond}, 400},
	} {
		if rates, _ := c.disk.share(BackgroundDelay); rates[0] < c.least {
			t.Errorf("%s: %d MiB/s, want %d", name, rates[0], c.least)
		}
	}
}

func TestWritersThatFillADiskKeepItsQueueShort(t *testing.T) {
	disk := modelDisk{rate: 600 << 20}
	rates, queue := disk.share(BackgroundDelay, FlushDelay, FlushDelay, FlushDelay, FlushDelay)
	// With whole pieces the queue is 33 ms, and each has a fifth.
	if queue > 17*time.Millisecond || rates[0] >= rates[1] {
		t.Errorf("a queue of %v, at %v MiB/s", queue, rates)
	}
}

func TestWriterKeepsItsLeastRateBesideOnesThatNeverGiveWay(t *testing.T) {
	disk := modelDisk{rate: 600 << 20}
	rates, _ := disk.share(BackgroundDelay, time.Hour, time.Hour, time.Hour)
	if rates[0] < leastBulkRate>>20*9/10 || rates[0] >= rates[1] {
		t.Errorf("%v MiB/s", rates)
	}
}

// Five least rates are all that this disk has left beside its logs, so writers that insist on them fill its queue.
func TestWritersThatDoNotInsistLeaveASlowDiskItsShortQueue(t *testing.T) {
	staging, flusher := governor{target: BackgroundDelay}, governor{target: FlushDelay}
	disk := modelDisk{rate: 350 << 20}
	_, long := disk.shareAmong(staging, flusher, flusher, flusher, flusher)
	flusher.Insist(0)
	disk = modelDisk{rate: 350 << 20}
	rates, short := disk.shareAmong(staging, flusher, flusher, flusher, flusher)
	if short > long/4 || rates[0] <= rates[1] {
		t.Errorf("a queue of %v at %v MiB/s, and of %v if all insist", short, rates, long)
	}
}

func TestWriterRestsOnlyAfterAQueueAndAsFarAsItDoesNotInsist(t *testing.T) {
	const queue = 2 * FlushDelay
	g := governor{target: FlushDelay}
	for _, c := range []struct {
		insisted     float64
		waited, want time.Duration
	}{
		{1, queue, 0}, {0.5, queue, restFactor * queue / 2}, {0, queue, restFactor * queue},
		{0, FlushDelay, 0}, {0, time.Minute, longestRest},
	} {
		g.Insist(c.insisted)
		if g.Rest(c.waited) != c.want {
			t.Errorf("insisting on %v, it rests for %v after %v, want %v", c.insisted, g.Rest(c.waited), c.waited, c.want)
		}
	}
}
