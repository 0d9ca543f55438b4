package sim

// This story has several bad disks at once. It stays within the fault model, since one voter keeps each write.

import (
	"slices"
	"time"

	"github.com/swapline/swapline/internal/lab/torture"
)

// severalReverts gets a round in one seed of four. It is not drawn with the other faults, since
// that would change the schedules of the seeds that have found bugs.
var severalReverts = torture.Fault{
	Name: "revert-several", Weight: 1, Run: story(scene.revertSeveral), VotersOnly: true, BadDisk: true, Alone: true,
}

// revertSeveral has a bare majority save a write. All voters then stop, and some of that majority are reverted.
// The rest of it stays down, or starts before its volumes are mounted. Nobody may answer without the write.
func (s scene) revertSeveral() {
	s.awaitProven(s.voters()...)
	behind, holders := s.spareVoters()
	savers := s.shuffled(append(slices.Clone(holders), s.victim))
	keeperCount := pick(s.random, []int{1, 1, len(savers) - 1})
	keepers, reverted := savers[:keeperCount], savers[keeperCount:]
	s.makeLeader(pick(s.random, savers), s.voters())
	s.cutPower(behind...)
	var reverts []func()
	for _, m := range reverted {
		reverts = append(reverts, s.planRevert(m))
	}
	s.moment()
	saved := s.write(keepers[0])
	s.crash(savers...)
	s.cutPower(keepers...)
	for _, revert := range reverts {
		revert()
	}

	var mounts []func()
	for _, m := range keepers {
		if s.random.IntN(2) == 0 {
			mounts = append(mounts, s.startUnmounted(m))
		}
	}
	s.start(slices.Concat(reverted, behind)...)
	s.watchFor(between(s.random, 2*time.Second, 8*time.Second), saved, slices.Concat(reverted, behind)...)
	for _, mount := range mounts {
		mount()
	}
	s.start(keepers...)
	s.read(saved, s.voters()...)
	s.awaitProven(s.voters()...)
	s.allowNewIDs(reverted...)
}

// planRevert takes a snapshot of a machine, and returns a function that takes the stopped machine back to it.
// Its counters then stay, are lost, or go back with a snapshot of their own device.
func (o operator) planRevert(m *machine) (revert func()) {
	volume := m.picture()
	keepCounters := func() {}
	changeCounters := pick(o.random, []func(){keepCounters, m.LoseCounter, m.counters.empty, m.counters.picture()})
	return func() {
		o.must(volume.RollBackVolume())
		changeCounters()
	}
}

// startUnmounted starts a stopped machine on an empty directory. The function that it returns stops it, and gives
// it its volume back.
func (s scene) startUnmounted(m *machine) (mount func()) {
	volume, node := m.picture(), s.nodes(m)[0]
	node.Unmounted.Store(true)
	s.wipe(m)
	s.start(m)
	return func() {
		m.Kill()
		s.must(volume.RollBackVolume())
		node.Unmounted.Store(false)
	}
}
