package region

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/node/seed"
	"github.com/swapline/swapline/internal/state"
)

const runbook = `"A forced promotion does not finish" in docs/operate/standby-region.md`

// Loss says what a forced promotion gives up.
type Loss struct {
	// Revision is the last up to which every write is kept.
	Revision int64 `json:"revision"`
	// Silence is how long ago the region last heard from a leader, or zero if its replicas have restarted since.
	Silence time.Duration `json:"silence,omitempty"`
	// Absent names its replicas that take no part. They may have more.
	Absent []string `json:"absent,omitempty"`
}

// force has the replicas of this region that answer found a cluster, unless it is a dry run. There is no loss if one has been founded.
func (o operator) force(ctx context.Context, given Order) (*Loss, error) {
	id, name := *o.Store.Identity(), given.Region
	next := id.Regions
	if err := requireRegistered(next, name); err != nil {
		return nil, err
	}
	switch settled := name == next.Primary.Name && !next.Switching && !id.Promoting(); {
	case settled && o.Working():
		return nil, nil
	case settled:
		return nil, refusef("%q is the primary already, and has no leader: wait, if it has only just been promoted. "+
			"If it has lost its majority for good, promote the standby or use `swapline accept`", name)
	case name == next.Standby.Name:
		next.Primary, next.Standby = next.Standby, next.Primary
	}
	if !lists(next.Primary.Replicas, o.PeerURLs) {
		return nil, refusef("%q is not registered in %q: give only that region's replicas in --endpoints", o.Name, name)
	}
	for _, replica := range given.GiveUp {
		if !slices.ContainsFunc(next.Primary.Replicas, func(m state.Member) bool { return m.Name == replica }) {
			return nil, refusef("--give-up names %.70q, which is not registered in %q", replica, name)
		}
	}
	var (
		others []card
		asking sync.WaitGroup
	)
	asking.Go(func() { others = o.survey(ctx, next.Standby.Replicas) })
	replies := o.canvass(ctx, next.Primary.Replicas)
	asking.Wait()
	if working := those(append(cardsOf(replies), others...), func(c card) bool { return c.Working }); len(working) > 0 {
		return nil, refusef("%q still hears a leader, so nothing need be lost: promote without --force", working[0].Name)
	}
	takeover := state.Takeover{Cluster: id.Cluster, Region: name, At: time.Now().UnixMicro()}
	if o.fileVersion() >= compat.Seventh { // an earlier build would drop them from its copy of the record
		takeover.PeerURLs = urlsOf(next.Primary.Replicas)
	}
	if last := len(next.Takeovers) - 1; id.Promoting() { // this order replaces that one
		takeover.Cluster, next.Takeovers = next.Takeovers[last].Cluster, next.Takeovers[:last]
	}
	next.Serial, next.Switching, next.Takeovers = next.Serial+1, false, append(slices.Clip(next.Takeovers), takeover)
	drafted := draft{next, replies, given.GiveUp}
	if err := o.compareDisks(ctx, drafted); err != nil {
		return nil, err
	}
	order, loss, err := drafted.order()
	if err != nil || given.DryRun {
		return &loss, err
	}
	o.Logger.Warn("an operator promotes this region by force", "region", name, "revision", loss.Revision, "without", loss.Absent)
	return &loss, o.pledgeAll(context.WithoutCancel(ctx), order)
}

// fileVersion is one that every disk which could found the cluster has reached, since the most advanced does.
func (o operator) fileVersion() compat.Version {
	view := o.Store.Backend.Pin()
	defer view.Release()
	version, _ := state.ClusterVersion(view) // the store is told of a failed read
	return version
}

// AwaitsFounders says why a founder with a blank file can take no order. It returns "" at any other replica.
func (a *Agent) AwaitsFounders() string {
	id := *a.Store.Identity()
	if !id.Promoting() {
		return ""
	}
	return fmt.Sprintf("%q has quarantined its disk, and waits for the best of %q: if that one is gone for good, "+
		"see %s", a.Name, slices.Sorted(maps.Keys(seed.FoundersOf(id))), runbook)
}
