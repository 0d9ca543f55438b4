package watch

import (
	"context"
	"time"

	"github.com/swapline/swapline/internal/wait"
)

const (
	// farBehind is more entries than a replica applies within watchLag, so it borrows without that wait.
	farBehind = 10_000
	// askUpstreamEvery sends one in so many fruitless requests to the upstream,
	// in case every other peer has stopped just short of it.
	askUpstreamEvery = 3
	// They move over moveSteps checks, but leastMoved at a time. All at once, they
	// would hold up the reads here, and where they go.
	moveSteps  = 8
	leastMoved = 128
)

// A Cluster is the replica and its peers, as far as watchers need them.
type Cluster interface {
	// Committed returns a log index that covers every acknowledged write.
	Committed() (index uint64, err error)
	// Applied reports whether the file reaches index within limit.
	Applied(ctx context.Context, index uint64, limit time.Duration) bool
	// Transferring reports whether another file is on its way.
	Transferring() bool
	// UseLine calls exchange with a line to a peer's [Lender.Lend], which is reused unless that fails.
	UseLine(ctx context.Context, to Peer, exchange func(Line) error) error
	// AskOutside is an [AskOutside]. Any goroutine may call it.
	AskOutside(ctx context.Context, request []byte) (reply []byte, err error)
}

// A Peer says whom to ask for an excerpt.
type Peer struct {
	Turn     uint64 // picks among the peers that are up to date
	Upstream bool   // the leader, or the way to it, in place of those
	Again    bool   // the last one asked in place of either, since it has kept a view for this request
}

// Tend keeps events flowing while the file is behind, by borrowing them from a
// peer. When that is impossible too, it ends the streams, so that clients try
// another replica. It cannot tell whether any is better off, so it serves those
// that come back, and moves them ever more rarely.
//
// A client that is not known to resume may lose its watches with its stream. So it is kept while the
// leader answers, since the log will bring its events. Once the replica is cut off, an error is better
// for it than a silence that looks like no change. A client that would not hear the error is kept even then.
//
// Tend returns when ctx ends.
func (h *Hub) Tend(ctx context.Context, cluster Cluster, electionTimeout time.Duration) {
	t := tender{hub: h, cluster: cluster, firstMove: moveAfter + 2*electionTimeout}
	t.forHead, t.forParked = t.newReprieve(), t.newReprieve()
	for t.served(); wait.Beat(ctx, lagCheckInterval); {
		switch {
		case !t.needed():
			t.doze(ctx)
			t.served()
		case t.keepCurrent(ctx):
			t.hub.inbox.post(t.hub.settleDoubts) // the file may have caught up without any event
			t.served()
		default:
			t.failed()
		}
	}
}

// A tender is the state of Tend.
type tender struct {
	hub     *Hub
	cluster Cluster

	firstMove, patience time.Duration
	unserved            stopwatch // since the watchers last had all that they could, or were moved
	heardLeader         bool      // in that time

	moving    []*Stream // yet to be moved, moveShare at each check
	moveShare int

	turn   uint64
	head   int64 // the hub's, after the last loan
	misses int   // fruitless requests in a row

	forHead, forParked reprieve
}

// A stopwatch counts at most longestCheck between two readings.
type stopwatch struct {
	elapsed  time.Duration
	lastRead time.Time
}

func startStopwatch() stopwatch { return stopwatch{lastRead: time.Now()} }

func (s *stopwatch) read() time.Duration {
	s.elapsed, s.lastRead = s.elapsed+min(time.Since(s.lastRead), longestCheck), time.Now()
	return s.elapsed
}

// needed is also true during a transfer, when a watch that is yet to start should not start in the past.
func (t *tender) needed() bool {
	return t.hub.listening.Load() || !t.hub.opts.Ready() || t.cluster.Transferring()
}

// doze returns once the tender is needed, and at once for the first stream.
func (t *tender) doze(ctx context.Context) {
	for !t.needed() && ctx.Err() == nil {
		select {
		case <-t.hub.firstStream:
		case <-time.After(wait.UntilBeat(dozeInterval)):
		case <-ctx.Done():
		}
	}
}

func (t *tender) served() {
	t.unserved, t.heardLeader = startStopwatch(), false
	t.patience, t.moving = t.firstMove, nil
}

func (t *tender) failed() {
	t.hub.borrowing.Store(false)
	if t.unserved.read() >= t.patience {
		movable := t.hub.hearingEnds
		if t.heardLeader {
			movable = t.hub.resumable
		}
		t.hub.await(func() { t.moving = movable() })
		t.heardLeader = false
		t.moveShare = max(len(t.moving)/moveSteps+1, leastMoved)
		t.unserved, t.patience = startStopwatch(), min(2*t.patience, lastMove)
	}
	if share := t.moving[:min(t.moveShare, len(t.moving))]; len(share) > 0 {
		t.moving = t.moving[len(share):]
		t.hub.inbox.post(func() { t.hub.move(share) })
	}
}

// keepCurrent returns true once the file is up to date, and false if watchers may be missing events.
// It borrows events even while the leader is too busy to say how far behind they are.
func (t *tender) keepCurrent(ctx context.Context) bool {
	index, unconfirmed := t.cluster.Committed()
	t.heardLeader = t.heardLeader || unconfirmed == nil
	if unconfirmed == nil && t.hub.fileReaches(index-min(index, farBehind), 0) && t.cluster.Applied(ctx, index, watchLag) {
		return true
	}
	for lastNews := time.Now(); ; {
		loan, ok := t.borrow(ctx)
		if !ok {
			return false
		}
		if loan.news && t.hub.Ready() {
			lastNews = time.Now()
		} else if time.Since(lastNews) >= lagCheckInterval { // nothing is being written, or the peers are cut off too
			if index, unconfirmed = t.cluster.Committed(); unconfirmed != nil {
				return false
			}
			lastNews = time.Now()
			t.served()
		}
		if unconfirmed == nil {
			t.hub.borrowing.Store(true)
		}
		if !loan.more && t.hub.fileReaches(index, loan.head) {
			return unconfirmed == nil
		}
	}
}

// borrow takes one loan, and pauses unless there is more. It stays with a peer for as long as that has news.
func (t *tender) borrow(ctx context.Context) (loan, bool) {
	peer := Peer{Turn: t.turn, Upstream: t.misses%askUpstreamEvery == askUpstreamEvery-1}
	passHuge := func(revision int64) error { return t.hub.borrowHuge(ctx, t.cluster.AskOutside, revision) }
	loan, err := t.hub.borrow(t.source(ctx, peer), passHuge, t.forHead, t.forParked)
	t.misses++
	if err == nil && loan.news {
		t.misses = 0
	} else if !peer.Upstream {
		t.turn++
	}
	if err != nil {
		t.hub.opts.Logger.Debug("cannot fetch events from a peer", "error", err)
		return loan, false
	}
	if loan.news || loan.head > t.head {
		t.head = loan.head
		t.served()
	}
	return loan, loan.more || wait.Sleep(ctx, loan.pause)
}

func (t *tender) source(ctx context.Context, peer Peer) source {
	return func(asked request, rule func(ruling), take func(*excerpt) bool) error {
		defer t.hub.makingUp.Store(false)
		to := Peer{Turn: peer.Turn, Upstream: peer.Upstream, Again: asked.again}
		return t.cluster.UseLine(ctx, to, func(line Line) error {
			return streamed(line, asked, rule, func(x *excerpt) bool {
				t.hub.makingUp.Store(x.more)
				return take(x)
			})
		})
	}
}

// MakingUp reports whether a peer is sending a backlog of events that the watchers have missed.
func (h *Hub) MakingUp() bool { return h.makingUp.Load() }

// newReprieve waits for the log for as long as the revision that is needed keeps changing.
func (t *tender) newReprieve() reprieve {
	var stuckAt int64
	var stuckFor stopwatch
	return func(revision int64) bool {
		if revision != stuckAt {
			stuckAt, stuckFor = revision, startStopwatch()
		}
		return t.hub.opts.Ready() && !t.cluster.Transferring() && stuckFor.read() < logTimeout
	}
}

func (h *Hub) fileReaches(index uint64, revision int64) bool {
	view := h.opts.Pin()
	defer view.Release()
	return view.Mark().Index >= index && view.Mark().Revision >= revision
}
