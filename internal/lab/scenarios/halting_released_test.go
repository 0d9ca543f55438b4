//go:build external

package scenarios

import (
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// The second release drops a scan's pin if the call for a piece is cancelled.
func TestScanOutlastsAHaltOfASecondReleasePeerWithItsPin(t *testing.T) {
	m := startSecondRelease(t, 5, shortLog...)
	f := m.beginFetching(func(f fetching) { m.roll(m.current, f.behind) }, nothing)
	// Links that deliver in bursts would make the peer count as halting, and so be waited for.
	f.SetLinks(f.Others(f.behind), []*node{f.behind}, cluster.Link{BytesPerSecond: 256 << 10, PacketBytes: 1500})
	finish := f.beginScan(f.behind, prefix("filler/"))
	want := f.list(f.leader, prefix("filler/"))
	f.put(f.leader, string(want.Kvs[fillerValues-1].Key), "newer")
	compacted := f.compact(f.leader)
	f.finish()
	f.awaitMetric(f.behind, compactedBelow, float64(compacted))
	peers, resumed := f.Others(f.behind), make(chan struct{})
	for _, n := range peers {
		n.Pause()
	}
	time.AfterFunc(250*time.Millisecond, func() {
		defer close(resumed)
		for _, n := range peers {
			n.Resume()
		}
	})
	defer func() { <-resumed }()
	finish(want)
}
