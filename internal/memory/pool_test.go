package memory

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const mib = 1 << 20

func TestGreedyAccountsLeaveANewcomerItsShare(t *testing.T) {
	const size, step = 256 * mib, 4 << 10
	for _, greedy := range []int{1, 7, 100} {
		pool := NewPool(size)
		accounts := make([]*Account, greedy)
		for i := range accounts {
			accounts[i] = pool.NewAccount()
		}
		for before := int64(-1); pool.Used() != before; {
			before = pool.Used()
			for _, a := range accounts {
				a.Try(step)
			}
		}
		share := int64(size / (greedy + 1))
		if held := accounts[0].held.Load(); held < share-2*step || held > share+2*step {
			t.Errorf("one of %d holds %d, want about %d", greedy, held, share)
		}
		if !pool.NewAccount().Try(share/2 - step) {
			t.Errorf("beside %d greedy accounts, a newcomer was refused", greedy)
		}
	}
}

func TestSpentPoolStillGivesTheAllowance(t *testing.T) {
	pool := NewPool(mib)
	pool.NewAccount().Add(2 * mib)
	if a := pool.NewAccount(); !a.Try(Allowance) || a.Try(1) || a.Affords(1) {
		t.Error("an account got more or less than the allowance")
	}
}

func TestWaitersLeaveRoomAndAreServedInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readers = 100
		pool := NewPool(16 * mib)
		ctx, leave := context.WithCancel(t.Context())
		served, refused := make(chan *Account, readers), make(chan error, readers)
		for range readers {
			go func() {
				a := pool.NewAccount()
				if err := a.Wait(ctx, mib); err != nil {
					refused <- err
				} else {
					served <- a
				}
			}()
		}
		time.Sleep(time.Second)
		if len(served) != 11 {
			t.Fatalf("%d were served at once", len(served))
		}
		if a := pool.NewAccount(); !a.Try(2*mib) || pool.NewAccount().Wait(ctx, Allowance) != nil {
			t.Error("those who wait have crowded out a bystander")
		} else {
			a.Add(-2 * mib)
		}
		for range readers / 2 {
			(<-served).Add(-mib)
		}
		leave()
		if err := <-refused; !errors.Is(err, ErrShort) {
			t.Errorf("an abandoned wait gave %v", err)
		}
		time.Sleep(time.Second)
		if want := int64(len(served))*mib + Allowance; pool.Used() != want {
			t.Errorf("%d bytes are used, want %d", pool.Used(), want)
		}
	})
}

func TestOneClaimAtATimeOutgrowsThePoolAndTakesNothingFromIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(16 * mib)
		first, second := pool.NewAccount().Claim(), pool.NewAccount().Claim()
		for size := int64(mib); size <= 64*mib; size *= 2 {
			if !first.TryGrow(size) {
				t.Fatalf("a claim cannot grow to %d", size)
			}
		}
		if !first.Oversize() || pool.Used() != 0 {
			t.Errorf("oversize is %t, and %d bytes are used", first.Oversize(), pool.Used())
		}
		if second.TryGrow(64 * mib) {
			t.Error("two are oversize")
		}
		go func() {
			time.Sleep(time.Second / 2)
			if !pool.OversizeWanted() {
				t.Error("the holder is not in the way while a claim waits")
			}
			first.Release()
		}()
		if err := second.Await(t.Context(), 64*mib); err != nil {
			t.Error(err)
		}
	})
}

func TestBuiltRepliesStepAsideUpToABound(t *testing.T) {
	const reply = mostAside / 2
	pool := NewPool(1 << 20)
	var claims [4]Claim
	for i := range claims {
		claims[i] = pool.NewAccount().Claim()
		if built := claims[i].TryGrow(2 * reply); built != (i < 3) {
			t.Fatalf("reply %d is built: %t", i, built)
		}
		claims[i].StepAside(reply)
	}
	claims[2].Release()
	ended, cancel := context.WithTimeout(t.Context(), 10*usherPeriod)
	defer cancel()
	if claims[3].TryGrow(LargestClaim()) || claims[3].Await(ended, LargestClaim()) == nil {
		t.Fatal("the largest claim fits beside others")
	}
	claims[0].Release()
	claims[1].Release()
	if !claims[3].TryGrow(LargestClaim()) || pool.Used() != 0 {
		t.Error("their memory has not come back")
	}
}

func TestTwoChargesAtOnceDoNotPassAnAccountsShare(t *testing.T) {
	const size, each = 1 << 20, 300 << 10 // each fits beside the other in the account, or in the pool, but not in both
	account := NewPool(size).NewAccount()
	var holders atomic.Int32
	var all sync.WaitGroup
	for range 2 {
		all.Go(func() {
			for range 200_000 {
				if !account.Try(each) {
					continue
				}
				if holders.Add(1) > 1 {
					t.Error("both were taken")
					return
				}
				holders.Add(-1)
				account.Add(-each)
			}
		})
	}
	all.Wait()
}
