package sim

// Voters that are reverted with their memory look as if they had been paused, so no rule can keep them from
// losing a write. This disaster checks what is promised beyond that: the store stops as soon as the loss shows.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/swapline/swapline/internal/cluster/fork"
	"github.com/swapline/swapline/internal/node/datadir"
)

// revertWithMemory has a bare majority save a write. All but one of those go back with their counters, and go on
// with the voters that were behind. When that one returns, nobody may answer until an operator has chosen.
func (o operator) revertWithMemory() {
	o.revertWithMemoryBeside(func(keeper *machine) { o.start(keeper) })
}

// revertWithMemoryBeside takes the way in which the voter with the write returns.
func (o operator) revertWithMemoryBeside(bringBack func(keeper *machine)) {
	if o.Counters == Nowhere {
		return
	}
	voters := o.shuffled(o.voters())
	o.awaitProven(voters...)
	behind, keeper, reverted := voters[:o.Voters/2], voters[o.Voters/2], voters[o.Voters/2+1:]
	rest := except(voters, keeper)
	readers := o.machines[o.Voters:]
	o.crash(readers...) // or they would show the loss first
	o.crash(rest...)
	var reverts []func()
	for _, m := range reverted {
		reverts = append(reverts, o.planRevertWithMemory(m))
	}
	o.start(reverted...)
	lost := o.writeSome(keeper)
	o.read(lost, keeper)
	time.Sleep(5 * time.Second) // for its disk to know of the commit
	o.crash(keeper)
	o.crash(reverted...)
	for _, revert := range reverts {
		revert()
	}
	o.start(slices.Concat(behind, reverted, readers)...)
	saved := o.writeSome(behind[0])

	bringBack(keeper)
	o.awaitConflict(o.machines...)
	if o.watchFor(time.Second, saved, o.machines...) {
		o.must(errors.New("a replica answers, though no operator has chosen a history"))
	}
	// A reverted voter that has missed the later write may have been exposed, and has no disk to choose from.
	chosen := pick(o.random, behind)
	o.choose(chosen, saved, chosen)
	o.read(saved, o.machines...) // all have stopped, so one choice must be enough
	o.requireAbsent(lost, keeper)
	if !keeper.disk.holds(lost.value()) {
		o.must(fmt.Errorf("%s has deleted writes that the other voters lost", keeper.name))
	}
}

// planRevertWithMemory is planRevert for a stopped machine whose counters go back just as they are.
func (o operator) planRevertWithMemory(m *machine) (revert func()) {
	volume, restoreCounters := m.picture(), m.counters.pictureWithMemory()
	return func() {
		o.must(volume.RollBackVolume())
		restoreCounters()
	}
}

// awaitConflict waits until each machine refuses clients over two histories.
func (o operator) awaitConflict(machines ...*machine) {
	for _, m := range machines {
		o.await(m, "refuse clients over lost writes", func(context.Context) error {
			r := m.process.Load().replica.Load()
			if r == nil {
				return errors.New("it does not run")
			}
			// One whose revert a peer has exposed has no history left, and is told why it cannot rejoin.
			reason := cmp.Or(r.Self().Standstill(), r.Self().Obstacle())
			if !strings.Contains(fmt.Sprint(reason), fork.ErrConflict.Error()) {
				return errors.Join(errors.New("it does not"), reason)
			}
			return nil
		})
	}
}

// choose requires machines to answer with a write of one voter's history. It runs `swapline resume` at that
// voter whenever it asks, since a history that nobody had shown at the last choice stops the store again.
func (o operator) choose(voter *machine, saved marker, machines ...*machine) {
	for _, m := range machines {
		o.await(m, "go on after a resume", func(ctx context.Context) error {
			if voter.asksForResume() {
				voter.note("runs resume")
				_ = datadir.Resume(ctx, voter.DataDir()) // the read shows whether it has worked
			}
			return o.tryRead(ctx, m, saved)
		})
	}
}
