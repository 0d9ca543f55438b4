//go:build !race

package sim

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/wait"
)

// lateWrite returns an error if a machine takes a write only after the target for a failover.
func (o operator) lateWrite(m *machine) error {
	began := time.Now()
	if o.write(m); time.Since(began) > time.Second {
		return fmt.Errorf("writes came back after %v", time.Since(began))
	}
	return nil
}

// The rebooted follower may not acknowledge the leader, and the empty disk may only be unmounted.
func TestWritesReturnInASecondOfAResumeAfterARebootBesideAnEmptiedVoter(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		o.awaitProven(o.machines...)
		saved, leader := o.write(o.machines[0]), o.leaderAmong(o.machines)
		followers := except(o.machines, leader)
		o.reboot(followers...)
		o.wipe(followers[0])
		o.start(followers...)
		o.await(leader, "name the command that it waits for", func(context.Context) error {
			if !leader.asksForResume() {
				return errors.New("it does not")
			}
			return nil
		})
		o.must(datadir.Resume(o.ctx, leader.DataDir()))
		o.must(o.lateWrite(leader))
		o.read(saved, o.machines...)
	})
}

// Distance and slow syncs make each round long. The voters' links break for a moment, about when the first is under way.
func TestWritesReturnInASecondThoughAnElectionTakesTwoRounds(t *testing.T) {
	playSeeded(t, 1, 5, 0, func(o operator) {
		for _, m := range o.machines {
			m.disk.syncTime = 20 * time.Millisecond
		}
		o.install(torture.Load{})
		distant := cluster.Link{Delay: 15 * time.Millisecond}
		o.connect(o.machines, o.machines, distant)
		var fault error
		for try := 0; try < 30 && fault == nil; try++ {
			o.requireAllServe()
			time.Sleep(3 * time.Second) // until the followers know the leader's rhythm
			leader := o.leaderAmong(o.machines)
			survivors := o.shuffled(except(o.machines, leader))
			leader.Pause()
			time.AfterFunc(between(o.random, 250*time.Millisecond, 500*time.Millisecond), func() {
				o.connect(survivors, survivors, cluster.Link{Cut: cluster.Reset})
				time.Sleep(100 * time.Millisecond)
				o.connect(survivors, survivors, distant)
			})
			fault = o.lateWrite(survivors[0])
			leader.Resume()
		}
		knownbug.FailsAtTimes(t, fault)
	})
}

// The checker does not judge a write that its client gives up after 3 s. These clients wait for the answer.
//
// Promises: write-3.
func TestEveryPatientWriteOutlastsALeaderThatIsPausedDeafOrMute(t *testing.T) {
	playStory(t, 1, func(o operator) {
		o.install(torture.Load{})
		o.awaitProven(o.voters()...)
		hole := cluster.Link{Cut: cluster.BlackHole}
		for _, fail := range []func(leader, other *machine){
			func(leader, _ *machine) { leader.Pause() },
			func(leader, other *machine) { o.network.setLink(other, leader, hole) },
			func(leader, other *machine) { o.network.setLink(leader, other, hole) },
		} {
			o.requireAllServe()
			time.Sleep(5 * time.Second) // the promise is for one failure
			leader := o.leaderAmong(o.voters())
			survivors := except(o.machines, leader)
			writing, stop := context.WithTimeout(o.ctx, 8*time.Second)
			var clients errgroup.Group
			for _, m := range survivors {
				clients.Go(func() error { return o.writePatiently(writing, m) })
			}
			time.Sleep(time.Second)
			for _, m := range survivors {
				fail(leader, m)
			}
			err := clients.Wait()
			stop()
			o.must(err)
			leader.Resume()
			o.connect([]*machine{leader}, survivors, cluster.Link{})
		}
	})
}

// writePatiently repeats no write, and returns once the one during which writing ends has its answer.
func (o operator) writePatiently(writing context.Context, m *machine) error {
	ctx, cancel := context.WithTimeout(o.ctx, patience)
	defer cancel()
	for wait.Sleep(writing, 10*time.Millisecond) {
		if _, err := pb.NewKVClient(m.conn()).Put(ctx, &pb.PutRequest{Key: []byte(m.name)}); err != nil {
			return fmt.Errorf("a write at %s: %w", m.name, err)
		}
	}
	return nil
}
