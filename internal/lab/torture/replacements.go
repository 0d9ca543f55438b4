package torture

// These faults give a voter's place to a read replica. The two keep their new roles, so every other
// fault then meets an heir and a former voter. The former voter is the next heir.
//
// Only [Options.Replacements] draws them. They need Swapline's own calls and one more machine, and each
// takes the cluster from the other faults for seconds. See journal/reviews/features-drawn-together.md.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/cluster/replace"
)

var replacements = []Fault{
	{Name: "replace", Weight: 4, Run: (*Episode).replaceByCommand, VotersOnly: true, BadDisk: true, Alone: true},
	{Name: "spare", Weight: 4, Run: (*Episode).replaceBySpare, VotersOnly: true, BadDisk: true, Alone: true},
}

// spareAfter is short, since a machine is a spare only while no other voter is in trouble.
const spareAfter = 2 * time.Second

// withReplacements leaves out the fault that adds a voter again by its settings, which an heir's do not allow.
func withReplacements(faults []Fault) []Fault {
	faults = slices.DeleteFunc(faults, func(f Fault) bool { return f.Name == "member" })
	for _, f := range replacements {
		faults = append(faults, slices.Repeat([]Fault{f}, f.Weight)...)
	}
	return faults
}

// A succession is one replacement of the victim.
type succession struct {
	*Episode
	heir *Node
	// heirsDisk and oldDisk change the stopped machine's disk: amid the replacement, and after it.
	heirsDisk, oldDisk func() error
}

// replaceByCommand replaces a voter that is running or lost.
func (e *Episode) replaceByCommand() error {
	return e.passPlace(func(s succession) error {
		troubled := []*Node{s.heir}
		if s.Random.IntN(2) == 0 {
			s.loseVictim()
		} else {
			troubled = append(s.Voters(), s.heir, s.heir)
		}
		if err := s.order(replace.Order{}, func(p replace.Progress) bool { return p.Begun }); err != nil {
			return err
		}
		if err := s.upset(pick(s.Random, troubled)); err != nil {
			return err
		}
		return s.order(replace.Order{}, func(p replace.Progress) bool { return p.Done })
	})
}

// replaceBySpare loses a voter, and gives no order.
func (e *Episode) replaceBySpare() error {
	return e.passPlace(func(s succession) error {
		if err := s.restartHeirWith("--spare", fmt.Sprint("--spare-after=", spareAfter)); err != nil {
			return err
		}
		s.loseVictim()
		sleep(s.Context, spareAfter)
		if err := s.upset(s.heir); err != nil {
			return err
		}
		if err := s.order(replace.Order{OnlyAsk: true}, func(p replace.Progress) bool { return p.Done }); err != nil {
			return err
		}
		return s.restartHeirWith()
	})
}

// passPlace runs a replacement, and requires both machines to serve in their new roles.
func (e *Episode) passPlace(pass func(succession) error) error {
	s := succession{Episode: e, heir: e.nextHeir}
	s.Claim(s.heir)
	s.Detail = fmt.Sprintf("%d is the heir. ", s.heir.Index)
	err := s.noteNewID(s.heir)
	if err == nil {
		s.heirsDisk, err = s.drawDisk(s.heir)
	}
	if err == nil {
		s.oldDisk, err = s.drawDisk(s.Victim)
	}
	if err != nil {
		return err
	}
	// Each closes its ports for a moment, as it changes roles.
	return s.Away([]*Node{s.Victim, s.heir}, func() error {
		if err := pass(s); err != nil {
			return err
		}
		return s.takeNewRoles()
	})
}

// drawDisk returns what will become of a node's disk: nothing, or it is emptied, or it goes back to now.
func (s succession) drawDisk(node *Node) (change func() error, err error) {
	fate := pick(s.Random, []string{"kept", "kept", "wiped", "copied", "reverted", "reverted with a reboot"})
	s.Detail += fmt.Sprintf("The disk of %d is %s. ", node.Index, fate)
	switch fate {
	case "kept":
		return nil, nil
	case "wiped":
		return node.Wipe, nil
	}
	var disk Picture
	err = s.Restart([]*Node{node}, func() (err error) {
		disk, err = node.SaveDisk()
		return err
	})
	if err != nil {
		return nil, err
	}
	changes := map[string]func() error{
		"copied": disk.RestoreCopy, "reverted": disk.RollBackVolume, "reverted with a reboot": disk.RollBack,
	}
	return changes[fate], s.AwaitWhole(node)
}

func (s succession) loseVictim() {
	s.Detail += "The voter is lost. "
	s.countInstalls(s.Context, s.Victim)
	s.Victim.Kill()
}

func (s succession) restartHeirWith(flags ...string) error {
	s.heir.Machine.(*process).extraFlags = flags
	if err := s.Restart([]*Node{s.heir}, func() error { return nil }); err != nil {
		return err
	}
	return s.Require(s.heir, "serve", func(ctx context.Context) error { return s.readAll(ctx, s.replicas[s.heir.Index]) })
}

// order repeats `swapline replace` until its progress is as far as wanted.
func (s succession) order(order replace.Order, wanted func(replace.Progress) bool) error {
	order.Old, order.New = s.Victim.Name, s.heir.Name
	return s.Require(s.heir, "take the place of "+s.Victim.Name, func(ctx context.Context) error {
		at := pick(s.Random, s.Others(s.Victim))
		progress, err := admin.Replace.Call(ctx, s.replicas[at.Index], order)
		if err == nil && !wanted(progress) {
			return fmt.Errorf("it waits: %s", progress.WaitsFor)
		}
		return err
	})
}

// upset changes the heir's disk if that was drawn, and otherwise troubles a node.
func (s succession) upset(node *Node) error {
	sleep(s.Context, between(s.Random, 0, pick(s.Random, []time.Duration{200 * time.Millisecond, 3 * time.Second})))
	if s.heirsDisk != nil {
		return s.Restart([]*Node{s.heir}, s.heirsDisk)
	}
	s.Claim(node)
	inner := &Episode{Nemesis: s.Nemesis, Context: s.Context, Random: s.Random, Victim: node}
	s.Detail += fmt.Sprintf("%d is troubled. ", node.Index)
	return pick(s.Random, []func() error{inner.kill, inner.pause, inner.oneWay, inner.bridge})()
}

// takeNewRoles brings the former voter back, with the disk that was drawn for it.
func (s succession) takeNewRoles() error {
	old := s.Victim
	old.changeRole()
	s.heir.changeRole()
	s.nextHeir = old
	err := s.AwaitWhole(s.heir)
	if err == nil && s.oldDisk != nil {
		err = s.Restart(s.alone(), s.oldDisk)
	}
	if err == nil && !old.Running() {
		err = s.Restart(s.alone(), s.StayDown)
	}
	if err != nil {
		return err
	}
	s.AllowNewID(s.heir)
	return s.AwaitWhole(old)
}
