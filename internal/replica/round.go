package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
)

// A one-key read is answered or refused within 500 ms. Counted from when it arrived:
const (
	// readSpacing is how long it may wait for its round to start.
	readSpacing = time.Millisecond
	// indexLimit is when its round gives up on the leader.
	indexLimit = 220 * time.Millisecond
	// applyLimit is how much longer it waits for this replica to reach the index, if the round was quick.
	applyLimit = 15 * time.Millisecond
	// forwardLimit is when it gives up on other replicas. The rest is slack, for
	// the network and for a machine that is busy starting up.
	forwardLimit = 300 * time.Millisecond
)

// cutOffPatience replaces indexLimit once the replica has had no leader for
// longer than an election takes. Its clients are then better off elsewhere.
const cutOffPatience = 20 * time.Millisecond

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
	opened      time.Time
	consistency Consistency
}

// reader is one who waits for a round: a key, or else a goroutine for its outcome.
type reader struct {
	key     KeyRead
	outcome chan<- Round
	// indexOnly spares the goroutine the wait for this replica to reach the index.
	indexOnly bool
}

// AwaitRound returns the outcome of a round that starts after this call. It
// needs no context, since a round always ends in time.
func (r *Replica) AwaitRound(pace batch.Pace) Round { return r.await(pace, false) }

// awaitIndex is AwaitRound for a caller that wants only the round's Index or Err.
func (r *Replica) awaitIndex(pace batch.Pace) Round { return r.await(pace, true) }

func (r *Replica) await(pace batch.Pace, indexOnly bool) Round {
	outcome := make(chan Round, 1)
	r.reads.Add(pace, reader{outcome: outcome, indexOnly: indexOnly})
	return <-outcome
}

func (r *Replica) runReadRound(readers []reader, info batch.Info) {
	round := Round{opened: info.Opened}
	round.Index, round.Err = r.roundIndex(len(readers), info)
	r.metrics.readRounds.Inc()
	r.noteRound(round)
	keys, waiting := make([]KeyRead, 0, len(readers)), readers[:0]
	for _, reader := range readers {
		switch {
		case reader.key != nil:
			keys = append(keys, reader.key)
		case reader.indexOnly:
			reader.outcome <- round
		default:
			waiting = append(waiting, reader)
		}
	}
	if len(keys)+len(waiting) == 0 {
		return
	}
	r.awaitFeed(round)
	indexed := time.Now()
	patience := applyPatience(indexed.Sub(round.opened))
	if round.Here = round.Err == nil && r.reachWithin(round.Index, patience) && r.sound(); round.Here {
		r.ready.Store(true)
		round.Cold = r.store.Backend.DiskBound()
	}
	for _, reader := range waiting {
		reader.outcome <- round
	}
	r.answerKeys(round, keys)
	if len(keys) > 0 && round.Err == nil {
		r.throttle.note(afterIndex, time.Since(indexed)-(patience-applyLimit), time.Now())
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
				if index, err = r.node.ReadIndex(ctx); !errors.Is(err, raftnode.ErrAskLeader) {
					return err
				}
			}
			index, err = r.askIndex(ctx, to, info.Pace)
			return err
		},
	})
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		err = errUnknown
	}
	return index, err
}

func (r *Replica) askIndex(ctx context.Context, to peer.Address, pace batch.Pace) (index uint64, err error) {
	reply, err := r.network.Call(ctx, to, peer.CallReadIndex, r.callHeader(pace))
	if err == nil {
		_, err = binary.Decode(reply, binary.BigEndian, &index)
	}
	return index, err
}

// applyPatience is how long a round that took this long waits for the applier.
// Forwarding would take a round trip too, and on a slow network its replies would
// hold up the very entries that are awaited. It leaves time for one helper.
func applyPatience(took time.Duration) time.Duration {
	return max(min(took, forwardLimit-hopLimit-took), applyLimit)
}

func (r *Replica) reach(index uint64) bool { return r.reachWithin(index, applyLimit) }

// reachWithin waits for the applier to get to index, and reports whether it did.
// It does not wait while the last index that was missed is still ahead.
func (r *Replica) reachWithin(index uint64, limit time.Duration) bool {
	applied := r.store.Applier.Applied()
	if applied >= index {
		return true
	}
	if applied < r.missed.Load() {
		return false
	}
	if r.awaitApplied(r.life, index, limit) {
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
