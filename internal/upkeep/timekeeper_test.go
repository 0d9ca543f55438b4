package upkeep

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// The member on release 6 has had its clock set forward by 15 s, so all its points look that much older.
//
// Promises: restore-9.
func TestAMemberOnRelease6MovesNoRevisionInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var upgraded Timekeeper
		var release6 Timeline
		began := time.Now()
		for second := range int64(60) {
			upgraded.timeline.Note(time.Now(), second, 0)
			release6.Note(time.Now().Add(-15*time.Second), second, 0)
			time.Sleep(time.Second)
		}
		asked := Timekeeper{AskOthers: func(ctx context.Context, take func(time.Time, []byte)) {
			reply, _ := upgraded.Serve(ctx, nil) // it never fails
			take(time.Now(), reply)
			take(time.Now(), release6.Encode(time.Now()))
		}}
		if _, got, err := asked.RevisionAt(t.Context(), began.Add(20500*time.Millisecond)); got != 20 {
			t.Errorf("got revision %d and %v, want 20", got, err)
		}
	})
}
