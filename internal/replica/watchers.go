package replica

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/state"
)

const (
	// watchLag is how far a replica with watchers may trail a peer, and how often it checks.
	watchLag = 250 * time.Millisecond
	// firstNudge outlasts an election, so that a change of leader moves nobody.
	firstNudge = time.Second
	lastNudge  = 30 * time.Second
)

// standing is how fresh this replica's events are.
type standing int

const (
	level    standing = iota // as far as it can tell, no peer is ahead
	trailing                 // a peer has applied what this replica has not
	alone                    // it cannot reach a leader
)

// tendWatchers sends watchers elsewhere while they would hear nothing here.
// Their clients resume where they were, before compaction can overtake them.
//
// A trailing replica knows of a better one: it ends its streams, and relays
// those that come back. One that is alone cannot tell whether any is better, so
// it ends its streams ever more rarely, and serves those that come back.
func (r *Replica) tendWatchers(ctx context.Context) {
	since, nudge := time.Now(), firstNudge
	for sleep(ctx, watchLag) {
		now := level
		if r.watches.Listening() || r.trailing.Load() {
			now = r.standing(ctx)
		}
		switch now {
		case level:
			if r.trailing.Store(false); r.ready.Load() {
				r.watchRelays.endAll()
			}
		case trailing:
			if !r.trailing.Swap(true) {
				r.config.Logger.Info("behind a peer: sending watchers elsewhere")
				r.watches.MoveAll()
			}
		case alone:
			if time.Since(since) >= nudge {
				r.MoveWatchers()
				since, nudge = time.Now(), min(2*nudge, lastNudge)
			}
			continue
		}
		since, nudge = time.Now(), firstNudge
	}
	_ = r.watchRelays.slots.Acquire(context.WithoutCancel(ctx), maxRelays) // joins them; they ended with ctx
}

// MoveWatchers ends every watch stream within [watch.MoveGrace], in such a way that its client can resume.
func (r *Replica) MoveWatchers() {
	r.watches.MoveAll()
	r.watchRelays.endAll()
}

func (r *Replica) standing(ctx context.Context) standing {
	round := r.awaitRound(true)
	if round.Err != nil {
		return alone
	}
	wait, cancel := context.WithTimeout(ctx, watchLag)
	defer cancel()
	if r.store.Applier.Await(wait, round.Index) == nil {
		return level
	}
	if r.trailing.Load() {
		return trailing
	}
	// Every replica may be this slow, as after a huge delete. Ask one.
	round.opened = time.Now()
	_, err := r.forwardRead(ctx, round, state.Server, &pb.AlarmRequest{})
	if err == nil && r.store.Applier.Applied() < round.Index {
		return trailing
	}
	return level
}

func (r *Replica) servesWatches() bool { return r.ready.Load() && !r.trailing.Load() }
