package raftnode

import (
	"testing"
	"time"
)

func TestAVoterTellsItsPeersOfItsTimedWait(t *testing.T) {
	r := newRig(t)
	r.drive(func() {
		r.UnprovenWait = time.Minute
		if _, told, err := decodeFrame(r.reporter.report().frame()); err != nil || !told.TimedWait {
			t.Errorf("the report says %+v, %v", told, err)
		}
	})
}
