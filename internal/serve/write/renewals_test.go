package write

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/state"
)

func keepAlivesFrom(first, count int) []state.KeepAlive {
	all := make([]state.KeepAlive, count)
	for i := range all {
		all[i].ID = int64(first + i)
	}
	return all
}

// lineBefore returns a line whose commits call log, and give each lease its ID as its TTL.
func lineBefore(commitTime time.Duration, log func([]state.KeepAlive)) *renewalLine {
	return &renewalLine{
		commitTime: func() time.Duration { return commitTime },
		commit: func(ctx context.Context, all []state.KeepAlive) state.Result {
			log(all)
			return state.Result{TTLs: state.LeaseIDs(all), Err: ctx.Err()}
		},
	}
}

// The applier does 25,000 a second, and is asked for 80,000.
func TestRepeatedKeepAlivesDoNotPileUpBeforeASlowApplier(t *testing.T) {
	const leases, each = 40_000, 40 * time.Microsecond
	synctest.Test(t, func(t *testing.T) {
		applier := make(chan struct{}, 1)
		l := lineBefore(0, func(all []state.KeepAlive) {
			applier <- struct{}{}
			time.Sleep(time.Duration(len(all)) * each)
			<-applier
		})
		all := keepAlivesFrom(1, leases)
		var calls sync.WaitGroup
		for range 8 {
			calls.Go(func() {
				began := time.Now()
				result := l.renew(t.Context(), all)
				if took := time.Since(began); took > 2*time.Second || !slices.Equal(result.TTLs, state.LeaseIDs(all)) {
					t.Errorf("the keep-alives took %v, and got %d TTLs and %v", took, len(result.TTLs), result.Err)
				}
			})
			time.Sleep(500 * time.Millisecond)
		}
		calls.Wait()
	})
}

func TestAKeepAliveSharesOnlyAnEqualRenewalThatIsStillToBeProposed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		proposed := make(chan []state.KeepAlive, 8)
		l := lineBefore(0, func(all []state.KeepAlive) { proposed <- all; time.Sleep(time.Second) })
		var calls sync.WaitGroup
		renew := func(patience time.Duration, want error, all ...state.KeepAlive) {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				if err := l.renew(ctx, all).Err; !errors.Is(err, want) {
					t.Errorf("a renewal of lease %d got %v, want %v", all[0].ID, err, want)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		renew(time.Hour, nil, keepAlivesFrom(1, leastUnderWay)...)
		<-proposed
		repeat, strangers := state.KeepAlive{ID: 1}, state.KeepAlive{ID: 1, Credential: state.Credential{Token: "other"}}
		renew(time.Millisecond, route.ErrUnknown, repeat, state.KeepAlive{ID: 2}) // gone before the next comes
		renew(100*time.Millisecond, route.ErrUnknown, repeat)                     // gone after it
		renew(time.Hour, nil, repeat, repeat)
		renew(time.Hour, nil, strangers)
		calls.Wait()
		if got := <-proposed; !slices.Equal(got, []state.KeepAlive{repeat, strangers}) || len(proposed) > 0 || l.standing() {
			t.Errorf("the log got %v, and %d entries more", got, len(proposed))
		}
	})
}

func TestKeepAlivesThatWaitForASlowDiskHoldUpNoOthers(t *testing.T) {
	const commit = 300 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		l := lineBefore(commit, func([]state.KeepAlive) { time.Sleep(commit) })
		var calls sync.WaitGroup
		for i := range 100 {
			calls.Go(func() {
				began := time.Now()
				if l.renew(t.Context(), keepAlivesFrom(i*1000, 1000)); time.Since(began) != commit {
					t.Errorf("batch %d took %v", i, time.Since(began))
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		calls.Wait()
	})
}
