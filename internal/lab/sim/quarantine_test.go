//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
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
		o.restoreOnSome(path, []*machine{first})
		first.config.Existing = true // or it would not be allowed to grow
		o.restart(first)
		o.write(first)
		alone := first.picture()
		for _, m := range sound {
			o.add(first, m)
		}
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
