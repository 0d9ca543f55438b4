package state

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A contest is a node at which the lease 0x1f contends for the name l.
type contest struct{ *node }

const contenderKey, contenderLease = "l/1f", 0x1f

func newContest(t *testing.T, version compat.Version) contest {
	n := newNodeAt(t, version)
	n.do(&pb.LeaseGrantRequest{ID: contenderLease, TTL: 60}, put("l/holder", ""))
	return contest{n}
}

func (c contest) call() Withdrawal {
	w := Withdrawal{Key: []byte(contenderKey), Call: NewCallID(), Began: c.mark().Revision}
	w.PutAt = c.do(Contend(w.Call, putLeased(contenderKey, contenderLease))).Revision
	return w
}

func (c contest) callAsLibrary() {
	t := Contend(0, putLeased(contenderKey, contenderLease))
	t.Failure = []*pb.RequestOp{op(keys(contenderKey, ""))}
	c.do(t)
}

func (c contest) withdraw(w Withdrawal, keysLeft int64) {
	c.check(c.applyCommand(w.Command(), true).Err)
	same(c.t, "keys left", c.get(keys(contenderKey, "")).Count, keysLeft)
}

// lists counts those of keys. The list of barred calls belongs to none.
func (c contest) lists() int {
	return read(c.node, func(r backend.Reader) (lists int, _ error) {
		err := r.Scan(schema.MetaBucket, callsKey(&version{}), schema.ContenderCalls.To, func(_, _ []byte) bool { lists++; return true })
		return lists, err
	})
}

// Promises: lock-1, lock-2.
func TestAWithdrawalDeletesOnlyAKeyThatNobodyReliesOn(t *testing.T) {
	for name, run := range map[string]func(c contest){
		"behind the holder": func(c contest) { c.withdraw(c.call(), 0) },
		"its turn has come": func(c contest) {
			w := c.call()
			c.do(del("l/holder", ""))
			c.withdraw(w, 0)
		},
		"a library takes over": func(c contest) {
			w := c.call()
			c.callAsLibrary()
			same(c.t, "revision", c.mark().Revision, w.PutAt)
			c.withdraw(w, 1)
			c.withdraw(c.call(), 1)
		},
		"a library came first": func(c contest) {
			c.callAsLibrary()
			c.withdraw(c.call(), 1)
		},
		"the key is written": func(c contest) {
			w := c.call()
			c.do(putLeased(contenderKey, contenderLease))
			c.withdraw(w, 1)
		},
		"a retry waits": func(c contest) {
			first, retry := c.call(), c.call()
			c.withdraw(first, 1)
			c.withdraw(first, 1)
			c.withdraw(retry, 0)
			c.call()
			c.withdraw(retry, 1)
		},
		"a retry has overtaken it": func(c contest) {
			retry, late := c.call(), c.call()
			late.Began = retry.Began
			c.withdraw(late, 1)
			c.withdraw(retry, 0)
		},
		"its put is a job": func(c contest) {
			w := Withdrawal{Key: []byte(contenderKey), Call: NewCallID()}
			begun := c.applyCommand(c.command(Server, Contend(w.Call, putLeased(contenderKey, contenderLease))).AsJob(), false)
			wantError(c.t, c.applyCommand(w.Command(), true).Err, ErrBehindJob)
			c.applyCommand(step{begun.Index, StepWork, endOfJob}.encode(), false)
			same(c.t, "lists", c.lists(), 1)
			c.withdraw(w, 0)
		},
		"earlier calls never end": func(c contest) {
			for range 2 * mostCalls {
				c.call()
			}
			c.withdraw(c.call(), 0)
		},
		"an earlier call may hold": func(c contest) {
			c.do(del("l/holder", ""))
			c.call()
			var later []Withdrawal
			for range 2 * mostCalls {
				later = append(later, c.call())
			}
			for _, w := range later {
				c.withdraw(w, 1)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newContest(t, compat.Fifth)
			run(c)
			c.do(&pb.LeaseRevokeRequest{ID: contenderLease})
			same(t, "lists left", c.lists(), 0)
		})
	}
}

func TestACallThatWasWithdrawnBeforeItCameWritesNoKey(t *testing.T) {
	c := newContest(t, compat.Fifth)
	for id := range CallID(mostBarred + 1) {
		c.withdraw(Withdrawal{Key: []byte(contenderKey), Call: id + 1}, 0)
	}
	wantError(t, c.try(Server, Contend(2, putLeased(contenderKey, contenderLease))).Err, ErrWithdrawn)
	same(t, "barred calls", len(read(c.node, func(r backend.Reader) ([]call, error) { return loadCalls(r, barredKey) })), mostBarred)
	c.withdraw(c.call(), 0)
}

// An entry in a log of the fourth release must apply as it did.
func TestNoCallIsListedBelowVersion5(t *testing.T) {
	for version, want := range map[compat.Version]int{compat.Fourth: 0, compat.Fifth: 1} {
		c := newContest(t, version)
		c.call()
		same(t, "lists", c.lists(), want)
	}
}

// Promises: lock-1, lock-2.
func TestATurnLapsesOnlyIfEveryCallStillWaits(t *testing.T) {
	advance := func(c contest, w Withdrawal, stage CallStage) {
		c.check(c.applyCommand(AdvanceCall(w.Key, w.Call, stage), true).Err)
	}
	for name, one := range map[string]struct {
		then func(contest, Withdrawal)
		left int
	}{
		"nobody comes":            {func(contest, Withdrawal) {}, 0},
		"it wins":                 {func(c contest, w Withdrawal) { advance(c, w, CallWins); advance(c, w, CallWaits) }, 1},
		"it is retried":           {func(c contest, _ Withdrawal) { c.call() }, 1},
		"its retry fails":         {func(c contest, _ Withdrawal) { c.withdraw(c.call(), 1) }, 0},
		"a library takes it over": {func(c contest, _ Withdrawal) { c.callAsLibrary() }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := newContest(t, compat.Fifth)
			untaken := func() int {
				return len(read(c.node, func(r backend.Reader) ([]Turn, error) { return UntakenTurns(t.Context(), r) }))
			}
			w := c.call()
			advance(c, w, CallWaits)
			same(t, "turns behind a holder", untaken(), 0)
			c.do(&pb.DeleteRangeRequest{Key: []byte("l/holder")})
			one.then(c, w)
			same(t, "turns", untaken(), 1-one.left)
			c.check(c.applyCommand(Turn{contenderKey, w.PutAt}.Lapse(), true).Err)
			same(t, "keys left", int(c.get(keys(contenderKey, "")).Count), one.left)
			same(t, "turns afterwards", untaken(), 0)
		})
	}
}

// The fifth release withdraws a call from before version 5 in this way, so its logs can have such entries.
//
// Promises: lock-1, lock-2.
func TestAnUnlistedWithdrawalLeavesAKeyThatALibraryHasTakenOver(t *testing.T) {
	c := newContest(t, compat.Fifth)
	putAt := c.do(putLeased(contenderKey, contenderLease)).Revision
	ifBehind := &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: []byte("l/"), RangeEnd: []byte("l0"), Target: pb.Compare_CREATE}},
		Failure: []*pb.RequestOp{op(del(contenderKey, ""))},
	}
	withdrawal := txn(ifBehind)
	withdrawal.Compare = []*pb.Compare{
		{Key: []byte(contenderKey), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: putAt}},
	}
	c.callAsLibrary()
	wantError(t, c.try(Server, withdrawal).Err, ErrWithdrawn)
	same(t, "keys left", c.get(keys(contenderKey, "")).Count, 1)
}
