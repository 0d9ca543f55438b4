package token

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestMostSlotsCloseWhileReadsAreStrained(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const most, hashTime = 8, 55 * time.Millisecond
		var (
			strained atomic.Bool
			hashing  atomic.Int32
			logins   sync.WaitGroup
		)
		defer logins.Wait()
		s := newSlots(most, strained.Load)
		for range 200 {
			logins.Go(func() {
				_ = s.hold(t.Context(), func() error { // which does not end
					hashing.Add(1)
					defer hashing.Add(-1)
					time.Sleep(hashTime)
					return nil
				})
			})
		}
		for _, want := range []int32{most, most / sureShare, most} {
			strained.Store(want < most)
			time.Sleep(3 * hashTime)
			if synctest.Wait(); hashing.Load() != want {
				t.Errorf("%d hash at once, want %d", hashing.Load(), want)
			}
		}
	})
}
