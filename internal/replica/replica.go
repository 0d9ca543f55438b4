// Package replica wires one replica together. Package write takes its commands to
// the log, and package read decides the calls that change nothing.
//
// Every error that leaves the package is a gRPC status.
package replica

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"

	"github.com/swapline/swapline/internal/cluster/follow"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/serve/admit"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/serve/write"
	"github.com/swapline/swapline/internal/storage/archive"
	"github.com/swapline/swapline/internal/storage/datadir"
	"github.com/swapline/swapline/internal/storage/store"
	"github.com/swapline/swapline/internal/upkeep"
	"github.com/swapline/swapline/internal/watch"
)

// ErrRejoin means that the disk was set aside. Open the replica again, and it
// rejoins its cluster as a new member.
var ErrRejoin = errors.New("the disk was set aside")

// source is where a replica's committed entries come from.
type source interface {
	Run(context.Context) error
	// Ballots exchanges hashes for an audit; see upkeep.AuditOptions.
	Ballots(own raftnode.Ballot) (ballots map[uint64]raftnode.Ballot, voters []uint64)
}

// Replica builds the parts of one replica, runs them and stops them.
type Replica struct {
	config    Config
	store     *store.Store
	memory    *memory.Pool
	admission admit.Control

	network   *peer.Network
	listeners []net.Listener
	peers     *peerService
	roster    roster
	routes    *route.Table
	upstream  *upstream
	health    *health.Judge
	feeds     *follow.Server
	// The source is the node on a member, and the follower on a read replica. The other is nil.
	source   source
	node     *raftnode.Node
	follower *follow.Follower

	reads        *read.Reader
	writes       *write.Requests
	leases       *Leases
	members      *Members
	maintenance  *Maintenance
	reporter     *Reporter
	guard        *authGuard
	watches      *watch.Hub
	watchCluster *watchCluster
	balancer     *streamBalancer

	housekeeper *housekeeper
	audit       *upkeep.Audit
	quota       *upkeep.Quota
	times       *upkeep.Timekeeper
	// archiver is nil unless a read replica keeps an archive.
	archiver *archive.Archiver

	// life ends when the replica stops, and its cause says why.
	life context.Context
	stop context.CancelCauseFunc
	// peerPort ends with life, or earlier if the port is closed.
	peerPort      context.Context
	closePeerPort context.CancelFunc

	// outvoted is set once an audit has found this replica's state wrong.
	outvoted atomic.Bool
}

// Open opens the data directory and the peer port. It does not wait for peers.
// The caller must then call Run.
func Open(config Config) (_ *Replica, err error) {
	r := &Replica{config: config, routes: route.NewTable(), memory: memory.NewPool(memory.Budget(memory.ClientBytes))}
	r.life, r.stop = context.WithCancelCause(context.Background())
	r.peerPort, r.closePeerPort = context.WithCancel(r.life)
	dir, err := datadir.Open(config.DataDir)
	if err != nil {
		return nil, err
	}
	r.store, err = store.Open(store.Options{
		Dir: dir, ReadReplica: len(config.Follow) > 0, Quota: config.Quota, WholeFiles: config.WholeFiles,
		Retention: store.Retention{Every: config.SnapshotCount, Keep: config.SnapshotCatchupEntries},
		Fail:      r.stop, Logger: config.Logger, Metrics: config.Metrics,
	})
	if err != nil {
		return nil, r.release(dir, err)
	}
	if err := r.wire(); err != nil {
		return nil, r.close(err)
	}
	return r, nil
}

// Run serves until ctx ends or the replica cannot go on, and then closes it.
// A leader hands over before it stops.
func (r *Replica) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	start := func(task func(context.Context)) { tasks.Go(func() { task(r.life) }) }
	vital := func(task func(context.Context) error) {
		start(func(ctx context.Context) { r.stop(task(ctx)) })
	}
	observer := &observer{
		watches: r.watches, audit: r.audit, guard: r.guard, stop: r.stop, afterApply: r.config.AfterApply, node: r.node, timers: r.leases.timers,
		ends: &leaseEndLog{leading: r.upstream.leading, logger: r.config.Logger},
	}
	vital(func(ctx context.Context) error { return r.store.Applier.Run(ctx, observer) })
	vital(r.source.Run)
	for _, listener := range r.listeners {
		tasks.Go(func() {
			if err := r.network.Serve(r.peerPort, listener); err != nil {
				r.stop(err)
			}
		})
	}
	start(r.leases.renewer.Run)
	start(r.watches.Run)
	start(func(ctx context.Context) { r.watches.Tend(ctx, r.watchCluster, r.config.ElectionTimeout) })
	start(r.balancer.run)
	start(r.audit.Run)
	start(r.housekeeper.catchUp)
	start(r.housekeeper.run)
	start(r.quota.Run)
	if r.node != nil {
		start(r.leases.timers.Run)
		start(r.leases.forecaster.Run)
	}
	if r.archiver != nil {
		start(r.archiver.Run)
	}

	select {
	case <-ctx.Done():
		r.HandOver()
		r.settle()
		r.stop(nil)
	case <-r.life.Done():
	}
	tasks.Wait()
	r.audit.Close()
	r.reads.Drain()
	r.writes.Path.Drain()
	if cause := context.Cause(r.life); !errors.Is(cause, context.Canceled) {
		return r.close(cause)
	}
	return r.close(nil)
}

// close frees everything, and returns what the caller should make of cause.
func (r *Replica) close(cause error) error {
	for _, listener := range r.listeners {
		_ = listener.Close()
	}
	r.network.Close()
	if r.archiver != nil {
		_ = r.archiver.Close()
	}
	if err := r.store.Close(); cause == nil {
		cause = err
	}
	return r.release(r.store.Dir, cause)
}

// release unlocks the data directory, after setting the disk aside if cause casts doubt on it.
func (r *Replica) release(dir *datadir.Dir, cause error) error {
	defer dir.Close()
	if !store.Doubted(cause) {
		return cause
	}
	r.config.Logger.Error("this disk cannot be trusted: setting it aside and rejoining", "reason", cause, "keptAt", dir.Doubted())
	if err := store.SetAside(dir, cause); err != nil {
		return fmt.Errorf("set the disk aside (%s): %w", cause.Error(), err)
	}
	return ErrRejoin
}

// sound reports whether this replica's file may be used.
func (r *Replica) sound() bool {
	return !r.outvoted.Load() && r.life.Err() == nil
}
