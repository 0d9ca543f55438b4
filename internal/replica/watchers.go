package replica

import (
	"context"
	"encoding/binary"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/peer"
	"github.com/swapline/swapline/internal/wait"
	"github.com/swapline/swapline/internal/watch"
)

const (
	// A replica with watchers checks every lagCheckInterval that it is at most watchLag behind the leader.
	lagCheckInterval = 250 * time.Millisecond
	watchLag         = 100 * time.Millisecond
	// feedPause is the most that being fed adds to an event's delay, beyond the round trip.
	feedPause = 10 * time.Millisecond
	// feedLimit allows a whole excerpt to share a slow link with the file.
	feedLimit = 5 * time.Second
	// Streams first move after moveAfter and two election timeouts, so that a change of leader moves nobody.
	moveAfter = time.Second
	lastMove  = 30 * time.Second
)

// tendWatchers keeps events flowing while this replica's file is behind, by
// feeding the hub from a peer. When that is impossible too, it ends the streams,
// so that clients try another replica. It cannot tell whether any is better
// off, so it serves those that come back, and moves them ever more rarely.
func (r *Replica) tendWatchers(ctx context.Context) {
	firstMove := moveAfter + 2*r.config.ElectionTimeout
	since, patience := time.Now(), firstMove
	for wait.Sleep(ctx, lagCheckInterval) {
		// During a transfer, a watch that is yet to start should not start in the past.
		needed := r.watches.Listening() || !r.ready.Load() || r.store.Receiver.Progress().Active
		if !needed || r.keepWatchersCurrent(ctx, func() { since = time.Now() }) {
			since, patience = time.Now(), firstMove
			continue
		}
		if r.fed.Store(false); time.Since(since) >= patience {
			r.watches.MoveAll()
			since, patience = time.Now(), min(2*patience, lastMove)
		}
	}
}

// keepWatchersCurrent returns true once the file is up to date, and false if watchers are missing events.
func (r *Replica) keepWatchersCurrent(ctx context.Context, heard func()) bool {
	round := r.awaitIndex(batch.Prompt)
	if round.Err != nil {
		return false
	}
	if r.awaitApplied(ctx, round.Index, watchLag) {
		return true
	}
	turn := r.turn.Add(1)
	for {
		head, more, err := r.watches.Feed(func(want watch.Want) (*pb.WatchResponse, error) { return r.fetchExcerpt(ctx, turn, want) })
		if err != nil || !more && !wait.Sleep(ctx, feedPause) {
			r.config.Logger.Debug("cannot feed watchers from a peer", "error", err)
			return false
		}
		r.fed.Store(true)
		heard()
		if mark := r.mark(); mark.Index >= round.Index && mark.Revision >= head && !more {
			return true
		}
	}
}

// servesWatches does not wait for the first catch-up if a peer vouches for the permissions and the head.
func (r *Replica) servesWatches() bool { return r.ready.Load() || r.fed.Load() }

func (r *Replica) fetchExcerpt(ctx context.Context, turn uint64, want watch.Want) (*pb.WatchResponse, error) {
	helper, ok := r.pickHelper(turn, 0)
	body, err := binary.Append(nil, binary.BigEndian, want)
	if err != nil || !ok {
		return nil, ErrBehind
	}
	ctx, cancel := context.WithTimeout(ctx, feedLimit)
	defer cancel()
	reply, err := r.network.Call(ctx, helper, peer.CallEvents, body)
	excerpt := &pb.WatchResponse{}
	if err == nil {
		err = proto.Unmarshal(reply, excerpt)
	}
	if excerpt.CompactRevision != 0 && r.ready.Load() && !r.store.Receiver.Progress().Active {
		excerpt.Reset() // the log may yet bring those events, so cancel nobody
	}
	return excerpt, err
}

func (r *Replica) serveExcerpt(_ context.Context, body []byte) ([]byte, error) {
	var want watch.Want
	if _, err := binary.Decode(body, binary.BigEndian, &want); err != nil {
		return nil, err
	}
	view := r.PinLocal()
	defer view.Release()
	excerpt, err := watch.Excerpt(view, want)
	if err != nil {
		return nil, AsStatus(err)
	}
	if !r.ready.Load() || !r.sound() {
		return nil, ErrBehind
	}
	return proto.Marshal(excerpt)
}
