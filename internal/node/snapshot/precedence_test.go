package snapshot

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyTheStartOfATransferGivesWay(t *testing.T) {
	const frames = 2 * int(givingWayTime/givingWayPause)
	whole := splitFrames(t, newDonor(t, 1000).record(t))
	pieces := []frame{whole[0]}
	for _, f := range whole[1 : len(whole)-1] {
		if f.kind == packedFrame {
			var err error
			f, err = unpack(f, new([]byte))
			check(t, err)
		}
		for at, size := 0, max(len(f.body)/frames, 1); at < len(f.body); at += size {
			pieces = append(pieces, frame{f.kind, f.offset + int64(at), f.body[at:min(at+size, len(f.body))]})
		}
	}
	stream := joinFrames(append(pieces, whole[len(whole)-1])...)
	for urgentFor, want := range map[time.Duration]time.Duration{0: 0, time.Second: time.Second, time.Hour: givingWayTime} {
		synctest.Test(t, func(t *testing.T) {
			r, began := newReplica(t), time.Now()
			r.receiver.GiveWayTo(func() bool { return time.Since(began) < urgentFor })
			file, err := r.fetchStream(stream)
			check(t, err)
			defer file.Discard()
			if took := time.Since(began); took != want { // by synctest's clock
				t.Errorf("beside %v of urgent work, the transfer took %v and not %v", urgentFor, took, want)
			}
		})
	}
}
