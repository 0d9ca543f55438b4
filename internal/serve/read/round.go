package read

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/batch"
)

// Round is what one read round found out. Every write acknowledged before any
// of its reads arrived is at or below Index.
type Round struct {
	Index uint64
	// Here is set if this replica's file holds Index.
	Here bool
	Err  error
	// cold is set if the file is not in memory, and a peer would be quicker.
	cold bool
	// outside is set for reads that a partial file cannot answer.
	outside bool
	// opened is when the round's first read was taken from its socket, and arrived when it may have got there.
	opened, arrived time.Time
	limits          limits
}

// deadline is when the round's small reads are refused.
func (r Round) deadline() time.Time { return r.opened.Add(r.limits.answer) }

func (r Round) left() time.Duration { return time.Until(r.deadline()) }

// A waiter waits for a round: it is a read of one key, a rider, or else a goroutine that wants the outcome.
type waiter struct {
	key     KeyRead
	rider   rider
	outcome chan<- Round
	// outside is set if the file cannot answer the waiter's read, however new it is.
	outside bool
	// indexOnly spares the goroutine the wait for this replica to reach the index.
	indexOnly bool
}

func (w waiter) wantsOnlyIndex() bool { return w.indexOnly }

func (w waiter) isOutside() bool { return w.outside }

// AwaitRound returns the outcome of a round that starts after this call. It
// needs no context, since a round always ends in time.
func (r *Reader) AwaitRound(pace batch.Pace) Round { return r.await(pace, waiter{}) }

// roundFor is AwaitRound for one request.
func (r *Reader) roundFor(req proto.Message) Round {
	return r.await(batch.Prompt, waiter{outside: r.file.lacks(req)})
}

// AwaitIndex is AwaitRound for a caller that wants only the index.
func (r *Reader) AwaitIndex(pace batch.Pace) (uint64, error) {
	round := r.await(pace, waiter{indexOnly: true})
	return round.Index, round.Err
}

func (r *Reader) await(pace batch.Pace, w waiter) Round {
	outcome := make(chan Round, 1)
	w.outcome = outcome
	r.rounds.Add(pace, w)
	return <-outcome
}

// runRound gives those that want only the index a round of their own while the sockets
// are slow. They are mostly downstream replicas, whose reads have not waited in them.
func (r *Reader) runRound(waiters []waiter, info batch.Info) {
	waited := r.load.SocketDelay()
	if waited > localLimit && slices.ContainsFunc(waiters, waiter.wantsOnlyIndex) {
		unhurried := slices.DeleteFunc(slices.Clone(waiters), func(w waiter) bool { return !w.indexOnly })
		var apart sync.WaitGroup
		defer apart.Wait()
		apart.Go(func() { r.answerRound(unhurried, info, 0) })
		waiters = slices.DeleteFunc(waiters, waiter.wantsOnlyIndex)
	}
	if len(waiters) > 0 {
		r.answerRound(waiters, info, waited)
	}
}

// answerRound is for waiters that may have spent that long in their sockets.
func (r *Reader) answerRound(waiters []waiter, info batch.Info, waited time.Duration) {
	round := r.findIndex(len(waiters), info, waited)
	if r.file.held != nil && slices.ContainsFunc(waiters, waiter.isOutside) {
		elsewhere, outside := round, slices.DeleteFunc(slices.Clone(waiters), func(w waiter) bool { return !w.outside })
		elsewhere.outside = true
		var apart sync.WaitGroup
		defer apart.Wait()
		apart.Go(func() { r.answerWaiters(elsewhere, outside) })
		waiters = slices.DeleteFunc(waiters, waiter.isOutside)
	}
	r.answerWaiters(round, waiters)
}

func (r *Reader) answerWaiters(round Round, waiters []waiter) {
	keys, waiting := make([]KeyRead, 0, len(waiters)), waiters[:0]
	var riders []rider
	for _, w := range waiters {
		switch {
		case w.key != nil:
			keys = append(keys, w.key)
		case w.rider != nil:
			riders = append(riders, w.rider)
		case w.indexOnly:
			w.outcome <- round
		default:
			waiting = append(waiting, w)
		}
	}
	if len(keys)+len(riders)+len(waiting) == 0 {
		return
	}
	r.awaitFeed(round)
	indexed := time.Now()
	patience := round.limits.applyTimeout(indexed.Sub(round.opened))
	if round.Here = round.Err == nil && !round.outside && r.file.reach(r.life, round.Index, patience); round.Here {
		r.highWater.found.Store(true)
		round.cold = r.file.cold() && !r.load.PeersCold()
	}
	for _, w := range waiting {
		w.outcome <- round
	}
	if r.carry(round, riders); len(keys) == 0 {
		return
	}
	r.inShares(keys, func(share []KeyRead) { r.finish(r.life, round, &keyReads{reader: r, reads: share}) })
	if round.Err == nil {
		r.load.NoteDelay(time.Since(indexed) - (patience - applyLimit))
	}
}

func (r *Reader) findIndex(reads int, info batch.Info, waited time.Duration) Round {
	round, distance := Round{opened: info.Opened, limits: limitsAt(0)}, r.upstream.RoundTrip()
	if r.load.Congested() {
		r.congestedAt.Store(new(round.opened))
	}
	credited := r.remoteness.credit(distance, round.opened)
	if at := r.congestedAt.Load(); at == nil || time.Since(*at) > queueMemory {
		round.limits = limitsAt(credited)
	}
	round.limits, round.arrived = round.limits.after(waited, credited), round.opened.Add(-waited)
	if waited > 0 && credited <= ceilingRoom {
		round.limits = round.limits.afterAbsence(r.load.Absence())
	}
	ctx, cancel := context.WithDeadline(r.life, round.opened.Add(round.limits.index))
	defer cancel()
	round.Index, round.Err = r.readIndex(ctx, reads, info.Pace)
	r.roundCount.Inc()
	took := time.Since(round.opened)
	if round.Err != nil {
		took -= distance // or a network that has become slower for good would count as congested for good
	}
	r.load.NoteRound(took, round.Err != nil)
	return round
}

// readIndex covers all that any replica had applied before the call, unless the voters' disks were
// rolled back. A read replica may ask them before its feed has compared their history with its own.
func (r *Reader) readIndex(ctx context.Context, reads int, pace batch.Pace) (uint64, error) {
	applied := r.file.store.Applier.Applied()
	index, err := r.upstream.ReadIndex(ctx, reads, pace)
	if err == nil && r.readReplica && index < applied {
		return 0, ErrBehind
	}
	return index, err
}

// awaitFeed waits, for as long as it would for the index, on a read replica that
// follows closely. Its only helper is its upstream, and a feed is usually late
// because that is busy. Passing reads up would then make it later still.
func (r *Reader) awaitFeed(round Round) {
	if r.readReplica && round.Err == nil && !round.outside && !r.file.holds(round.Index) && !r.file.lagging() && r.upstream.Following() {
		r.file.await(r.life, round.Index, round.limits.index-time.Since(round.opened))
	}
}
