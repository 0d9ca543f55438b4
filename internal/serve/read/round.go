package read

import (
	"context"
	"time"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/raftnode"
)

// Round is what one read round found out. Every write acknowledged before any
// of its reads arrived is at or below Index.
type Round struct {
	Index uint64
	// Here is set if this replica's file holds Index.
	Here bool
	Err  error
	// cold is set if the file is not in memory, so that a peer would be quicker.
	cold bool
	// opened is when the round's first read arrived.
	opened time.Time
	limits limits
}

// deadline is when the round's small reads are refused.
func (r Round) deadline() time.Time { return r.opened.Add(r.limits.answer) }

func (r Round) left() time.Duration { return time.Until(r.deadline()) }

// A waiter waits for a round: it is a read of one key, or else a goroutine that wants the outcome.
type waiter struct {
	key     KeyRead
	outcome chan<- Round
	// indexOnly spares the goroutine the wait for this replica to reach the index.
	indexOnly bool
}

// AwaitRound returns the outcome of a round that starts after this call. It
// needs no context, since a round always ends in time.
func (r *Reader) AwaitRound(pace batch.Pace) Round { return r.await(pace, false) }

// AwaitIndex is AwaitRound for a caller that wants only the index.
func (r *Reader) AwaitIndex(pace batch.Pace) (uint64, error) {
	round := r.await(pace, true)
	return round.Index, round.Err
}

func (r *Reader) await(pace batch.Pace, indexOnly bool) Round {
	outcome := make(chan Round, 1)
	r.rounds.Add(pace, waiter{outcome: outcome, indexOnly: indexOnly})
	return <-outcome
}

// fewKeys is how many reads a round may answer on the goroutine that hears its index, which
// has raft's messages to get back to. For more, waking another goroutine is worth its cost.
const fewKeys = 4

// A flight is a round on its way. It needs a goroutine only if it has to wait or has many reads.
type flight struct {
	Round
	reader  *Reader
	pace    batch.Pace
	waiters []waiter
	// distance is the upstream's when the round began.
	distance time.Duration
	// poll is the one that was left unconfirmed, if any.
	poll    raftnode.Poll
	indexed time.Time // zero until the round has its index or has failed
	keys    []KeyRead // unanswered
}

func (r *Reader) beginRound(waiters []waiter, info batch.Info) {
	r.flights.Add(1)
	r.roundCount.Inc()
	f := &flight{Round: Round{opened: info.Opened}, reader: r, pace: info.Pace, waiters: waiters, distance: r.upstream.Distance()}
	f.limits = r.limitsFor(f.distance, f.opened)
	if !r.upstream.StartPoll(f) {
		r.workers.Start(f)
	}
}

func (r *Reader) limitsFor(distance time.Duration, now time.Time) limits {
	if r.load.Congested() {
		r.congestedAt.Store(new(now))
	}
	credited := r.remoteness.credit(distance, now)
	if at := r.congestedAt.Load(); at != nil && now.Sub(*at) <= queueMemory {
		credited = 0
	}
	return limitsAt(credited).after(r.load.SocketWait())
}

// Unconfirmed implements [raftnode.PollListener].
func (f *flight) Unconfirmed(poll raftnode.Poll) {
	f.poll = poll
	f.reader.workers.Start(f)
}

// Confirmed implements [raftnode.PollListener].
func (f *flight) Confirmed(index uint64) {
	r := f.reader
	f.land(index, nil)
	if len(f.keys) <= fewKeys && r.file.holds(index) && !r.file.cold() {
		f.announce(true)
		keys := keyReads{reader: r, reads: f.keys}
		keys.answerFromMemory()
		f.keys = keys.reads
	}
	if len(f.keys)+len(f.waiters) > 0 {
		r.workers.Start(f)
		return
	}
	r.load.NoteDelay(time.Since(f.indexed))
	r.flights.Done()
}

// Run implements workers.Task. It takes the steps that are left, and may wait in each.
func (f *flight) Run() {
	r := f.reader
	defer r.flights.Done()
	if f.indexed.IsZero() {
		ctx, cancel := context.WithDeadline(r.life, f.opened.Add(f.limits.index))
		f.land(r.upstream.ReadIndex(ctx, f.poll, len(f.waiters), f.pace))
		cancel()
	}
	if len(f.keys)+len(f.waiters) == 0 {
		return
	}
	r.awaitFeed(f.Round)
	fed := time.Now()
	patience := f.limits.applyPatience(fed.Sub(f.opened))
	f.announce(f.Err == nil && r.file.reach(r.life, f.Index, patience))
	if len(f.keys) == 0 {
		return
	}
	inShares(f.keys, func(share []KeyRead) { r.finish(r.life, f.Round, &keyReads{reader: r, reads: share}) })
	if f.Err == nil {
		r.load.NoteDelay(time.Since(fed) - (patience - applyLimit))
	}
}

// land takes the round's index, and lets the next round leave.
func (f *flight) land(index uint64, err error) {
	r := f.reader
	f.Index, f.Err, f.indexed = index, err, time.Now()
	took := f.indexed.Sub(f.opened)
	if err != nil {
		took -= f.distance // or a network that has become slower for good would count as congested for good
	}
	r.load.NoteRound(took, err != nil)
	r.rounds.Returned()

	all := f.waiters
	f.keys, f.waiters = make([]KeyRead, 0, len(all)), all[:0]
	for _, w := range all {
		switch {
		case w.key != nil:
			f.keys = append(f.keys, w.key)
		case w.indexOnly:
			w.outcome <- f.Round
		default:
			f.waiters = append(f.waiters, w)
		}
	}
}

// announce tells the goroutines that wait whether the file holds the index.
func (f *flight) announce(here bool) {
	if f.Here = here; here {
		f.reader.present.found.Store(true)
		f.cold = f.reader.file.cold()
	}
	for _, w := range f.waiters {
		w.outcome <- f.Round
	}
	f.waiters = nil
}

// awaitFeed waits, for as long as it would for the index, on a read replica that
// follows closely. Its only helper is its upstream, and a feed is usually late
// because that is busy. Passing reads up would then make it later still.
func (r *Reader) awaitFeed(round Round) {
	if r.readReplica && round.Err == nil && !r.file.holds(round.Index) && !r.file.lagging() && r.upstream.Following() {
		r.file.await(r.life, round.Index, round.limits.index-time.Since(round.opened))
	}
}
