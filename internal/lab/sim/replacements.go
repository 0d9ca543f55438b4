package sim

// These faults give a voter's place to a read replica, under load.
// Each then gives it back, so that the same machines vote.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/cluster/replace"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
)

var replacements = []torture.Fault{
	replacement("replace", amidNoise(scene.replaceByCommand)),
	replacement("spare", amidNoise(scene.loseVoterBesideSpares)),
	replacement("spare-for-cut-off", scene.cutOffVoterBesideSpares),
}

func replacement(name string, tell func(scene)) torture.Fault {
	return torture.Fault{Name: name, Weight: 1, Run: story(tell), VotersOnly: true, BadDisk: true, Alone: true}
}

// spareAfter outlasts the restarts within a story.
const spareAfter = 8 * time.Second

// newHeir returns a read replica with a name of its own, which is a spare if after is not zero.
func (o operator) newHeir(zone string, after time.Duration) *machine {
	m := o.newReadReplica(fmt.Sprint("heir", o.addresses.Load()))
	m.config.Place.Zone, m.config.SpareAfter = zone, after
	return m
}

func tryReplace(ctx context.Context, at, old, heir *machine) (replace.Progress, error) {
	return admin.Replace.Call(ctx, at.conn(), replace.Order{Old: old.name, New: heir.name})
}

// orderReplacement repeats `swapline replace` until its progress is as far as wanted.
func (o operator) orderReplacement(at, old, heir *machine, wanted func(replace.Progress) bool) {
	heir.note("is to replace " + old.name)
	o.await(at, fmt.Sprintf("replace %s with %s", old.name, heir.name), func(ctx context.Context) error {
		o.must(heir.Crashed())
		progress, err := tryReplace(ctx, at, old, heir)
		if err == nil && !wanted(progress) {
			err = fmt.Errorf("it waits: %s", progress.WaitsFor)
		}
		return err
	})
}

func (o operator) beginReplacement(at, old, heir *machine) {
	o.orderReplacement(at, old, heir, func(p replace.Progress) bool { return p.Begun })
}

func (o operator) replace(at, old, heir *machine) {
	o.orderReplacement(at, old, heir, func(p replace.Progress) bool { return p.Done })
}

// listed returns those of the machines that are members, and whether all members vote.
func (o operator) listed(at *machine, among ...*machine) (found []*machine, allVote bool) {
	members := o.members(at)
	for _, m := range among {
		if slices.ContainsFunc(members, func(member *pb.Member) bool { return member.Name == m.name }) {
			found = append(found, m)
		}
	}
	return found, !slices.ContainsFunc(members, (*pb.Member).GetIsLearner)
}

// awaitHeir waits until one of the spares votes in a voter's place.
func (o operator) awaitHeir(at, old *machine, spares ...*machine) (heir *machine) {
	o.await(at, "give a spare the place of "+old.name, func(context.Context) error {
		found, allVote := o.listed(at, append(slices.Clone(spares), old)...)
		if len(found) != 1 || found[0] == old || !allVote {
			return errors.New("none has it yet")
		}
		heir = found[0]
		return nil
	})
	o.votingID(heir)
	return heir
}

// awaitReadReplica waits until a machine serves a write as a read replica.
func (o operator) awaitReadReplica(m *machine, saved marker) {
	o.await(m, "become a read replica", func(context.Context) error {
		if r := m.process.Load().replica.Load(); r == nil || !r.Self().Status().ReadReplica {
			return errors.New("it is a member")
		}
		return nil
	})
	o.read(saved, m)
}

// upset does one thing to a replacement that is under way, or nothing. The voters that are left suffice.
func (s scene) upset(heirs ...*machine) {
	s.pause(pick(s.random, []time.Duration{100 * time.Millisecond, time.Second, 3 * time.Second}))
	heir := pick(s.random, heirs)
	switch s.random.IntN(6) {
	case 0:
		s.restart(heir)
	case 1:
		s.wipe(heir)
		s.start(heir)
	case 2:
		s.revert(heir.picture())
		s.start(heir)
	case 3: // which may lead. A reboot would wait for the victim.
		if other := s.others[0]; s.Counters != Nowhere {
			s.crash(other)
			s.start(other)
		}
	case 4:
		cutOff, rest := s.others[:1], append(except(s.machines, s.others[0], s.victim), heirs...)
		s.connect(cutOff, rest, cluster.Link{Cut: cluster.BlackHole})
		s.pause(3 * time.Second)
		s.connect(cutOff, rest, cluster.Link{})
	}
}

// giveBack has the victim return with its old settings, on its disk, an earlier one or none, and take its place again.
func (s scene) giveBack(heir *machine) {
	s.awaitProven(append(slices.Clone(s.others), heir)...)
	if !s.victim.Running() {
		if s.random.IntN(3) == 0 {
			s.wipe(s.victim)
		}
		s.start(s.victim)
	}
	s.awaitReadReplica(s.victim, s.write(heir))
	s.replace(s.others[0], heir, s.victim)
	s.victim.wasHeir = true
	s.awaitReadReplica(heir, s.write(s.victim))
	s.cutPower(heir)
	s.awaitProven(s.victim)
	s.allowNewIDs(s.victim)
}

// replaceByCommand replaces the victim, which is running or lost.
func (s scene) replaceByCommand() {
	heir := s.newHeir(s.victim.config.Place.Zone, 0)
	s.start(heir)
	s.must(s.episode.Away([]*torture.Node{s.episode.Victim}, func() error {
		return s.try(func() {
			if s.random.IntN(2) == 0 {
				s.cutPower(s.victim)
			}
			s.beginReplacement(s.others[0], s.victim, heir)
			s.upset(heir)
			s.replace(s.others[0], s.victim, heir)
			s.giveBack(heir)
		})
	}))
}

func (s scene) loseVoterBesideSpares() { s.replaceBySpare(false) }

// cutOffVoterBesideSpares has no noise, which would mend the links.
func (s scene) cutOffVoterBesideSpares() {
	s.awaitProven(s.voters()...)
	s.replaceBySpare(true)
}

// replaceBySpare takes the victim away beside two spares. Exactly one of them must get its place.
func (s scene) replaceBySpare(runsOn bool) {
	zone := s.victim.config.Place.Zone
	spares := []*machine{s.newHeir(zone, spareAfter), s.newHeir(zone, spareAfter)}
	s.start(spares...)
	s.read(s.write(s.victim), spares...)
	s.must(s.episode.Away([]*torture.Node{s.episode.Victim}, func() error {
		return s.try(func() {
			victim, rest := []*machine{s.victim}, append(except(s.machines, s.victim), spares...)
			if runsOn {
				s.connect(victim, rest, cluster.Link{Cut: cluster.BlackHole})
			} else {
				s.cutPower(s.victim)
			}
			time.Sleep(spareAfter + time.Second)
			s.upset(spares...)
			heir := s.awaitHeir(s.others[0], s.victim, spares...)
			s.cutPower(except(spares, heir)...)
			s.connect(victim, rest, cluster.Link{})
			s.giveBack(heir)
		})
	}))
}
