package raftnode

import (
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// catchUpWindow appends may always be unacknowledged: 200 MB/s if an answer takes 20 ms.
	catchUpWindow = 16
	// An answer waits for up to two of the follower's syncs, so on a busy disk that may be less than the cluster writes.
	// The window therefore widens to what the follower has taken in about flightTime, up to widestCatchUp.
	// A slow link delivers little in that time, and so gets no longer queue. See journal/decisions/storage/bytes-for-a-write.md.
	widestCatchUp = 2 * maxInflightBytes
)

// A flight is the appends of a catch-up that have not been acknowledged.
type flight struct {
	widest  int // the bytes that it may grow to, past catchUpWindow appends
	appends []sentAppend
	bytes   int

	taken   float64 // bytes that were acknowledged, each counting less as it ages
	takenAt time.Time
}

type sentAppend struct {
	last  uint64
	bytes int
}

func (f *flight) hasRoom() bool {
	return len(f.appends) < catchUpWindow || f.bytes < min(int(f.taken), f.widest)
}

// add counts an append, which must have entries.
func (f *flight) add(entries []*raftpb.Entry) {
	sent := sentAppend{last: entries[len(entries)-1].GetIndex()}
	for _, e := range entries {
		sent.bytes += len(e.GetData())
	}
	f.appends, f.bytes = append(f.appends, sent), f.bytes+sent.bytes
}

// acknowledge drops the appends that end at or before match.
func (f *flight) acknowledge(match uint64, now time.Time) {
	f.taken *= math.Exp(-now.Sub(f.takenAt).Seconds() / flightTime.Seconds())
	for f.takenAt = now; len(f.appends) > 0 && f.appends[0].last <= match; f.appends = f.appends[1:] {
		f.bytes -= f.appends[0].bytes
		f.taken += float64(f.appends[0].bytes)
	}
}
