package token

import (
	"context"
	"hash/maphash"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/state/auth"
)

const (
	// mostSuspects and mostRefuted bound what a Gate remembers of wrong passwords.
	mostSuspects = 1 << 17
	mostRefuted  = 64
)

// A Gate shares out the processors that may hash passwords, which takes tens of
// milliseconds each. A fleet that logs in at once must not starve reads.
//
//  1. A password that is known to be right waits for no other user's.
//  2. The logins of one name take turns, and so do those that hold one token. Any other
//     password keeps the turn until it is hashed, so knowing some speeds up no guessing.
//  3. However many names fail again and again, they hold up another for about one hash.
type Gate struct {
	slots *slots
	// retries admits suspects to the queue for slots.
	retries *semaphore.Weighted
	// holderWaits is called as a client that may hold leases starts to wait for a slot.
	holderWaits func() (ended func())
	seed        maphash.Seed

	mu       sync.Mutex
	lanes    map[uint64]*lane
	suspects map[uint64]bool // the lanes whose last hash did not match
}

// A lane exists while any login is in it.
type lane struct {
	key    uint64
	logins int // guarded by Gate.mu
	turn   *semaphore.Weighted
	hashes atomic.Uint64 // how many have begun
	// refuted has the number of the hash that last failed for each guess. It is guarded by turn.
	refuted map[auth.Guess]uint64
}

// NewGate returns a Gate that hashes so many passwords at a time, and fewer while reads are strained.
func NewGate(slots int, strained func() bool, holderWaits func() (ended func())) *Gate {
	return &Gate{
		slots: newSlots(slots, strained), retries: semaphore.NewWeighted(int64(slots)), holderWaits: holderWaits,
		seed: maphash.MakeSeed(), lanes: map[uint64]*lane{}, suspects: map[uint64]bool{},
	}
}

// Check returns nil if the password in a login of the named user is right.
func (g *Gate) Check(ctx context.Context, name string, attempt auth.Attempt) error {
	l := g.enter(name, attempt.Held)
	defer g.leave(l)
	earlier := l.hashes.Load()
	return holding(ctx, l.turn, func() error {
		if attempt.Known() {
			return nil
		}
		// Machines that share an old password share the hash that begins after they have come.
		if guess := attempt.Guess(); l.refuted[guess] <= earlier {
			number, right := g.verify(context.WithoutCancel(ctx), l, attempt)
			if right {
				return nil
			}
			if len(l.refuted) == mostRefuted {
				clear(l.refuted)
			}
			l.refuted[guess] = number
		}
		return rpctypes.ErrGRPCAuthFailed
	})
}

// verify hashes in a lane's turn. ctx must not end.
func (g *Gate) verify(ctx context.Context, l *lane, attempt auth.Attempt) (number uint64, right bool) {
	g.mu.Lock()
	suspect := g.suspects[l.key]
	g.mu.Unlock()
	if suspect {
		_ = g.retries.Acquire(ctx, 1)
		defer g.retries.Release(1)
	} else if attempt.Unproven() {
		defer g.holderWaits()()
	}
	_ = g.slots.hold(ctx, func() error {
		if right = attempt.Known(); !right { // another holder of this password may have had it hashed meanwhile
			number, right = l.hashes.Add(1), attempt.Verify()
		}
		return nil
	})

	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.suspects) == mostSuspects {
		clear(g.suspects)
	}
	if g.suspects[l.key] = true; right {
		delete(g.suspects, l.key)
	}
	return number, right
}

// CheckBy is Check for a login that etcd must judge. The function is not cancelled, as it may be hashing.
func (g *Gate) CheckBy(ctx context.Context, name string, check func(context.Context) error) error {
	l := g.enter(name, "")
	defer g.leave(l)
	return holding(ctx, l.turn, func() error {
		return g.Hash(ctx, func() error { return check(context.WithoutCancel(ctx)) })
	})
}

// Hash calls a function that hashes a password, once there is a slot for it.
func (g *Gate) Hash(ctx context.Context, hash func() error) error { return g.slots.hold(ctx, hash) }

func holding(ctx context.Context, s *semaphore.Weighted, work func() error) error {
	if err := s.Acquire(ctx, 1); err != nil {
		return status.FromContextError(err).Err()
	}
	defer s.Release(1)
	return work()
}

func (g *Gate) enter(name, token string) *lane {
	key := maphash.Comparable(g.seed, [2]string{name, token})
	g.mu.Lock()
	defer g.mu.Unlock()
	l := g.lanes[key]
	if l == nil {
		l = &lane{key: key, turn: semaphore.NewWeighted(1), refuted: map[auth.Guess]uint64{}}
		g.lanes[key] = l
	}
	l.logins++
	return l
}

func (g *Gate) leave(l *lane) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if l.logins--; l.logins == 0 {
		delete(g.lanes, l.key)
	}
}
