// Package region moves a cluster's voters to a standby region, whose replicas are read replicas until then.
//
// A planned switch is one entry that says where the voters belong, and ordinary changes of members that any
// leader then makes (switch.go). A forced one founds a new cluster from the standby's disks (force.go).
//
// Invariants:
//  1. A planned switch stays within one raft group, so no crash or repetition lets two regions take writes.
//  2. Nobody is told to yield. A replica asks those that its own log has registered, and judges their answers (yield.go).
//     Only a read replica with no log, and so nothing to lose, goes by its settings. One with no record asks its voters (orphan.go).
//     A voter whose log has lost the registration needs proof that it once had it (forgotten.go).
//     A promoted region that has left the registered addresses calls, and shows that it comes from them (lineage.go).
//  3. A replica that yields keeps its disk.
//  4. Of two promotions that do not descend from each other, only an operator gives one up (lineage.go).
package region

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/cluster/role"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// Options configures an Agent.
type Options struct {
	// Region is empty for a replica that takes no part in a switch.
	Name, Region string
	PeerURLs     []string
	// Fellows has the peer URLs of this region's replicas by name, as the settings list them.
	Fellows map[string][]string

	Store   *store.Store
	Network *peer.Network
	// Node is nil on a read replica.
	Node *raftnode.Node
	Role *role.Switch
	// Working reports whether this replica hears a leader that has a majority, or an upstream that does.
	Working func() bool
	// Commit returns once this replica has applied a command.
	Commit func(context.Context, state.Command) error
	// InJob reports whether a very large write is being applied.
	InJob func() bool
	// Stop ends the replica at once.
	Stop   func(error)
	Logger *slog.Logger
}

// An Agent is one replica's part in all this.
type Agent struct {
	Options
	// worked is when Working last held.
	worked atomic.Pointer[time.Time]
	// reachesStandby is what a member's last patrol found.
	reachesStandby atomic.Bool
	diskTrials     chan chan<- error
	// successor is the peer URL of the last member of a promoted cluster that has called, and is not registered.
	successor atomic.Pointer[string]
}

// New registers the agent's calls with the network.
func New(o Options) *Agent {
	a := &Agent{Options: o, diskTrials: make(chan chan<- error)}
	o.Network.HandleCall(peer.CallRegionCard, a.serveCard)
	o.Network.HandleCall(peer.CallPledge, a.servePledge)
	o.Network.AnswerAsSuccessor(func() bool { return len(o.Store.Identity().Regions.Takeovers) > 0 })
	return a
}

// Run works until ctx ends.
func (a *Agent) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { a.runDiskTrials(ctx) })
	startPatrol := sync.OnceFunc(func() { tasks.Go(func() { patrol{a}.run(ctx) }) })
	interval, leader, complaints := stepInterval, switcher{Agent: a}, rate.Sometimes{Interval: complaintInterval}
	lone := orphan{Agent: a, since: time.Now()}
	if a.Region == "" {
		interval = idleInterval
	}
	for wait.Beat(ctx, interval) {
		working := a.Working()
		if working {
			a.worked.Store(new(time.Now()))
		}
		err := a.noteRegions()
		if a.known().Standby.Name != "" || a.awaitsFirstFile() {
			startPatrol()
		} else if a.Node == nil {
			lone.step(ctx, working)
		}
		if url := a.successor.Swap(nil); url != nil && a.Node != nil {
			if why := a.recall(ctx, *url); why != nil {
				a.Stop(why)
			}
		}
		if a.Node != nil {
			a.Node.Succession.IgnorePriorities(a.known().Switching) // they could send the lead back to the old primary
			err = errors.Join(err, leader.step(ctx))
		}
		if err != nil && ctx.Err() == nil {
			complaints.Do(func() { a.Logger.Warn("a step between regions failed, and will be tried again", "error", err) })
		}
	}
}

// known returns the newest record that this disk has met. A start has it before the log is applied, and a blank disk before its file.
func (a *Agent) known() state.Regions { return a.Store.Identity().Regions }

// awaitsFirstFile reports whether a read replica may be of the standby, and has nothing yet that would say so.
func (a *Agent) awaitsFirstFile() bool {
	return a.Node == nil && a.Region != "" && a.known().Serial == 0 && a.Store.Applier.Applied() == 0
}

// recorded returns the record in the file.
func (a *Agent) recorded() (state.Regions, error) {
	view := a.Store.Backend.Pin()
	defer view.Release()
	return state.RegionsOf(view)
}

func (a *Agent) noteRegions() error {
	regions, err := a.recorded()
	isNews := func(id *datadir.Identity) bool {
		return id.Cluster != 0 && !id.Genesis && !id.Promoting() && regions.Serial > id.Regions.Serial
	}
	if err != nil || !isNews(a.Store.Identity()) {
		return err
	}
	if regions, err = a.recorded(); err != nil { // the first look may be from before a founding
		return err
	}
	return a.Store.UpdateIdentity(func(id *datadir.Identity) {
		if isNews(id) {
			id.Regions = regions
		}
	})
}

// record replaces the record that next was made from.
func (a *Agent) record(ctx context.Context, next state.Regions) error {
	next.Serial++
	if err := a.Commit(ctx, state.RecordRegions(next)); err != nil {
		return err
	}
	return a.noteRegions()
}
