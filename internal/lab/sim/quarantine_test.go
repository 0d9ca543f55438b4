//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/node/backup"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

// stalledFetch keeps a replica from getting a file, and so from comparing its quarantined disk by itself.
var stalledFetch = fault.Plan{Rules: []fault.Rule{{Step: "stage.sync", Action: fault.Stall}}}

// The first voter goes back to when it was alone, and is given two new members. It then gets a copy of its right disk,
// which it quarantines. Only the new members reach it, and neither that disk nor its settings name them.
//
// Promises: fork-8.
func TestAVoterWithAQuarantinedDiskAnswersNothingFromAnotherHistory(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		first, sound := o.machines[0], o.machines[1:]
		path, _ := o.backUp()
		o.wipe(o.machines...)
		alone := o.growFrom(path, first, sound)
		saved := o.write(first)
		time.Sleep(5 * time.Second) // for its disk to have the write as committed
		o.reboot(first)
		right := first.picture()

		strays := []*machine{o.newMachine("stray0"), o.newMachine("stray1")}
		side := append([]*machine{first}, strays...)
		o.connect(side, sound, cluster.Link{Cut: cluster.Reset})
		o.revertUnseen(alone)
		o.start(first)
		for _, m := range strays {
			m.config.InitialCluster = foundersOf(side...)
			o.add(first, m)
		}
		o.read(o.write(first), strays...)

		o.crash(first)
		o.must(right.RestoreCopy())
		first.disk.setPlan(stalledFetch)
		o.useUsualSettings()
		o.start(first)
		o.watchFor(10*time.Second, saved, first)
		o.awaitConflict(strays...)

		first.disk.setPlan(fault.Plan{})
		o.connect(side, sound, cluster.Link{})
		o.awaitConflict(sound...)
		o.crash(strays...)
		o.choose(sound[0], saved, o.machines...)
		o.awaitProven(first)
	})
}

// Every voter is rolled back, so only the disk that the read replica has quarantined has the write.
//
// Promises: fork-8.
func TestAReadReplicaWithAQuarantinedDiskAnswersNothingFromAnotherHistory(t *testing.T) {
	playStory(t, 1, func(o operator) {
		reader := o.machines[o.Voters]
		reader.config.Prefixes = state.NewPrefixes(markerKey)
		o.install(torture.Load{})
		pictures := picturesOf(o.voters())
		lost := o.write(o.machines[0])
		o.read(lost, reader)
		time.Sleep(5 * time.Second) // for its disk to have the write
		o.crash(reader)
		for _, p := range pictures {
			o.revertUnseen(p)
		}
		o.start(o.voters()...)
		saved := o.write(o.machines[0])

		reader.config.Prefixes = state.NewPrefixes() // so it quarantines its disk
		reader.disk.setPlan(stalledFetch)
		o.start(reader)
		o.watchFor(10*time.Second, lost, reader)
		o.awaitConflict(o.voters()...)

		reader.disk.setPlan(fault.Plan{})
		o.choose(o.machines[0], saved, o.machines...)
	})
}

// The voters go back to before a restore. One then gets a copy of its disk from after it, which it quarantines.
//
// Promises: fork-8.
func TestAVotersQuarantinedDiskStopsTheClusterFromBeforeARestore(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		keeper, rest := o.machines[0], o.machines[1:]
		path, _ := o.backUp()
		pictures := picturesOf(o.machines)
		o.restore(path, backup.Options{}, o.machines...)
		o.start(o.machines...)
		lost := o.write(keeper)
		o.read(lost, o.machines...)
		time.Sleep(5 * time.Second) // for its disk to have the write as committed
		o.crash(o.machines...)
		restored := keeper.picture()
		for _, p := range pictures {
			o.revertUnseen(p)
		}
		o.start(o.machines...)
		saved := o.write(keeper)
		o.awaitProven(o.machines...)

		o.crash(keeper)
		o.must(restored.RestoreCopy())
		o.start(keeper)
		o.watchFor(10*time.Second, lost, keeper)
		o.awaitConflict(rest...)
		o.choose(rest[0], saved, o.machines...)
	})
}

// A voter is admitted by the right history. Before it has a file, the others go back with their memory and go on.
//
// Promises: fork-8.
func TestAnAdmittedVoterWithNoFileStillShowsItsQuarantinedDisk(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		keeper, rest := o.machines[0], o.machines[1:]
		o.awaitProven(o.machines...)
		o.crash(rest...)
		reverts := []func(){o.planRevertWithMemory(rest[0]), o.planRevertWithMemory(rest[1])}
		o.start(rest...)
		lost := o.write(keeper)
		o.read(lost, keeper)
		time.Sleep(5 * time.Second) // for its disk to have the write as committed
		o.crash(keeper)
		o.must(keeper.picture().RestoreCopy())
		keeper.disk.setPlan(stalledFetch)
		o.start(keeper)
		o.read(lost, keeper) // so it has been admitted

		o.crash(o.machines...)
		for _, revert := range reverts {
			revert()
		}
		o.start(rest...)
		for range 20 { // or the keeper would expose their disks as older than those that it has seen
			o.write(rest[0])
		}
		o.start(keeper)
		o.awaitConflict(rest...)
	})
}

// The voters go back to before a restore. Only the read replica's disk, which it then quarantines, is from after it.
//
// Promises: fork-8.
func TestAReadReplicasQuarantinedDiskStopsTheClusterFromBeforeARestore(t *testing.T) {
	playQuarantineAfterARestore(t, func(_ operator, reader *machine) {
		reader.config.Prefixes = state.NewPrefixes(markerKey)
	})
}

// Only the identity then says which cluster the disk's has replaced.
//
// Promises: fork-8.
func TestAReadReplicasDamagedDiskStopsTheClusterFromBeforeARestore(t *testing.T) {
	playQuarantineAfterARestore(t, operator.garbleStorageFile)
}

// playQuarantineAfterARestore takes what makes the read replica quarantine its disk.
func playQuarantineAfterARestore(t *testing.T, cause func(o operator, reader *machine)) {
	playStory(t, 1, func(o operator) {
		reader := o.machines[o.Voters]
		o.install(torture.Load{})
		o.requireAllServe()
		path, _ := o.backUp()
		pictures := picturesOf(o.voters())
		o.restore(path, backup.Options{}, o.voters()...)
		o.start(o.voters()...)
		lost := o.write(o.machines[0])
		o.read(lost, reader)
		time.Sleep(5 * time.Second) // for its disk to have the write
		o.crash(o.machines...)
		for _, p := range pictures {
			o.revertUnseen(p)
		}
		o.start(o.voters()...)
		o.write(o.machines[0])

		cause(o, reader)
		o.start(reader)
		o.watchFor(10*time.Second, lost, reader)
		o.awaitConflict(o.voters()...)
	})
}
