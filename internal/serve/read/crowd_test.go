package read

import (
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// mute is an upstream that counts the reads of its rounds, and answers none.
type mute struct {
	Upstream
	reads atomic.Int64
}

func (*mute) RoundTrip() time.Duration { return 0 }

func (m *mute) ReadIndex(ctx context.Context, reads int, _ batch.Pace) (uint64, error) {
	m.reads.Add(int64(reads))
	<-ctx.Done()
	return 0, ErrBehind
}

// waitingLists starts lists, and returns how many of them have asked for a round after a while, and what they have allocated.
func waitingLists(t *testing.T, lists int, lagging bool, while time.Duration) (asked int64, allocated uint64) {
	synctest.Test(t, func(t *testing.T) {
		r, upstream, pool := testReader(t, filledDisk(t).Store), new(mute), memory.NewPool(1<<40)
		if r.upstream = upstream; lagging {
			r.file.missed.Store(math.MaxUint64)
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		var all sync.WaitGroup
		for range lists {
			all.Go(func() {
				claim := pool.NewAccount().Claim()
				scan := Scan{Credential: state.Server, Request: &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}, Claim: &claim}
				if r.ScanInTurn(t.Context(), scan, func(state.Piece) error { return nil }) == nil {
					t.Error("a list was answered with no index")
				}
			})
		}
		time.Sleep(while)
		runtime.ReadMemStats(&after)
		asked, allocated = upstream.reads.Load(), after.TotalAlloc-before.TotalAlloc
		all.Wait()
		storetest.Equal(t, "turns in use afterwards", r.listers.turns, 0)
	})
	return asked, allocated
}

func TestListsThatWaitForARoundHoldNoBuffers(t *testing.T) {
	const lists = 1000
	asked, allocated := waitingLists(t, lists, false, indexLimit/2)
	storetest.Equal(t, "lists in a round", asked, lists)
	if each := allocated / lists; each > usualPiece/4 {
		t.Errorf("each list allocated %d bytes", each)
	}
}

func TestListsTakeTurnsWhileTheFileLags(t *testing.T) {
	asked, _ := waitingLists(t, 1000, true, longestTurn/2)
	storetest.Equal(t, "lists in a round", asked, crowdWidth)
}

// waitBehind returns how long a call waits for its turn behind so many that never end.
func waitBehind(t *testing.T, slow int) (waited time.Duration, served bool) {
	synctest.Test(t, func(t *testing.T) {
		var c crowd
		var all sync.WaitGroup
		for range slow {
			all.Go(func() { c.awaitTurn(t.Context()) })
		}
		synctest.Wait()
		began := time.Now()
		served = c.awaitTurn(t.Context()) != nil
		waited = time.Since(began)
		all.Wait()
	})
	return waited, served
}

func TestSlowListsDoNotKeepTheirTurns(t *testing.T) {
	if waited, served := waitBehind(t, 500); !served || waited > 200*time.Millisecond {
		t.Errorf("a list waited %v for its turn", waited)
	}
}

// Promises: read-7.
func TestAListBehindThousandsWaitsAtMost500ms(t *testing.T) {
	if waited, _ := waitBehind(t, 4000); waited > 500*time.Millisecond {
		t.Errorf("a list waited %v for its turn", waited)
	}
}

func TestAListBehindThousandsIsServed(t *testing.T) {
	if _, served := waitBehind(t, 4000); !served {
		t.Error("it got no turn")
	}
}

func TestNoListIsRefusedWhileListsAreAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c crowd
		var all sync.WaitGroup
		var refused, underWay, most atomic.Int64
		for range 4000 {
			all.Go(func() {
				end := c.awaitTurn(t.Context())
				if end == nil {
					refused.Add(1)
					return
				}
				if now := underWay.Add(1); now > crowdWidth {
					most.Store(now)
				}
				time.Sleep(10 * time.Millisecond)
				underWay.Add(-1)
				c.noteAnswer()
				end()
			})
		}
		all.Wait()
		storetest.Equal(t, "lists refused", refused.Load(), 0)
		storetest.Equal(t, "lists under way, if too many", most.Load(), 0)
	})
}

func TestListsThatGetNoTurnDoNotComeAllAtOnce(t *testing.T) {
	if asked, _ := waitingLists(t, 4000, true, 5*time.Second); asked > 1000 {
		t.Errorf("%d lists asked for a round", asked)
	}
}
