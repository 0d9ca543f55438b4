package sim

// These stories take volumes back to earlier pictures, with their inodes intact.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/node/datadir"
)

// revert puts a picture back under a machine, which stops and may reboot.
func (o operator) revert(p picture) {
	o.cutPower(p.target)
	o.must(p.RollBackVolume())
}

// revertUnseen is revert on a new host, where no counter can expose the disk.
func (o operator) revertUnseen(p picture) {
	o.revert(p)
	p.target.counters.empty()
}

// moment is from less than a heartbeat, in which no peer hears how far a disk has come, to a few flushes.
func (o operator) moment() {
	o.pause(pick(o.random, []time.Duration{time.Millisecond, 100 * time.Millisecond, 3 * time.Second}))
}

// revertAtRestart has a bare majority save a write. All voters then stop, and one of that majority
// forgets it. That one and those that never had it are the first to return, and are a majority too.
func (s scene) revertAtRestart() {
	behind, holders := s.spareVoters()
	s.makeLeader(pick(s.random, append(slices.Clone(holders), s.victim)), s.voters())
	s.cutPower(behind...)
	earlier := s.victim.picture()
	s.moment()
	saved := s.write(holders[0])
	s.cutPower(holders...)
	s.revert(earlier)
	s.start(s.victim)
	s.start(behind...)
	s.watchFor(between(s.random, 0, 6*time.Second), saved, s.victim)
	s.start(holders...)
	s.read(saved, s.voters()...)
	s.awaitProven(s.victim)
	s.awaitVoters(s.others...)
}

// undoRevert starts the victim on an earlier volume, and then gives it the right one back.
func (s scene) undoRevert() {
	earlier := s.victim.picture()
	s.moment()
	s.cutPower(s.victim)
	right := s.victim.picture()
	s.revert(earlier)
	s.start(s.victim)
	s.pause(pick(s.random, []time.Duration{300 * time.Millisecond, 5 * time.Second}))
	s.revert(right)
	s.start(s.victim)
	s.awaitProven(s.victim)
}

// attachWrongVolume starts the victim on a picture of another voter's volume, while that voter runs.
// The victim may exit or heal. The other voter must keep its ID.
// Its links must be sound, or it could not be told from one whose volume has been moved.
func (s scene) attachWrongVolume() {
	s.awaitProven(s.voters()...)
	time.Sleep(3 * time.Second) // for every link to be dialled again after earlier faults
	s.revert(picture{s.victim, s.others[0].disk.picture()})
	s.start(s.victim)
	s.victim.expectExit()
	s.watchFor(between(s.random, 0, 5*time.Second), s.write(s.others[0]), s.victim)
	s.wipe(s.victim)
	s.start(s.victim)
	s.votingID(s.victim)
}

// awaitProven is for voters whose disks may have been reverted. Such a one can pass for whole until it is exposed.
func (o operator) awaitProven(machines ...*machine) {
	for _, m := range machines {
		o.await(m, "prove its disk", func(context.Context) error {
			if !m.process.Load().proven.Load() {
				return errors.New("it has written no counter")
			}
			return nil
		})
		o.votingID(m)
	}
}

// revertVolume takes the victim back a moment, amid whatever other faults there are.
func (s scene) revertVolume() {
	earlier := s.victim.picture()
	s.moment()
	s.must(s.episode.Restart(s.episode.Claimed, earlier.RollBackVolume))
	if !s.victim.readReplica {
		s.awaitProven(s.victim)
	}
	s.must(s.episode.AwaitWhole(s.episode.Victim))
}

// revertBesideDeposedLeader has the victim help to replace a leader that is cut off, and to save a write. It
// then forgets both, and reaches only that leader's side, with which it makes a majority.
func (s scene) revertBesideDeposedLeader() {
	s.awaitProven(s.voters()...)
	deposed, successors := s.spareVoters()
	victim, cut := []*machine{s.victim}, cluster.Link{Cut: cluster.Reset}
	s.makeLeader(deposed[0], s.voters())
	s.write(s.victim)
	earlier := s.victim.picture()
	s.connect(deposed, slices.Concat(successors, victim), cut)
	saved := s.write(successors[0])
	s.revert(earlier)
	s.connect(victim, successors, cut)
	s.connect(victim, deposed, cluster.Link{})
	s.start(s.victim)
	s.watchFor(3*time.Second, saved, deposed[0], s.victim)
	s.connect(s.voters(), successors, cluster.Link{})
	s.read(saved, s.voters()...)
	s.awaitProven(s.voters()...)
}

// restartBareMajority stops every voter, and starts just enough. Unless they have lost counters, they must go on unaided.
func (s scene) restartBareMajority() {
	s.awaitProven(s.voters()...)
	spare, needed := s.spareVoters()
	saved, unaided := s.write(s.victim), s.Counters != Nowhere && s.random.IntN(2) == 0
	if s.crash(s.voters()...); !unaided {
		s.cutPower(s.voters()...)
	}
	s.startInTurn(except(s.voters(), spare...)...)
	if !unaided {
		s.resume(s.victim)
	}
	s.read(saved, needed...)
	s.write(s.victim)
	s.start(spare...)
}

// revertMachine takes the victim back to an earlier moment, memory and all, as a hypervisor can.
// No leader of that time is left to notice, but its peers have heard of the later state.
func (s scene) revertMachine() {
	former := s.votingID(s.victim)
	s.victim.config.Boot = 1 + s.random.Uint64N(1<<32)
	defer func() { s.victim.config.Boot = 0 }()
	s.cutPower(s.victim)
	earlier := s.victim.picture()
	s.start(s.victim)
	for range 4 {
		s.write(s.victim)
		time.Sleep(500 * time.Millisecond)
	}
	s.revert(earlier)
	s.makeLeader(except(s.others, s.leaderAmong(s.others))[0], s.others)
	s.start(s.victim)
	if s.votingID(s.victim) == former {
		s.must(fmt.Errorf("%s was reverted, and votes under its old ID", s.victim.name))
	}
	s.allowNewIDs(s.victim)
}

// growFrom restores a backup on one voter, and then adds the others. It returns the first's disk from in between.
func (o operator) growFrom(path string, first *machine, others []*machine) picture {
	o.restoreOnSome(path, []*machine{first})
	first.config.Existing = true // or it would not be allowed to grow
	o.restart(first)
	o.write(first)
	alone := first.picture()
	for _, m := range others {
		o.add(first, m)
	}
	return alone
}

// revertFirstVoter grows a cluster from one voter. Out of the others' reach, that one then goes back to when it was
// alone, and may be given new members. When it gets its right volume back, the false history
// stops the store only if such members have it, and then only until an operator chooses.
func (o operator) revertFirstVoter() {
	path, _ := o.backUp()
	voters := o.shuffled(o.voters())
	first, sound := voters[0], voters[1:]
	o.wipe(voters...)
	alone := o.growFrom(path, first, sound)
	o.read(o.write(first), o.machines...)

	o.reboot(first)
	right := first.picture()
	strays := []*machine{o.newMachine("stray0"), o.newMachine("stray1")}[:o.random.IntN(3)]
	side := append(slices.Clone(strays), first)
	o.connect(side, except(o.machines, first), cluster.Link{Cut: cluster.BlackHole})
	o.revertUnseen(alone)
	o.start(first)
	for _, m := range strays {
		m.config.InitialCluster = foundersOf(side...)
		o.add(first, m)
		m.expectExit()
	}
	o.writeSome(first)
	saved := o.writeSome(sound[0])

	o.revert(right)
	o.connect(side, except(o.machines, first), cluster.Link{})
	o.useUsualSettings()
	o.start(first)
	o.watchFor(foundingTime, saved, o.machines...)
	if len(strays) > 0 {
		o.choose(sound[0], saved, sound...)
		o.cutPower(strays...)
		o.choose(sound[0], saved, o.machines...)
	}
	o.read(saved, o.machines...)
	o.awaitProven(first)
}

// revertMajority takes most voters back under their counters. Nobody may answer without what they forgot, which `swapline accept` finds.
func (o operator) revertMajority() {
	if o.Counters == Nowhere {
		return
	}
	voters := o.shuffled(o.voters())
	o.awaitProven(voters...)
	pictures := picturesOf(voters[1 : o.Voters/2+2])
	saved := o.writeSome(voters[0])
	time.Sleep(time.Second) // for every disk to have it
	o.crash(voters...)
	for _, p := range pictures {
		o.must(p.RollBackVolume())
	}
	o.startInTurn(voters...)
	o.watchFor(foundingTime, saved, o.machines...)
	o.accept(voters...)
	o.refound(saved, saved)
}

func picturesOf(machines []*machine) (pictures []picture) {
	for _, m := range machines {
		pictures = append(pictures, m.picture())
	}
	return pictures
}

// revertAllVoters takes every voter back to one moment, which none of them can notice. The read replicas
// have what was lost. Each must keep that, and yet answer only from the new history, whichever neighbour it meets first.
func (o operator) revertAllVoters() {
	ahead, fresh := o.newReadReplica("ahead"), o.newReadReplica("fresh")
	readers := append(slices.Clone(o.machines[o.Voters:]), ahead)
	ahead.config.Follow = append(ahead.settings().Follow, fresh.PeerURL())
	o.start(ahead)
	o.awaitVoters(o.voters()...)
	o.read(o.write(o.machines[0]), readers...)
	pictures := picturesOf(o.voters())
	for range 10 { // so that the new history is usually the shorter in revisions
		o.write(o.machines[0])
	}
	lost := o.writeSome(o.machines[0])
	o.read(lost, readers...)
	time.Sleep(5 * time.Second) // for their disks to have it

	for _, p := range pictures {
		o.revertUnseen(p)
	}
	o.connect([]*machine{ahead}, o.voters(), cluster.Link{Cut: cluster.Reset})
	if o.random.IntN(3) == 0 {
		o.restart(ahead)
	}
	o.start(o.voters()...)
	if len(readers) > 1 {
		o.acceptLoss()
	}
	saved := o.writeSome(o.machines[0])
	o.lengthenLog(o.machines[0], pick(o.random, []int{0, 60, 60}))
	o.start(fresh)
	o.await(fresh, "answer a read, or stop over lost writes", func(ctx context.Context) error {
		if fresh.asksForResume() { // the one that is ahead has reached it first
			return nil
		}
		return o.tryRead(ctx, fresh, saved)
	})
	o.watchFor(between(o.random, 0, 5*time.Second), saved, readers...)
	o.connect([]*machine{ahead}, o.voters(), cluster.Link{})
	if len(readers) == 1 {
		o.acceptLoss()
	}
	o.read(saved, readers...)
	for _, m := range readers {
		o.requireAbsent(lost, m)
		o.hear(m, func() marker { return o.write(o.machines[0]) })
		if !m.disk.holds(lost.value()) {
			o.must(fmt.Errorf("%s has deleted writes that the voters lost", m.name))
		}
	}
	o.cutPower(ahead, fresh)
	const farAhead = 100_000 // of any compaction by the clients
	var floor int64
	o.await(o.machines[0], "skip the lost revisions", func(ctx context.Context) error {
		reply, err := o.watchMarkers(ctx, o.machines[0], lost.revision+farAhead).Recv()
		if floor = reply.GetCompactRevision(); err == nil && floor == 0 {
			return errors.New("a watch goes on from them")
		}
		return err
	})
	o.read(o.write(o.machines[0]), o.machines...)
	time.Sleep(2 * time.Second) // for every watch hub to hear of it
	for _, m := range o.machines {
		o.requireFloor(m, floor)
	}
}

// acceptLoss waits until every voter refuses clients over lost writes, and runs `swapline resume` at one.
func (o operator) acceptLoss() {
	o.awaitConflict(o.voters()...)
	m := pick(o.random, o.voters())
	o.await(m, "take a resume", func(ctx context.Context) error { return datadir.Resume(ctx, m.DataDir()) })
}

// lengthenLog adds entries that take no revision.
func (o operator) lengthenLog(m *machine, entries int) {
	for range entries {
		o.await(m, "grant a lease", func(ctx context.Context) error {
			_, err := pb.NewLeaseClient(m.conn()).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 1})
			return err
		})
	}
}
