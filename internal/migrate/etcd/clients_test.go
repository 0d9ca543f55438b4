package etcd

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAReadingOutlastsALostCallAndHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lost, usual = 7 * time.Second, 30 * time.Millisecond
		own := newTally()
		var underWay atomic.Int64
		call := func(takes time.Duration) {
			began := time.Now()
			err := own.pass(t.Context(), func() error {
				underWay.Add(1)
				defer underWay.Add(-1)
				time.Sleep(takes)
				return nil
			})
			if waited := time.Since(began) - takes; err != nil || waited > usual {
				t.Errorf("a call was held back for %v, and gave %v", waited, err)
			}
		}
		var calls sync.WaitGroup
		defer calls.Wait()
		calls.Go(func() { call(lost) })
		calls.Go(func() {
			for range 2 * lost / usual {
				call(usual)
			}
		})
		synctest.Wait()
		if err := own.atRest(t.Context(), func(context.Context) error {
			if underWay.Load() > 0 {
				t.Error("a call is under way during the reading")
			}
			return nil
		}); err != nil {
			t.Error(err)
		}
	})
}
