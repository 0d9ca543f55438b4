package read

// A lookup that waits for the disk cannot be interrupted. So while the disk is
// slow, lookups run on a goroutine of their own, and their reads can be refused in time.

import (
	"context"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
)

// coldReads waits for lookups on a slow disk.
type coldReads struct {
	// overdue counts the lookups that nobody waits for any more. No other starts
	// meanwhile: it would be late too, and the disk's queue would never clear.
	overdue atomic.Int32
	// quick is set if the last lookups took under quickLookup each. Reads then try memory first, which
	// also sets the disk going for all that miss. A slower disk could not work that off.
	quick atomic.Bool
}

// await returns the reads that lookUp has not answered by the deadline, or at all. Its later answers are dropped.
func (c *coldReads) await(reads []KeyRead, deadline time.Time, lookUp func([]KeyRead)) (late []KeyRead) {
	if !c.mayStart(deadline) {
		return reads
	}
	stakes, offered := make([]stake, len(reads)), make([]KeyRead, len(reads))
	for i, read := range reads {
		stakes[i].read, offered[i] = read, &stakes[i]
		stakes[i].credential, stakes[i].request = read.Request()
	}
	began := time.Now()
	c.run(deadline, func() { lookUp(offered) })
	for i := range stakes {
		if stakes[i].claim() {
			late = append(late, reads[i])
		}
	}
	c.quick.Store(len(late) == 0 && time.Since(began) < time.Duration(len(reads))*quickLookup)
	return late
}

func (c *coldReads) mayStart(deadline time.Time) bool {
	return c.overdue.Load() == 0 && time.Until(deadline) > 0
}

// run returns when lookUp does, or at the deadline.
func (c *coldReads) run(deadline time.Time, lookUp func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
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

// A stake is a read that goes to whoever claims it first: its lookup, or its deadline.
type stake struct {
	read       KeyRead
	credential state.Credential
	request    *pb.RangeRequest
	claimed    atomic.Bool
}

func (s *stake) claim() bool { return !s.claimed.Swap(true) }

func (s *stake) Request() (state.Credential, *pb.RangeRequest) { return s.credential, s.request }

// Answer delivers at once, since the next lookup may wait for the disk.
func (s *stake) Answer(reply *pb.RangeResponse, err error) {
	if s.claim() {
		s.read.Answer(reply, err)
		s.read.Deliver()
	}
}

func (*stake) Deliver() {}
