package torture

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// fault is one kind of trouble. Its function also heals it.
type fault struct {
	name   string
	weight int
	run    func(*episode) error

	votersOnly bool
	badDisk    bool // the victim counts for nothing until it has healed
	alone      bool // no other fault runs beside it
	simulated  bool // it needs simulated disks
}

var allFaults = []fault{
	{name: "kill", weight: 5, run: (*episode).kill},
	{name: "kill-all", weight: 1, run: (*episode).killAll},
	{name: "terminate", weight: 1, run: (*episode).terminate},
	{name: "pause", weight: 5, run: (*episode).pause},
	{name: "partition", weight: 6, run: (*episode).partition},
	{name: "one-way", weight: 4, run: (*episode).oneWay},
	{name: "bridge", weight: 2, run: (*episode).bridge},
	{name: "slow-link", weight: 2, run: (*episode).slowLink},
	{name: "broken-install", weight: 5, run: (*episode).brokenInstall},
	{name: "defragment", weight: 4, run: (*episode).defragment},
	{name: "move-leader", weight: 2, run: (*episode).moveLeader, votersOnly: true},
	{name: "wipe", weight: 2, run: (*episode).wipe, badDisk: true},
	{name: "broken-rejoin", weight: 2, run: (*episode).brokenRejoin, badDisk: true},
	{name: "copy", weight: 2, run: (*episode).restoreCopy, badDisk: true},
	{name: "rollback", weight: 1, run: (*episode).rollBack, badDisk: true, alone: true},
	{name: "damage", weight: 1, run: (*episode).damage, badDisk: true, alone: true},
	{name: "lost-write", weight: 1, run: (*episode).lostWrite, badDisk: true, alone: true},
	{name: "member", weight: 1, run: (*episode).replaceMember, badDisk: true, votersOnly: true},
	{name: "slow-disks", weight: 3, run: (*episode).slowDisks, simulated: true},
	{name: "hung-disk", weight: 4, run: (*episode).hungDisk, simulated: true},
	{name: "failed-sync", weight: 3, run: (*episode).failedSync, simulated: true},
}

// FaultNames lists the kinds of fault.
func FaultNames() []string {
	var names []string
	for _, f := range allFaults {
		names = append(names, f.name)
	}
	return names
}

// chooseFaults lists each named fault as many times as its weight.
func chooseFaults(names []string, simulatedDisks bool) ([]fault, error) {
	if len(names) == 0 {
		for _, f := range allFaults {
			if simulatedDisks || !f.simulated {
				names = append(names, f.name)
			}
		}
	}
	var chosen []fault
	for _, name := range names {
		i := slices.Index(FaultNames(), name)
		if i < 0 {
			return nil, fmt.Errorf("no fault is called %q; choose from %v", name, FaultNames())
		}
		if allFaults[i].simulated && !simulatedDisks {
			return nil, fmt.Errorf("the fault %q needs simulated disks: run `go run -tags crashpoints ./cmd/swapline torture`, without --server", name)
		}
		chosen = append(chosen, slices.Repeat(allFaults[i:i+1], allFaults[i].weight)...)
	}
	return chosen, nil
}

func (e *episode) alone() []*cluster.Node { return []*cluster.Node{e.victim} }

func (e *episode) stayDown() error {
	e.linger()
	return nil
}

func (e *episode) kill() error { return e.restart(e.alone(), e.stayDown) }

// killAll takes every node that no other lane is troubling.
func (e *episode) killAll() error {
	e.claim(e.cluster.Nodes()...)
	return e.restart(e.claimed, func() error { return nil })
}

func (e *episode) terminate() error {
	e.countInstalls(e.ctx, e.victim)
	return e.away(e.alone(), func() error {
		ctx, cancel := context.WithTimeout(e.ctx, patience/2)
		defer cancel()
		if err := e.victim.Terminate(ctx); err != nil && e.ctx.Err() == nil {
			e.stuck(e.victim.Index, "did not stop cleanly: %v", err)
			return errBroken
		}
		return e.start(e.alone(), nil)
	})
}

func (e *episode) pause() error {
	return e.away(e.alone(), func() error {
		e.victim.Pause()
		e.linger()
		e.victim.Resume()
		return nil
	})
}

func (e *episode) anyCut() cluster.Link {
	return cluster.Link{Cut: pick(e.random, []cluster.Cut{cluster.BlackHole, cluster.Reset})}
}

// impair sets the links from and to a side for a while.
func (e *episode) impair(side, rest []*cluster.Node, out, in cluster.Link) {
	e.detail += fmt.Sprintf("%d nodes against %d, out %+v, in %+v. ", len(side), len(rest), out, in)
	e.connect(side, rest, out, in)
	e.linger()
	e.connect(side, rest, cluster.Link{}, cluster.Link{})
}

func (e *episode) connect(side, rest []*cluster.Node, out, in cluster.Link) {
	e.cluster.SetLinks(side, rest, out)
	e.cluster.SetLinks(rest, side, in)
}

// partition cuts off the victim, sometimes with a companion.
func (e *episode) partition() error {
	if e.random.IntN(3) == 0 {
		e.claim(pick(e.random, e.cluster.Nodes()))
	}
	cut := e.anyCut()
	e.impair(e.claimed, e.cluster.Others(e.claimed...), cut, cut)
	return nil
}

// oneWay leaves the victim deaf or mute.
func (e *episode) oneWay() error {
	links, mute := [2]cluster.Link{{Cut: cluster.BlackHole}, {}}, e.random.IntN(2)
	e.impair(e.alone(), e.cluster.Others(e.victim), links[mute], links[1-mute])
	return nil
}

// bridge cuts the victim from some nodes, which still hear of it through the rest.
func (e *episode) bridge() error {
	some := slices.DeleteFunc(e.cluster.Others(e.victim), func(*cluster.Node) bool { return e.random.IntN(2) == 0 })
	cut := e.anyCut()
	e.impair(e.alone(), some, cut, cut)
	return nil
}

func (e *episode) slowLink() error {
	slow := cluster.Link{Delay: between(e.random, 0, 300*time.Millisecond), BytesPerSecond: 1 << (15 + e.random.IntN(8))}
	e.impair(e.alone(), e.cluster.Others(e.victim), slow, slow)
	return nil
}

// brokenInstall makes the victim need a snapshot, and hits it or another node about when that is on its way.
func (e *episode) brokenInstall() error {
	others, cut := e.cluster.Others(e.victim), cluster.Link{Cut: cluster.Reset}
	e.connect(e.alone(), others, cut, cut)
	sleep(e.ctx, 800*time.Millisecond)
	e.connect(e.alone(), others, cluster.Link{}, cluster.Link{BytesPerSecond: 1 << (21 + e.random.IntN(6))})
	defer e.connect(e.alone(), others, cluster.Link{}, cluster.Link{})
	sleep(e.ctx, between(e.random, 0, 600*time.Millisecond))
	killDonor := func() error { return e.restart(e.claim(pick(e.random, others)), e.stayDown) }
	return pick(e.random, []func() error{e.kill, e.kill, e.pause, e.partition, e.defragment, killDonor})()
}

// defragment and moveLeader may be refused: other lanes are at work.
func (e *episode) defragment() error {
	ctx, cancel := context.WithTimeout(e.ctx, writeTimeout)
	defer cancel()
	_, err := e.replicas[e.victim.Index].Defragment(ctx, &pb.DefragmentRequest{})
	e.detail += fmt.Sprint("defragment: ", err)
	return nil
}

func (e *episode) moveLeader() error {
	ctx, cancel := context.WithTimeout(e.ctx, writeTimeout)
	defer cancel()
	status, err := e.replicas[e.victim.Index].Status(ctx, &pb.StatusRequest{})
	if leader := e.leader(); err == nil && leader != nil {
		_, err = e.replicas[leader.Index].MoveLeader(ctx, &pb.MoveLeaderRequest{TargetID: status.Header.GetMemberId()})
	}
	e.detail = fmt.Sprint(err)
	return nil
}

// spoilDisk changes the stopped victim's disk, and requires it to heal with its usual flags.
func (e *episode) spoilDisk(change func() error) error {
	if err := e.restart(e.alone(), change); err != nil {
		return err
	}
	return e.awaitWhole(e.victim)
}

func (e *episode) wipe() error { return e.spoilDisk(e.victim.Wipe) }

// brokenRejoin hits the victim again and again while it is on its way back from a bad disk.
func (e *episode) brokenRejoin() error {
	copyDisk := func() error {
		disk, err := SaveDisk(e.victim.DataDir)
		if err != nil {
			return err
		}
		return disk.RestoreCopy()
	}
	changes := []func() error{e.victim.Wipe, copyDisk}
	for range 2 + e.random.IntN(3) {
		if err := e.restart(e.alone(), pick(e.random, changes)); err != nil {
			return err
		}
		changes = append(changes, func() error { return nil })
		sleep(e.ctx, between(e.random, 0, pick(e.random, []time.Duration{50 * time.Millisecond, time.Second})))
	}
	return e.awaitWhole(e.victim)
}

func (e *episode) restoreCopy() error { return e.goBack((*Disk).RestoreCopy) }

func (e *episode) rollBack() error { return e.goBack((*Disk).RollBack) }

func (e *episode) goBack(restore func(*Disk) error) error {
	var disk *Disk
	err := e.spoilDisk(func() (err error) {
		disk, err = SaveDisk(e.victim.DataDir)
		return err
	})
	if err != nil {
		return err
	}
	e.linger()
	return e.spoilDisk(func() error { return restore(disk) })
}

// damage leaves the victim to find the damage under load.
func (e *episode) damage() error {
	err := e.spoilDisk(func() (err error) {
		e.detail, err = Damage(e.victim.DataDir, e.random)
		return err
	})
	if err != nil {
		return err
	}
	e.linger()
	return e.exposeDamage()
}

// lostWrite takes a few blocks of the victim's files back to what they held a moment
// ago, usually while it runs. It must never believe them.
func (e *episode) lostWrite() error {
	earlier := readFiles(e.victim.DataDir)
	sleep(e.ctx, between(e.random, time.Second, 3*time.Second)) // a few flushes
	whenStopped := func() (err error) {
		e.detail, err = loseWrites(earlier, e.random)
		return err
	}
	if e.random.IntN(3) > 0 {
		err := e.away(e.alone(), func() error {
			e.victim.Pause()
			defer e.victim.Resume()
			return whenStopped()
		})
		if err != nil {
			return err
		}
		e.linger()
		whenStopped = e.stayDown // only a start reads all of the log
	}
	if err := e.spoilDisk(whenStopped); err != nil {
		return err
	}
	return e.exposeDamage()
}

// exposeDamage makes the victim rewrite its file and then read all of it, so that
// no damage is left to surface beside a later bad disk.
func (e *episode) exposeDamage() error {
	// A large file takes longer than one ordinary try, so a try may use all of the wait.
	ctx, cancel := context.WithTimeout(e.ctx, patience)
	defer cancel()
	r := e.replicas[e.victim.Index]
	err := e.require(e.victim, "rewrite and read its file", func(context.Context) error {
		if _, err := r.Defragment(ctx, &pb.DefragmentRequest{}); err != nil {
			return err
		}
		backup, err := r.Snapshot(ctx, &pb.SnapshotRequest{})
		for err == nil {
			_, err = backup.Recv()
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	})
	if err != nil {
		return err
	}
	return e.awaitWhole(e.victim)
}

// replaceMember removes the victim as an operator would, and adds it again with an empty disk.
func (e *episode) replaceMember() error {
	var id uint64
	err := e.require(e.victim, "say its ID", func(ctx context.Context) (err error) {
		id, err = VotingID(ctx, e.replicas[e.victim.Index])
		return err
	})
	if err != nil {
		return err
	}
	e.countInstalls(e.ctx, e.victim)
	err = e.away(e.alone(), func() error {
		err := e.changeMembers("leave", rpctypes.ErrGRPCMemberNotFound, func(ctx context.Context, r *replica) error {
			_, err := r.MemberRemove(ctx, &pb.MemberRemoveRequest{ID: id})
			return err
		})
		if err = errors.Join(err, e.victim.Wipe()); err != nil {
			return err
		}
		err = e.changeMembers("be added", rpctypes.ErrGRPCPeerURLExist, func(ctx context.Context, r *replica) error {
			_, err := r.MemberAdd(ctx, &pb.MemberAddRequest{PeerURLs: []string{e.victim.PeerURL}})
			return err
		})
		if err != nil {
			return err
		}
		return e.start(e.alone(), []string{"--initial-cluster-state=existing"})
	})
	if err != nil {
		return err
	}
	return e.awaitWhole(e.victim)
}

// changeMembers asks the other nodes until one agrees, or says that an earlier try worked.
func (e *episode) changeMembers(what string, alreadyDone error, change func(context.Context, *replica) error) error {
	done := e.await(e.ctx, e.victim.Index, what, patience, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, writeTimeout)
		defer cancel()
		if err := change(ctx, e.replicas[pick(e.random, e.cluster.Others(e.victim)).Index]); !isAny(err, []error{alreadyDone}) {
			return err
		}
		return nil
	})
	if !done {
		return errBroken
	}
	return nil
}
