package watch

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/statetest"
)

const (
	electionTimeout = time.Second
	// firstMove is when the streams of a replica that is cut off end.
	firstMove = moveAfter + 2*electionTimeout
)

var errUnreachable = errors.New("unreachable")

// A world is a tended hub, its replica, a leader and two other followers, each
// with a real file. Only the leader applies by itself. Time is synctest's.
type world struct {
	*fixture
	log     [][]proto.Message
	local   *member
	leader  *member
	helpers [2]*member
	// leaderLends answers AskOutside.
	leaderLends *Lender

	leaderless, transferring atomic.Bool
	noLoans                  atomic.Bool  // the leader gives an index, but no peer lends events
	pause                    atomic.Int64 // how long the process is frozen in its next round, which then fails
}

type member struct {
	*statetest.Store
	applied int // of the world's log
	down    atomic.Bool
	delay   atomic.Int64 // of each excerpt, each way
}

func inWorld(t *testing.T, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		other := func() *member { return &member{Store: statetest.New(t)} }
		w := &world{leader: other(), helpers: [2]*member{other(), other()}}
		w.fixture = newFixture(t, time.Second)
		w.leaderLends = &newLender(w.leader.Pin).Lender
		t.Cleanup(w.leaderLends.close)
		w.local = &member{Store: w.Store}
		var tending sync.WaitGroup
		tending.Go(func() { w.hub.Tend(t.Context(), w, electionTimeout) })
		t.Cleanup(func() {
			tending.Wait()
			time.Sleep(2 * MoveGrace) // for the streams that it moved last
		})
		test(w)
	})
}

// Do commits a write.
func (w *world) Do(requests ...proto.Message) state.Result {
	w.log = append(w.log, requests)
	w.leader.applied++
	return w.leader.Do(requests...)
}

func (w *world) Revision() int64 { return w.leader.Revision() }

// replay has a member apply up to so many more entries.
func (w *world) replay(m *member, entries int) {
	for end := min(m.applied+entries, len(w.log)); m.applied < end; m.applied++ {
		m.Do(w.log[m.applied]...)
	}
}

func (w *world) level(members ...*member) {
	for _, m := range members {
		w.replay(m, len(w.log))
	}
}

// install swaps in a file that is so many entries further on.
func (w *world) install(entries int) {
	w.lag()
	w.replay(w.local, entries)
	w.swap()
	w.transferring.Store(false)
}

func (w *world) cutOff(cut bool) {
	for _, m := range append(w.helpers[:], w.leader) {
		m.down.Store(cut)
	}
}

func (w *world) Committed() (uint64, error) {
	if pause := w.pause.Swap(0); pause > 0 || w.leaderless.Load() || w.leader.down.Load() {
		time.Sleep(time.Duration(pause))
		return 0, errUnreachable
	}
	view := w.leader.Pin()
	defer view.Release()
	return view.Mark().Index, nil
}

func (w *world) Applied(_ context.Context, index uint64, limit time.Duration) bool {
	if !w.hub.fileReaches(index, 0) {
		time.Sleep(limit)
	}
	return w.hub.fileReaches(index, 0)
}

func (w *world) Transferring() bool { return w.transferring.Load() }

func (w *world) peer(p Peer) *member {
	if p.Upstream {
		return w.leader
	}
	return w.helpers[p.Turn%uint64(len(w.helpers))]
}

func (w *world) UseLine(_ context.Context, to Peer, exchange func(Line) error) error {
	peer := w.peer(to)
	return overLine(newLender(peer.Pin), func() error {
		time.Sleep(time.Duration(peer.delay.Load()))
		if peer.down.Load() || w.noLoans.Load() {
			return errUnreachable
		}
		return nil
	}, exchange)
}

func (w *world) AskOutside(ctx context.Context, request []byte) ([]byte, error) {
	if w.leader.down.Load() || w.noLoans.Load() {
		return nil, errUnreachable
	}
	claim := memory.NewPool(memory.ClientBytes).NewAccount().Claim()
	return w.leaderLends.LendOutside(ctx, request, &claim, appliedAtOnce)
}

func (c *client) hasEnded() bool {
	select {
	case <-c.ended:
		return true
	default:
		return false
	}
}
