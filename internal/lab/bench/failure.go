package bench

// The failures that a fleet must ride out. Each is played here, and judged in failure_gates.go.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/fleet"
	"github.com/swapline/swapline/internal/lab/testbed"
)

// A blow is what a fault or a mishap does to one replica: the first word of its name.
type blow string

const (
	kill    blow = "kill"
	silence blow = "silence"
	hang    blow = "hang"
)

// parseBlow splits a name such as kill-leader.
func parseBlow[Name ~string](name Name) (_ blow, atLeader bool) {
	verb, target, _ := strings.Cut(string(name), "-")
	return blow(verb), target == "leader"
}

// casualties are the replicas that a failure has struck.
type casualties struct {
	mu       sync.Mutex
	replicas []*testbed.Replica
}

func (c *casualties) has(replica *testbed.Replica) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Contains(c.replicas, replica)
}

// doom names the replicas that are about to fail, so that the clients' record tells them from the survivors.
func (r *run) doom(ctx context.Context, replicas ...*testbed.Replica) error {
	r.casualties.mu.Lock()
	r.casualties.replicas = replicas
	r.casualties.mu.Unlock()
	return r.excuse(ctx, replicas)
}

func (r *run) excuse(ctx context.Context, replicas []*testbed.Replica) error {
	failure := fleet.Failure{Frozen: r.Fault == SilenceLeader || r.Fault == DarkZone}
	for _, replica := range replicas {
		failure.Endpoints = append(failure.Endpoints, replica.Endpoint)
	}
	return r.fleet.Excuse(ctx, failure)
}

// failLeader leaves the leader dead, frozen or without its disk, to the end of the run.
func (r *run) failLeader(ctx context.Context) error {
	if err := r.doom(ctx, r.leader); err != nil {
		return err
	}
	if r.Running() {
		return r.outsideLeaderFailure(ctx)
	}
	if err := r.beginOutage(ctx); err != nil {
		return err
	}
	switch how, _ := parseBlow(r.Fault); how {
	case hang:
		return r.bed.HangDisk(r.leader)
	case silence:
		r.leader.Node.Pause()
	case kill:
		r.leader.Node.Kill()
	}
	r.profileOne(ctx, "failure-survivor", r.bystander(), r.Settle)
	return nil
}

// darkenZone takes the two voters of the leader's zone away, and waits until they are back and have caught up.
func (r *run) darkenZone(ctx context.Context) error {
	if err := r.doom(ctx, r.victims()...); err != nil {
		return err
	}
	darkness := r.ownDarkness
	if r.Running() {
		darkness = r.outsideDarkness
	}
	if err := darkness(ctx); err != nil {
		return err
	}
	if err := errors.Join(r.excuse(ctx, nil), r.fleet.Surge(ctx)); err != nil {
		return err
	}
	r.profile(ctx, "swap", r.Settle)
	return r.awaitCatchUp(ctx)
}

// ownDarkness freezes the victims, so that neither peers nor clients are told. They come back as after a power cut.
func (r *run) ownDarkness(ctx context.Context) error {
	if err := r.beginOutage(ctx); err != nil {
		return err
	}
	for _, replica := range r.victims() {
		replica.Node.Pause()
	}
	if err := r.sleepUntil(ctx, r.now()+r.Outage); err != nil {
		return err
	}
	r.result.Timeline.Returned = r.now()
	for _, replica := range r.victims() {
		replica.Node.LoseCounter()
	}
	return r.bed.Cluster.StartAll()
}

// rollThrough drains and restarts each replica, the read replicas first, and waits for the watches to spread out.
func (r *run) rollThrough(ctx context.Context) error {
	r.result.Timeline.Away = r.now()
	r.enter(Away)
	restart := r.drainAndRestart
	if r.Running() && !r.runsHooks() {
		restart = r.awaitRestart
	}
	for _, replica := range slices.Backward(r.bed.Replicas) {
		limited, cancel := context.WithTimeout(ctx, r.DrainOver+r.CatchUp)
		if replica == r.bed.Replicas[0] && len(r.bed.Replicas) > 1 { // the one before is taking its clients back
			r.profileOne(ctx, "restarted", r.bed.Replicas[1], r.DrainOver)
		}
		err := restart(limited, replica)
		if cancel(); err != nil {
			return err
		}
	}
	r.result.Timeline.Returned = r.now()
	r.enter(CatchingUp)
	for deadline := r.now() + r.CatchUp; r.now() < deadline; {
		if err := r.sleepUntil(ctx, r.now()+scrapeInterval); err != nil {
			return err
		}
		if err := r.countStreams(ctx); err != nil {
			return err
		}
		if r.result.WatchStreams.even() {
			r.result.Timeline.CaughtUp = r.now()
			break
		}
	}
	return nil
}

// drainAndRestart does what the manual tells an operator to, and waits until the replica serves again.
func (r *run) drainAndRestart(ctx context.Context, replica *testbed.Replica) error {
	if err := r.bed.Drain(ctx, replica, r.DrainOver); err != nil {
		return err
	}
	if r.Running() {
		return r.restartByHooks(ctx, replica)
	}
	if err := replica.Node.Terminate(ctx); err != nil {
		return err
	}
	if r.UpgradeTo != "" {
		replica.Node.Command = strings.Fields(r.UpgradeTo)
	}
	return startAndAwait(ctx, []*cluster.Node{replica.Node})
}

func (r *run) countStreams(ctx context.Context) error {
	r.result.WatchStreams = nil
	for _, voter := range r.bed.Replicas[:min(r.Replicas, len(r.bed.Replicas))] {
		metrics, err := voter.Metrics(ctx)
		if err != nil {
			return err
		}
		r.result.WatchStreams = append(r.result.WatchStreams, int(metrics["swapline_watch_streams"]))
	}
	return nil
}

// cutPower kills every replica at once, and starts them with cold files. No disk is then proven, so all must return.
func (r *run) cutPower(ctx context.Context) error {
	nodes := r.bed.Cluster.Nodes()
	if err := r.excuse(ctx, r.bed.Replicas); err != nil {
		return err
	}
	if err := r.beginOutage(ctx); err != nil {
		return err
	}
	r.bed.Cluster.KillAll()
	for _, n := range nodes {
		n.LoseCounter()
	}
	if err := r.bed.ForgetFiles(); err != nil {
		return err
	}
	r.result.Timeline.Returned = r.now()
	r.enter(CatchingUp)
	limited, cancel := context.WithTimeout(ctx, r.CatchUp)
	defer cancel()
	if err := startAndAwait(limited, nodes); err != nil {
		return err
	}
	r.result.Timeline.Serving = r.now()
	r.result.Timeline.CaughtUp = r.now()
	r.profile(ctx, "cold", r.Settle/4)
	return nil
}

func startAndAwait(ctx context.Context, nodes []*cluster.Node) error {
	var group errgroup.Group
	for _, n := range nodes {
		group.Go(func() error {
			if !n.Running() {
				if err := n.Start(); err != nil {
					return err
				}
			}
			return n.WaitHealthy(ctx)
		})
	}
	return group.Wait()
}

// preferencePatience allows for a hand-over that fails once.
const preferencePatience = 30 * time.Second

// awaitPreferredLeader gives the lead time to reach the first zone, and returns that zone's other voter.
func (r *run) awaitPreferredLeader(ctx context.Context) (other *testbed.Replica, err error) {
	ctx, cancel := context.WithTimeout(ctx, preferencePatience)
	defer cancel()
	zone := r.bed.FirstZone()
	err = cluster.Poll(ctx, func() (err error) {
		if r.leader, err = r.bed.Leader(ctx); err == nil && !slices.Contains(zone, r.leader) {
			return fmt.Errorf("%s leads, although it is not in the zone that is preferred", r.leader.Name)
		}
		return err
	})
	return zone[1-max(slices.Index(zone, r.leader), 0)], err
}
