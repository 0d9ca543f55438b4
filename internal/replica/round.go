package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/consensus"
	"github.com/swapline/swapline/internal/peer"
)

// A one-key read is answered or refused within 500 ms. Counted from when it arrived:
const (
	// readSpacing is how long it may wait for its round to start.
	readSpacing = time.Millisecond
	// indexLimit is when its round gives up on the leader.
	indexLimit = 220 * time.Millisecond
	// applyLimit is how much longer it waits for this replica to reach the index.
	applyLimit = 15 * time.Millisecond
	// forwardLimit is when it gives up on other replicas. The rest is slack, for
	// the network and for a machine that is busy starting up.
	forwardLimit = 300 * time.Millisecond
)

// cutOffPatience replaces indexLimit once the replica has had no leader for
// longer than an election takes. Its clients are then better off elsewhere.
const cutOffPatience = 20 * time.Millisecond

// readersInTurn is how many of a round's readers share a goroutine. Each may
// look a key up, perhaps on disk, and write to a socket.
const readersInTurn = 32

// Round is what one read round found out. Every write acknowledged before any
// of its reads arrived is at or below Index.
type Round struct {
	Index uint64
	// Here is set if this replica has applied Index.
	Here bool
	// Cold is set if its file is not in memory, so that a peer would be quicker.
	Cold bool
	Err  error
	// opened is when the round's first read arrived.
	opened time.Time
}

// reader is one who waits for a round.
type reader struct {
	done func(Round)
	// indexOnly spares the reader the wait for this replica to reach the index.
	indexOnly bool
}

// AfterRound calls done with the outcome of a round that starts after this
// call. The readers of a round are called in turn, so done must be quick.
func (r *Replica) AfterRound(pace batch.Pace, done func(Round)) {
	r.reads.Add(pace, reader{done: done})
}

// GatherReads calls burst, and keeps the reads that it starts in one round.
func (r *Replica) GatherReads(burst func()) { r.reads.Gather(burst) }

// AwaitRound is AfterRound for a caller that can wait. It needs no context,
// since a round always ends in time.
func (r *Replica) AwaitRound(pace batch.Pace) Round { return r.await(pace, false) }

// awaitIndex is AwaitRound for a caller that wants only the round's Index or Err.
func (r *Replica) awaitIndex(pace batch.Pace) Round { return r.await(pace, true) }

func (r *Replica) await(pace batch.Pace, indexOnly bool) Round {
	outcome := make(chan Round, 1)
	r.reads.Add(pace, reader{func(round Round) { outcome <- round }, indexOnly})
	return <-outcome
}

func (r *Replica) runReadRound(readers []reader, info batch.Info) {
	round := Round{opened: info.Opened}
	round.Index, round.Err = r.readIndex(info)
	r.metrics.readRounds.Inc()
	local := readers[:0]
	for _, reader := range readers {
		if reader.indexOnly {
			reader.done(round)
		} else {
			local = append(local, reader)
		}
	}
	if len(local) == 0 {
		return
	}
	if round.Here = round.Err == nil && r.reach(round.Index) && r.sound(); round.Here {
		r.ready.Store(true)
		round.Cold = r.store.Backend.DiskBound()
	}
	var helpers sync.WaitGroup
	for ; len(local) > readersInTurn; local = local[readersInTurn:] {
		share := local[:readersInTurn]
		helpers.Go(func() { round.tell(share) })
	}
	round.tell(local)
	helpers.Wait()
}

func (round Round) tell(readers []reader) {
	for _, reader := range readers {
		reader.done(round)
	}
}

func (r *Replica) readIndex(info batch.Info) (index uint64, err error) {
	ctx, cancel := context.WithDeadline(r.life, info.Opened.Add(indexLimit))
	defer cancel()
	var patience time.Duration
	if r.routes.LeaderlessFor() > r.config.ElectionTimeout {
		patience = cutOffPatience
	}
	err = r.run(ctx, errand{
		repeatable: true,
		patience:   patience,
		here: func(ctx context.Context) (err error) {
			index, err = r.node.ReadIndex(ctx)
			return err
		},
		there: func(ctx context.Context, to peer.Address) (err error) {
			if r.node != nil {
				if index, err = r.node.ReadIndex(ctx); !errors.Is(err, consensus.ErrAskLeader) {
					return err
				}
			}
			reply, err := r.network.Call(ctx, to, peer.CallReadIndex, r.callHeader(info.Pace))
			if err == nil {
				_, err = binary.Decode(reply, binary.BigEndian, &index)
			}
			return err
		},
	})
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		err = errUnknown
	}
	return index, err
}

// reach waits a little for the applier to get to index, and reports whether it
// did. It does not wait while the last index that was missed is still ahead.
func (r *Replica) reach(index uint64) bool {
	applied := r.store.Applier.Applied()
	if applied >= index {
		return true
	}
	if applied < r.missed.Load() {
		return false
	}
	if r.awaitApplied(r.life, index, applyLimit) {
		return true
	}
	r.missed.Store(index)
	return false
}

// awaitApplied reports whether the applier gets to index within limit.
func (r *Replica) awaitApplied(ctx context.Context, index uint64, limit time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return r.store.Applier.Await(ctx, index) == nil
}
