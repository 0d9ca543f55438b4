package guard

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/state"
)

// A model is a cluster that takes a fixed time for each commit, and does the work of one write at a time.
type model struct {
	commit, work time.Duration
	bytes        int
	gates        []*gate
	// crowding is added to a write for each that began in the last crowdTime, as on processors that are nearly full.
	crowding time.Duration

	mu        sync.Mutex
	busyUntil time.Time
	recent    []time.Time
}

const crowdTime = 20 * time.Millisecond

func newModel(commit, work time.Duration) *model {
	m := &model{commit: commit, work: work}
	for range 3 {
		m.gates = append(m.gates, &New(Options{}).gate)
	}
	return m
}

func (m *model) write(at *gate, user string) error {
	var ticket Ticket
	w := blockedWaiter{context.Background(), make(chan error, 1)}
	at.enter(&ticket, user, state.Credential{CommonName: user}, m.bytes, w)
	if err := <-w.turn; err != nil {
		return err
	}
	m.mu.Lock()
	m.busyUntil = time.Now().Add(max(time.Until(m.busyUntil), 0) + m.work)
	m.recent = append(m.recent, time.Now())
	for time.Since(m.recent[0]) > crowdTime {
		m.recent = m.recent[1:]
	}
	took := time.Until(m.busyUntil) + m.commit + time.Duration(len(m.recent))*m.crowding
	m.mu.Unlock()
	time.Sleep(took)
	for _, g := range m.gates {
		g.meet(state.Writers{Last: user})
	}
	at.leave(&ticket)
	return nil
}

// flood returns the share of the cluster that a flood gets, and the median write of the given user beside it.
func (m *model) flood(t *testing.T, writers int, beside string) (share float64, median time.Duration) {
	var (
		served atomic.Int64
		all    sync.WaitGroup
		took   []time.Duration
	)
	length := 4*time.Second + 200*m.commit
	end := time.Now().Add(length)
	for i := range writers {
		all.Go(func() {
			for m.write(m.gates[i%len(m.gates)], "noisy") == nil && time.Now().Before(end) {
				served.Add(1)
			}
		})
	}
	for ; time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		began := time.Now()
		if err := m.write(m.gates[0], beside); err != nil {
			t.Error(err)
		}
		took = append(took, time.Since(began))
	}
	all.Wait()
	for _, g := range m.gates {
		if len(g.users)+g.waiting > 0 {
			t.Errorf("a gate still has %d users and %d waiting writes", len(g.users), g.waiting)
		}
	}
	slices.Sort(took)
	return float64(served.Load()) * float64(m.work) / float64(length), took[len(took)/2]
}

// Promises: access-16.
func TestAFloodSparesOthersAndKeepsTheClusterBusy(t *testing.T) {
	for _, c := range []struct{ commit, work time.Duration }{
		{2 * time.Millisecond, 100 * time.Microsecond}, {20 * time.Millisecond, 200 * time.Microsecond}, {80 * time.Millisecond, 500 * time.Microsecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			share, median := newModel(c.commit, c.work).flood(t, 3000, "modest")
			if t.Logf("%v: share %.2f, median %v", c, share, median); share < 0.8 || median > 4*c.commit+2*time.Millisecond {
				t.Fail()
			}
		})
	}
}

func TestALoadThatTheClusterCanCarryDoesNotPileUp(t *testing.T) {
	for _, c := range []struct {
		rate, bytes int
		stall       time.Duration
	}{{1000, 100, 0}, {6000, 100, 0}, {500, 100 << 10, 0}, {1000, 100, time.Second}, {6000, 100, time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			m, took := newModel(80*time.Millisecond, 50*time.Microsecond), make([]time.Duration, 12*c.rate)
			m.bytes = c.bytes
			time.AfterFunc(3*time.Second, func() {
				m.mu.Lock()
				defer m.mu.Unlock()
				m.busyUntil = time.Now().Add(c.stall)
			})
			var all sync.WaitGroup
			for i := range took {
				user := "busy"
				if time.Sleep(time.Second / time.Duration(c.rate)); i%100 == 0 {
					user = "modest"
				}
				all.Go(func() {
					began := time.Now()
					if took[i] = time.Hour; m.write(m.gates[0], user) == nil {
						took[i] = time.Since(began)
					}
				})
			}
			all.Wait()
			slices.Sort(took)
			median, longest := took[len(took)/2], took[len(took)-1]
			if t.Logf("%v: median %v, longest %v", c, median, longest); median > m.commit*11/10 || longest > 3*m.commit+c.stall {
				t.Fail()
			}
		})
	}
}

func TestAUserWhoIsAloneIsNotHeldBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(2*time.Millisecond, 100*time.Microsecond)
		if share, _ := m.flood(t, 3000, "noisy"); share < 0.99 || m.gates[0].bound != nil {
			t.Errorf("it got %.2f of the cluster", share)
		}
		company := &m.gates[0].company
		if company.awaits(state.Credential{CommonName: "noisy"}) || !company.awaits(state.Credential{CommonName: "reader"}) {
			t.Error("the gate does not listen for just the reads of others")
		}
	})
}

type countedWaiter struct{ passed, refused int }

func (w *countedWaiter) Gone() bool { return false }

func (w *countedWaiter) Proceed(refusal error) {
	if refusal == nil {
		w.passed++
	} else {
		w.refused++
	}
}

func TestATorrentIsRefusedAndLeavesRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, tickets := &New(Options{Partial: true}).gate, make([]Ticket, 30_000)
		var noisy, modest countedWaiter
		for i := range tickets {
			g.enter(&tickets[i], "noisy", state.Credential{}, 100, &noisy)
		}
		g.enter(new(Ticket), "modest", state.Credential{}, 1<<20, &modest)
		if noisy.passed != torrentUnits || g.waiting != mostWaiting/2 || modest.passed != 1 {
			t.Fatalf("the torrent has %+v with %d waiting, and the other user %+v", noisy, g.waiting, modest)
		}
		time.Sleep(longestWait + time.Second)
		if g.leave(&tickets[0]); noisy.passed+noisy.refused != len(tickets) {
			t.Errorf("after the longest wait, the torrent has %+v", noisy)
		}
	})
}

// A write may then wait 3 s more for the leader's window, and clients mostly allow 5 s in all.
func TestAWriteThatWaitsAtTheGateIsRefusedInTime(t *testing.T) {
	var fault error
	synctest.Test(t, func(t *testing.T) {
		g, tickets := &New(Options{Partial: true}).gate, make([]Ticket, 30_000)
		var noisy, modest countedWaiter
		for i := range tickets {
			g.enter(&tickets[i], "noisy", state.Credential{}, 100, &noisy)
		}
		g.enter(new(Ticket), "modest", state.Credential{}, 100, &modest)
		time.Sleep(4 * time.Second)
		g.leave(&tickets[0])
		if undecided := len(tickets) - noisy.passed - noisy.refused; undecided > 0 {
			fault = fmt.Errorf("%d writes are still waiting after 4 s", undecided)
		}
	})
	knownbug.Fails(t, fault)
}

// A replica that has taken the cluster for slow probes for longer than the others, which are flooded again by its end.
func TestAProbeGoesByTheTimeThatAllReplicasHadInCommon(t *testing.T) {
	const quick, slow = 2 * time.Millisecond, 30 * time.Millisecond
	now := time.Unix(1, 0)
	b := &bound{units: 500, base: slow, probeAt: now, round: round{bound: true}}
	write := func(took time.Duration) { now = now.Add(took); b.observe(now.Add(-took), now) }
	write(slow)
	for write(quick); b.probing; {
		write(slow)
	}
	if b.base != quick {
		t.Errorf("a write without the flood is taken to need %v", b.base)
	}
}
