package fair

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// offer sends a user's writes to the first replica at a rate, whatever the replies.
// It returns what waits for them, and gives their times in order. A refusal counts as an hour.
func (m *model) offer(user string, rate int, length time.Duration) (await func() []time.Duration) {
	var all sync.WaitGroup
	took := make([]time.Duration, int(float64(rate)*length.Seconds()))
	began := time.Now()
	all.Go(func() {
		for i := range took {
			due := began.Add(time.Duration(i) * time.Second / time.Duration(rate))
			time.Sleep(time.Until(due))
			all.Go(func() {
				took[i] = time.Hour
				if m.write(m.queues[0], user) == nil {
					took[i] = time.Since(due)
				}
			})
		}
	})
	return func() []time.Duration {
		all.Wait()
		slices.Sort(took)
		return took
	}
}

// newCrowdedModel takes 3 ms for a write alone, and 21 ms at 6,000 a second. It can carry 10,000.
func newCrowdedModel() *model {
	m := newModel(3*time.Millisecond, 100*time.Microsecond)
	m.crowding = 150 * time.Microsecond
	return m
}

func TestALoadThatSlowsWritesIsHeldBackOnlyOnce(t *testing.T) {
	const rate, length = 6000, 9 * time.Second
	for _, users := range []int{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			m := newCrowdedModel()
			defer m.offer("modest", 50, time.Second+length)()
			m.offer("early", 1000, time.Second)()
			var loads []func() []time.Duration
			for user := range users {
				loads = append(loads, m.offer(fmt.Sprint("busy-", user), rate/users, length))
			}
			for _, await := range loads {
				took := await()
				p75, longest := took[len(took)*3/4], took[len(took)-1]
				t.Logf("one of %d users: p75 %v, longest %v", users, p75, longest)
				if p75 > 25*time.Millisecond || longest > 500*time.Millisecond {
					t.Fail()
				}
			}
		})
	}
}

func TestNoneOfManyEqualLoadsIsHeldBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const users = 8
		m := newModel(3*time.Millisecond, 10*time.Microsecond)
		m.crowding = 250 * time.Microsecond
		m.offer("early", 1000, time.Second)()
		var loads []func() []time.Duration
		for user := range users {
			loads = append(loads, m.offer(fmt.Sprint("busy-", user), 1400, 2*time.Second))
		}
		for _, await := range loads {
			took := await()
			if longest := took[len(took)-1]; longest > 70*time.Millisecond {
				t.Errorf("a write took %v", longest)
			}
		}
	})
}

// A flood whose client is the limit comes at an even rate, until all of its writes are outstanding.
//
// Promises: access-16.
func TestAFloodFromASlowClientIsNoLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writers, length = 1500, 4 * time.Second
		m := newCrowdedModel()
		m.offer("early", 1000, time.Second)()
		modest := m.offer("modest", 50, length)
		var flood sync.WaitGroup
		outstanding := make(chan struct{}, writers)
		for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(time.Second / 6000) {
			outstanding <- struct{}{}
			flood.Go(func() {
				_ = m.write(m.queues[0], "noisy") // it may be refused
				<-outstanding
			})
		}
		flood.Wait()
		beside := modest()
		if median := beside[len(beside)/2]; median > 4*m.commit {
			t.Errorf("another user's median write took %v", median)
		}
	})
}

// besideARisingFlood returns another user's median write in the flood's last three seconds, in commits.
// So many of its 5,000 writers give up just after the last has begun.
func besideARisingFlood(t *testing.T, length time.Duration, quitters int) (commits float64) {
	synctest.Test(t, func(*testing.T) {
		const writers, last = 5000, 3 * time.Second
		m := newModel(3*time.Millisecond, 200*time.Microsecond)
		modest := m.offer("modest", 50, length-last)
		var flood sync.WaitGroup
		began := time.Now()
		for i := range writers {
			end := began.Add(length)
			if i < quitters {
				end = began.Add(1400 * time.Millisecond)
			}
			time.Sleep(time.Second / writers)
			flood.Go(func() {
				for time.Now().Before(end) {
					_ = m.write(m.queues[0], "noisy") // it may be refused
				}
			})
		}
		modest()
		beside := m.offer("modest", 50, last)()
		flood.Wait()
		commits = float64(beside[len(beside)/2]) / float64(m.commit)
	})
	return commits
}

// Promises: access-16.
func TestAFloodThatRoseLikeALoadIsHeldBack(t *testing.T) {
	if commits := besideARisingFlood(t, 14*time.Second, 0); commits > 5 {
		t.Errorf("another user's median write took %.0f commits", commits)
	}
}

// Promises: access-16.
func TestAFloodThatShrinksOnceIsHeldBackToo(t *testing.T) {
	if commits := besideARisingFlood(t, 20*time.Second, 2000); commits > 5 {
		t.Errorf("another user's median write took %.0f commits", commits)
	}
}

// Promises: access-16.
func TestALargeFloodSparesOthersFromItsStart(t *testing.T) {
	if commits := besideARisingFlood(t, 4*time.Second, 0); commits > 5 {
		t.Errorf("another user's median write took %.0f commits", commits)
	}
}

// Promises: access-16.
func TestALoadThatTheClusterCannotCarryIsHeldBackUntilItCan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const length = 8 * time.Second
		m := newCrowdedModel()
		modest, tooMuch := m.offer("modest", 50, length), m.offer("busy", 15_000, length)
		time.Sleep(length)
		recovering := m.offer("busy", 6000, 5*time.Second)
		time.Sleep(5 * time.Second)
		after := m.offer("busy", 6000, time.Second)()
		tooMuch()
		recovering()

		beside := modest()
		if median := beside[len(beside)/2]; median > 5*m.commit {
			t.Errorf("another user's median write took %v", median)
		}
		if longest := after[len(after)-1]; longest > 25*time.Millisecond {
			t.Errorf("5 s after the overload, a write took %v", longest)
		}
	})
}

// Promises: access-16.
func TestALoadThatTurnsIntoAFloodIsHeldBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newCrowdedModel()
		modest := m.offer("modest", 50, 3*time.Second)
		m.offer("noisy", 1000, time.Second)()
		m.offer("noisy", 6000, 2*time.Second)()
		modest()
		m.crowding = 0
		_, median := m.flood(t, 3000, "modest")
		if besideLoad := 21 * time.Millisecond; median > 3*besideLoad {
			t.Errorf("another user's median write took %v", median)
		}
	})
}
