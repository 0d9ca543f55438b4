package read

// A lookup that waits for the disk cannot be interrupted. So while the disk is
// slow, lookups run on a goroutine of their own, and their reads can be refused in time.

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
)

const (
	// coldSlots bounds the lookups that wait for the disk. The others queue where they can
	// give up, and the applier's reads, which all linearizable reads wait for, do not queue behind them.
	coldSlots = 16
	// leastLookUp is the time that a lookup which has had to queue needs to be of use.
	leastLookUp = 100 * time.Millisecond
)

// coldReads waits for lookups on a slow disk.
type coldReads struct {
	prepare sync.Once
	slots   chan struct{}
	// overdue counts the lookups that nobody waits for any more. No other starts
	// meanwhile: it would be late too, and the disk's queue would never clear.
	overdue atomic.Int32
}

// await returns the reads that lookUp has not answered by the deadline, or at all. Its later answers are dropped.
func (c *coldReads) await(reads []KeyRead, deadline time.Time, lookUp func([]KeyRead)) (late []KeyRead) {
	if !c.mayStart(deadline) {
		return reads
	}
	racedReads, offered := make([]racedRead, len(reads)), make([]KeyRead, len(reads))
	for i, read := range reads {
		racedReads[i].read, offered[i] = read, &racedReads[i]
		racedReads[i].credential, racedReads[i].request = read.Request()
	}
	c.run(deadline, func() { lookUp(offered) })
	for i := range racedReads {
		if racedReads[i].claim() {
			late = append(late, reads[i])
		}
	}
	return late
}

// mayStart takes a slot, which run gives back.
func (c *coldReads) mayStart(deadline time.Time) bool {
	if c.overdue.Load() > 0 || time.Until(deadline) <= 0 {
		return false
	}
	if c.takeFreeSlot() {
		return true
	}
	select {
	case c.slots <- struct{}{}:
		return true
	case <-time.After(time.Until(deadline) - leastLookUp):
		return false
	}
}

func (c *coldReads) takeFreeSlot() bool {
	c.prepare.Do(func() { c.slots = make(chan struct{}, coldSlots) })
	select {
	case c.slots <- struct{}{}:
		return true
	default:
		return false
	}
}

func (c *coldReads) giveSlot() { <-c.slots }

// run returns when lookUp does, or at the deadline.
func (c *coldReads) run(deadline time.Time, lookUp func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer c.giveSlot()
		lookUp()
	}()
	select {
	case <-done:
	case <-time.After(time.Until(deadline)):
		c.overdue.Add(1)
		go func() {
			<-done
			c.overdue.Add(-1)
		}()
	}
}

// awaitQuery is await for any small request. The lookup may outlive the call, so it
// has a claim on memory of its own, which the call takes over with the result.
func (c *coldReads) awaitQuery(ctx context.Context, deadline time.Time, lookUp func(context.Context) state.Result) (result state.Result, inTime bool) {
	if !c.mayStart(deadline) {
		return result, false
	}
	var own memory.Claim
	claim := memory.ClaimOf(ctx)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if claim != nil {
		own = claim.Move()
		ctx = memory.WithClaim(ctx, &own)
	}
	var settled atomic.Bool // by the lookup or the deadline, whichever is first
	found := make(chan state.Result, 1)
	c.run(deadline, func() {
		if found <- lookUp(ctx); settled.Swap(true) {
			own.Release()
		}
	})
	if !settled.Swap(true) {
		return result, false
	}
	if claim != nil {
		*claim = own
	}
	return <-found, true
}

// A racedRead is a read that goes to whoever claims it first: its lookup, or its deadline.
type racedRead struct {
	read       KeyRead
	credential state.Credential
	request    *pb.RangeRequest
	claimed    atomic.Bool
}

func (s *racedRead) claim() bool { return !s.claimed.Swap(true) }

func (s *racedRead) Request() (state.Credential, *pb.RangeRequest) { return s.credential, s.request }

// Answer delivers at once, since the next lookup may wait for the disk.
func (s *racedRead) Answer(reply *pb.RangeResponse, err error) {
	if s.claim() {
		s.read.Answer(reply, err)
		s.read.Deliver()
	}
}

func (*racedRead) Deliver() {}
