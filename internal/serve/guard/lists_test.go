package guard

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
)

// A listModel is a replica on which each list holds one byte of a pool for a time.
type listModel struct {
	gate *listGate
	pool *memory.Pool
}

func (m listModel) list(t *testing.T, user string, takes time.Duration) (waited time.Duration, _ error) {
	var ticket Ticket
	began := time.Now()
	if err := m.gate.admit(t.Context(), &ticket, user, state.Credential{CommonName: user}, m.pool); err != nil {
		return time.Since(began), err
	}
	defer m.gate.leave(&ticket)
	waited, account := time.Since(began), m.pool.NewAccount()
	account.Add(1)
	defer account.Add(-1)
	time.Sleep(takes)
	return waited, nil
}

// burst returns a function that waits for so many lists of one user's, and counts those that were refused.
func (m listModel) burst(t *testing.T, lists int, takes time.Duration) (refused func() int64) {
	var (
		all   sync.WaitGroup
		count atomic.Int64
	)
	for range lists {
		all.Go(func() {
			if _, err := m.list(t, "noisy", takes); errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
				count.Add(1)
			}
		})
	}
	synctest.Wait()
	return func() int64 {
		all.Wait()
		time.Sleep(2 * idleTime)
		m.gate.mu.Lock()
		defer m.gate.mu.Unlock()
		if len(m.gate.users)+m.gate.waiting > 0 {
			t.Errorf("the gate still has %d users and %d waiting lists", len(m.gate.users), m.gate.waiting)
		}
		return count.Load()
	}
}

// Promises: access-18.
func TestAFloodOfListsLeavesMemoryToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := listModel{&New(Options{Partial: true}).lists, memory.NewPool(100)}
		refused := m.burst(t, 1000, time.Minute)
		time.Sleep(time.Second)
		if waited, err := m.list(t, "modest", 0); waited > 0 || err != nil || m.pool.Used() != floodLists {
			t.Errorf("another user waited %v and got %v, beside %d lists", waited, err, m.pool.Used())
		}
		if got := refused(); got != 1000-floodLists {
			t.Errorf("%d were refused", got)
		}
	})
}

func TestListsThatHarmNobodyAreNotHeldBack(t *testing.T) {
	for _, c := range []struct {
		company bool
		memory  int64
		after   time.Duration
	}{{false, 100, 0}, {true, 1 << 20, 150 * time.Millisecond}} {
		synctest.Test(t, func(t *testing.T) {
			m := listModel{&New(Options{Partial: c.company}).lists, memory.NewPool(c.memory)}
			refused := m.burst(t, 1000, time.Minute)
			if time.Sleep(c.after); m.pool.Used() != 1000 {
				t.Errorf("%+v: %d have begun", c, m.pool.Used())
			}
			if got := refused(); got > 0 {
				t.Errorf("%+v: %d were refused", c, got)
			}
		})
	}
}

func TestAUserWhoOnlyListsFindsCompanyAtAnyTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, noisy := New(Options{}), state.Credential{CommonName: "noisy"}
		for range 3 {
			time.Sleep(companyTime)
			if g.Accompanied("noisy", noisy) {
				t.Fatal("it is its own company")
			}
		}
		if g.company.awaits(noisy) || !g.company.awaits(state.Credential{CommonName: "reader"}) {
			t.Error("the guard does not listen for just the reads of others")
		}
		g.company.meet(state.Writers{Last: "modest"})
		if !g.Accompanied("noisy", noisy) {
			t.Error("another user went unnoticed")
		}
	})
}
