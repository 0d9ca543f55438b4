package leasing

// A direct renewal must hold under the next leader, and that may be a member which is away now. So the leader first
// commits an excuse for that member. Nobody leads without applying it, and then distrusts its timers (see package
// lease).
//
// A member is excused as soon as it is gone, while the disks may still be quick: once they are slow, the entry is too.

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/members"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/serve/lease"
	"github.com/swapline/swapline/internal/serve/write"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

var errStillExcused = errors.New("the member could not yet take part in direct renewals")

// Excuses knows which members the leader may renew leases without.
type Excuses struct {
	peers  members.Peers
	routes *route.Table
	health *health.Judge
	writes *write.Path
	timers *lease.Timers // nil on a read replica

	mu sync.Mutex
	// given has the excuses that have been proposed, and that no loan has ended.
	given map[uint64]*excuse
	// missedAt is when each member last failed to restart its timers, and readmittedAt when a loan last ended such an
	// excuse.
	missedAt, readmittedAt map[uint64]time.Time
}

type excuse struct {
	term      uint64
	committed bool
}

func newExcuses(o Options) *Excuses {
	return &Excuses{
		peers: o.Peers, routes: o.Routes, health: o.Health, writes: o.Writes,
		given: map[uint64]*excuse{}, missedAt: map[uint64]time.Time{}, readmittedAt: map[uint64]time.Time{},
	}
}

// Run excuses the members that are away, whenever this one leads, until ctx ends.
func (e *Excuses) Run(ctx context.Context) {
	for ctx.Err() == nil {
		way, valid := e.routes.Get()
		for way.Leading && wait.Beat(ctx, excusePeriod) && valid.Err() == nil {
			if e.inUse() {
				e.excuseAbsent(ctx, way.Term)
			}
		}
		select {
		case <-valid.Done():
		case <-ctx.Done():
		}
	}
}

func (e *Excuses) inUse() bool {
	return e.timers.Any() && e.peers.Store.Version() >= state.ExcusesSince
}

// AwaitOwn keeps a member that is leaving on slow disks until it has been excused, or cannot be.
// Keep-alives would otherwise wait for the log, or for a successor's first commit, from the moment that it has gone.
func (e *Excuses) AwaitOwn(ctx context.Context) {
	for e.inUse() && disksAreSlow(e.health) && e.health.CanElect() {
		way, _ := e.routes.Get()
		if !e.timers.Assured() || way.Leading || !wait.Sleep(ctx, directPause) {
			return
		}
	}
}

// excuseAbsent notes each excuse before it proposes it, so that a loan which comes meanwhile ends it.
func (e *Excuses) excuseAbsent(ctx context.Context, term uint64) {
	var absent []uint64
	proposed, others := &excuse{term: term}, e.peers.Others()
	e.mu.Lock()
	for _, m := range others {
		if !e.excused(m.ID, term) && (e.absent(m.ID) || time.Since(e.missedAt[m.ID]) < directRest) {
			absent, e.given[m.ID] = append(absent, m.ID), proposed
		}
	}
	e.mu.Unlock()
	if len(absent) == 0 {
		return
	}
	err := e.writes.ProposeChore(ctx, state.ExcuseMembers(absent))
	e.mu.Lock()
	defer e.mu.Unlock()
	proposed.committed = err == nil
}

// absent reports whether a member has gone, or may be about to.
func (e *Excuses) absent(member uint64) bool {
	leavingOrSick := e.health.Follows(member) && !e.health.IsFit(member)
	return !e.health.IsHeard(member) || leavingOrSick && disksAreSlow(e.health)
}

// excused needs e.mu.
func (e *Excuses) excused(member, term uint64) bool {
	given := e.given[member]
	return given != nil && given.term == term && given.committed
}

// needed returns the other members that must restart their timers. They are not worth asking if one has just failed to.
func (e *Excuses) needed(term uint64) (needed []state.Member, worthAsking bool) {
	others := e.peers.Others()
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, m := range others {
		if e.excused(m.ID, term) {
			continue
		}
		if time.Since(e.missedAt[m.ID]) < directRest {
			return nil, false
		}
		needed = append(needed, m)
	}
	return needed, true
}

func (e *Excuses) noteMiss(member uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.missedAt[member] = time.Now()
}

// readmit ends the excuse of a member that asks for a loan, unless it would only need another.
func (e *Excuses) readmit(member uint64) error {
	way, _ := e.routes.Get()
	e.mu.Lock()
	defer e.mu.Unlock()
	missedAt, missed := e.missedAt[member]
	missesAgain := missed && missedAt.Sub(e.readmittedAt[member]) < readmissionRest &&
		time.Since(missedAt) < readmissionRest
	if given := e.given[member]; given != nil && given.term == way.Term && (e.absent(member) || missesAgain) {
		return errStillExcused
	}
	if missed {
		e.readmittedAt[member] = time.Now()
	}
	delete(e.given, member)
	delete(e.missedAt, member)
	return nil
}
