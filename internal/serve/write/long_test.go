package write

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/store/storetest"
	"github.com/swapline/swapline/internal/wait"
)

// longTime is well past a write's patience and its time limit.
const longTime = 20 * time.Second

// An applier is in a long command until a time.
type applier struct {
	until   atomic.Pointer[time.Time]
	applied atomic.Uint64
}

func (a *applier) Applied() uint64 { return a.applied.Load() }

func (a *applier) Await(ctx context.Context, index uint64) error {
	for a.Applied() < index && wait.Sleep(ctx, time.Millisecond) {
	}
	return ctx.Err()
}

func (a *applier) beginLong() { a.until.Store(new(time.Now().Add(longTime))) }

func (a *applier) left() time.Duration {
	if until := a.until.Load(); until != nil {
		return time.Until(*until)
	}
	return -time.Hour
}

func (a *applier) InLong() bool        { return a.left() > 0 }
func (a *applier) LastLong() time.Time { return time.Now().Add(min(a.left(), 0)) }

func (a *applier) AwaitLong(ctx context.Context) error {
	if a.InLong() && !wait.Sleep(ctx, a.left()) {
		return ctx.Err()
	}
	return nil
}

// revocation is a wide command, whose work is its lease's ID.
func revocation(work int64) state.Command {
	command, _ := state.Internal(&pb.LeaseRevokeRequest{ID: work})
	return command
}

func work(command state.Command) int64 {
	_, req, _ := command.Decode()
	revoke, _ := req.(*pb.LeaseRevokeRequest)
	return revoke.GetID()
}

func TestOnlyKeepAlivesEnterTheLogBehindALongCommand(t *testing.T) {
	for name, guess := range map[string]int64{"expected": state.LongWork + 1, "unexpected": 1} {
		synctest.Test(t, func(t *testing.T) {
			var applied atomic.Bool
			h := new(hop)
			h.propose = func(command state.Command) state.Result {
				switch {
				case work(command) == guess:
					if guess > state.LongWork {
						time.Sleep(time.Second) // the applier has yet to find out
					}
					h.beginLong()
					time.Sleep(longTime - time.Nanosecond)
					applied.Store(true)
				case command.KeepsLeases() == applied.Load():
					t.Errorf("%s: a command that keeps leases (%v) entered at the wrong time", name, command.KeepsLeases())
				}
				return state.Result{}
			}
			p := h.path(t)
			p.opts.Show = func(uint64) {}
			var clients sync.WaitGroup
			clients.Go(func() { storetest.Must(t, p.Commit(t.Context(), revocation(guess)).Err) })
			time.Sleep(time.Second / 2)
			clients.Go(func() {
				reply, err := p.Serve(t.Context(), peer.AppendList(nil, []state.Command{storetest.Put(1), state.KeepAlives(nil)}))
				storetest.Must(t, err)
				results, err := decodeResults(reply, 2)
				storetest.Must(t, err)
				storetest.Must(t, results[0].Err)
			})
			leave, err := p.Admit(t.Context(), state.ChangeMembers(state.Server, state.MemberChange{}))
			storetest.Must(t, err)
			storetest.Equal(t, name+": a change of members has waited", applied.Load(), true)
			leave()
			clients.Wait()
		})
	}
}

func TestOnlyKeepAlivesEnterTheLogBehindAWideCommandOfAnEarlierTerm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &hop{wide: 7}
		h.propose = func(command state.Command) state.Result {
			if command.KeepsLeases() == (h.Applied() == h.wide) {
				t.Errorf("a command that keeps leases (%v) entered at the wrong time", command.KeepsLeases())
			}
			return state.Result{}
		}
		p := h.path(t)
		p.opts.Show = func(uint64) {}
		p.opts.Courier.Routes.Set(route.Route{Leader: 1, Term: 2, Leading: true})
		time.AfterFunc(time.Second, h.beginLong) // the applier has replayed what came before
		time.AfterFunc(longTime, func() { h.applied.Store(h.wide) })
		var clients sync.WaitGroup
		for _, command := range []state.Command{storetest.Put(1), state.KeepAlives(nil)} {
			clients.Go(func() { storetest.Must(t, p.Commit(t.Context(), command).Err) })
		}
		clients.Wait()
	})
}

func TestABatchEntersTheWindowInPiecesOfBoundedWork(t *testing.T) {
	const third, long = state.LongWork / 3, state.LongWork + 1
	var writes []write
	for _, work := range []int64{0, long, long, third, third, 0, third, third} {
		writes = append(writes, write{command: revocation(work)})
	}
	var counts, alone []int
	for len(writes) > 0 {
		count, cost := nextPiece(writes, work)
		if cost == windowBytes {
			alone = append(alone, len(counts))
		}
		counts, writes = append(counts, count), writes[count:]
	}
	if !slices.Equal(counts, []int{1, 1, 1, 4, 1}) || !slices.Equal(alone, []int{1, 2}) {
		t.Errorf("the pieces have %v writes, and pieces %v fill the window", counts, alone)
	}
}

func TestAWriteThatWaitedForALongCommandFindsTheNextLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &hop{propose: func(state.Command) state.Result { return state.Result{} }}
		p := h.path(t)
		h.beginLong()
		routes := p.opts.Courier.Routes
		time.AfterFunc(longTime/2, func() { routes.Set(route.Route{Term: 2}) })
		time.AfterFunc(longTime/2+time.Second, func() { routes.Set(route.Route{Leader: 1, Term: 2, Leading: true}) })
		storetest.Must(t, p.Commit(t.Context(), storetest.Put(1)).Err)
	})
}
