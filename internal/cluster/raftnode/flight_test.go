package raftnode

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A modelFollower is behind a link, and acknowledges what had arrived when a sync began.
type modelFollower struct {
	linkRate        int // bytes a second
	roundTrip, sync time.Duration
}

// catchUp sends appends of one size for ten simulated seconds. It returns the MiB acknowledged a second, and the most bytes in flight.
func (m modelFollower) catchUp(f flight, size int) (rate, most int) {
	const seconds = 10
	var (
		arrivals            []time.Duration
		linkFree, syncEnds  time.Duration
		match, beingWritten uint64
	)
	data := make([]byte, size)
	for now := time.Duration(0); now < seconds*time.Second; now += time.Millisecond {
		if now >= syncEnds {
			match, syncEnds = beingWritten, now+m.sync
			for int(beingWritten) < len(arrivals) && arrivals[beingWritten] <= now {
				beingWritten++
			}
		}
		for f.acknowledge(match, time.Unix(0, 0).Add(now)); f.hasRoom(); most = max(most, f.bytes) {
			linkFree = max(linkFree, now) + time.Duration(size)*time.Second/time.Duration(m.linkRate)
			arrivals = append(arrivals, linkFree+m.roundTrip)
			f.add([]*raftpb.Entry{{Index: new(uint64(len(arrivals))), Data: data}})
		}
	}
	return int(match) * size >> 20 / seconds, most
}

func TestACatchUpOutrunsHeavyWritesThoughAnswersAreSlow(t *testing.T) {
	for name, follower := range map[string]modelFollower{
		"a busy disk":    {linkRate: 1 << 30, sync: 45 * time.Millisecond},
		"a distant zone": {linkRate: 1 << 30, roundTrip: 70 * time.Millisecond, sync: time.Millisecond},
	} {
		// 60,000 writes of 1.4 KB are 85 MiB a second.
		if rate, _ := follower.catchUp(flight{widest: widestCatchUp}, catchUpBytes); rate < 160 {
			t.Errorf("%s: %d MiB/s", name, rate)
		}
	}
}

func TestACatchUpBoundsWhatItQueues(t *testing.T) {
	const large = 1536 << 10
	quick, slow := modelFollower{linkRate: 1 << 30, sync: 45 * time.Millisecond}, modelFollower{linkRate: 5 << 20, sync: time.Millisecond}
	for name, c := range map[string]struct {
		follower           modelFollower
		widest, size, want int
	}{
		"a slow link":              {slow, widestCatchUp, catchUpBytes, catchUpWindow * catchUpBytes},
		"the link with heartbeats": {quick, 0, catchUpBytes, catchUpWindow * catchUpBytes},
		"a quick link":             {quick, widestCatchUp, catchUpBytes, widestCatchUp},
		"large entries":            {quick, widestCatchUp, large, catchUpWindow * large},
	} {
		if _, most := c.follower.catchUp(flight{widest: c.widest}, c.size); most != c.want || most >= outboxBytes {
			t.Errorf("%s: %d bytes in flight, want %d", name, most, c.want)
		}
	}
}
