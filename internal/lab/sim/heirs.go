package sim

// These stories leave heirs in the voters' places through a restore, a switch or a forced promotion.
// Each ends with the first machines in those places again.

import (
	"slices"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/node/backup"
)

var restoreBesideHeirs = Disaster{"restore-beside-heirs", operator.restoreFirstVoters}

// passPlace gives a voter's place to a running heir. The voter may be lost meanwhile, and the heir may lose its disk.
// Both serve in the end.
func (o operator) passPlace(old, heir *machine) {
	o.read(o.write(old), heir)
	if o.random.IntN(2) == 0 {
		o.cutPower(old)
	}
	o.replace(heir, old, heir)
	o.awaitProven(heir)
	if !old.Running() {
		o.start(old)
	}
	saved := o.write(heir)
	o.awaitReadReplica(old, saved)
	if o.random.IntN(2) == 0 {
		o.wipe(heir)
		o.start(heir)
		o.read(saved, heir)
		o.awaitProven(heir)
	}
}

// restoreFirstVoters restores on the first voters, as the chart does, while heirs have some of their places.
func (o operator) restoreFirstVoters() {
	count := 1 // voters that could bootstrap must stay a majority
	if o.Init {
		count += o.random.IntN(o.Voters)
	}
	var heirs []*machine
	for _, old := range o.shuffled(o.voters())[:count] {
		heir := o.newHeir(old.config.Place.Zone, 0)
		o.start(heir)
		o.passPlace(old, heir)
		heirs = append(heirs, heir)
	}
	path, saved := o.backUp()
	newest := o.write(heirs[0])
	o.read(newest, o.machines...)
	o.wipe(heirs...)
	o.restore(path, backup.Options{}, o.voters()...)
	o.refound(saved, newest)
	o.start(heirs...)
	o.read(o.write(o.machines[0]), slices.Concat(o.machines, heirs)...)
	o.cutPower(heirs...)
}

// newHeirOf returns a machine in the region of one of the primary's, which it follows. It has that one's links.
func (t *twoRegions) newHeirOf(old *machine, toStandby cluster.Link) *machine {
	heir := t.newHeir(old.config.Place.Zone, 0)
	heir.config.Region, heir.config.InitialCluster = old.config.Region, foundersOf(heir)
	heir.config.Follow = append(slices.Clone(old.config.Follow), old.PeerURL())
	t.connect([]*machine{heir}, t.standby.machines, toStandby)
	return heir
}

// exchange lists one machine in another's place.
func (t *twoRegions) exchange(out, in *machine) {
	for _, list := range []*[]*machine{&t.machines, &t.primary.machines, &t.standby.machines} {
		if i := slices.Index(*list, out); i >= 0 {
			*list = slices.Replace(slices.Clone(*list), i, i+1, in)
		}
	}
}

// takeBack has a read replica take its place from its heir, which then stops.
func (t *twoRegions) takeBack(old, heir *machine) {
	t.awaitReadReplica(old, t.write(heir))
	t.replace(old, heir, old)
	t.awaitProven(old)
	t.awaitReadReplica(heir, t.write(old))
	t.cutPower(heir)
	t.exchange(heir, old)
}

// switchWithHeir switches away from a primary that has an heir, and back.
func (t *twoRegions) switchWithHeir() {
	t.tell("switch-with-heir")
	old := pick(t.random, t.primary.machines)
	heir := t.newHeirOf(old, cluster.Link{Delay: betweenRegions})
	t.start(heir)
	t.passPlace(old, heir)
	t.exchange(old, heir)
	t.awaitRest()
	primary := t.primary.name
	for t.switchAmidTrouble(); t.primary.name != primary; {
		t.switchAmidTrouble()
	}
	t.takeBack(old, heir)
	t.awaitRest()
}

// forceAndReplace has the old primary return only once no machine that it knows still runs.
func (t *twoRegions) forceAndReplace() {
	t.tell("force-and-replace")
	kept, lost, first := t.writeEverywhere(), t.primary.machines, t.standby.machines
	t.cutPower(lost...)
	t.force(t.standby, first)
	t.primary, t.standby = t.standby, t.primary
	t.requireTakeover(first[0], kept, kept.revision)
	t.awaitProven(first...)
	var heirs []*machine
	for _, old := range first {
		heir := t.newHeirOf(old, cluster.Link{Delay: betweenRegions})
		t.start(heir)
		t.passPlace(old, heir)
		t.exchange(old, heir)
		heirs = append(heirs, heir)
	}
	saved := t.write(heirs[0])
	t.read(saved, t.bystanders()...)
	t.cutPower(first...)
	t.startInTurn(lost...)
	t.watchFor(2*time.Second, saved, lost...)
	t.read(saved, lost...)
	t.start(first...)
	for i, old := range first {
		t.takeBack(old, heirs[i])
	}
	t.awaitRest()
}
