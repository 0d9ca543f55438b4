package upkeep

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/status"
)

// An Upgrade raises the cluster's version once every member's build has a newer one.
type Upgrade struct {
	replica Replica
	survey  func(context.Context) status.Cluster
	// awaited names the members that were last logged as holding the version back.
	awaited string
}

// NewUpgrade takes a function that asks every member for its account of itself.
func NewUpgrade(r Replica, survey func(context.Context) status.Cluster) *Upgrade {
	declare := metric.In(r.Metrics)
	declare.GaugeFunc("swapline_cluster_version", "The cluster's version, as far as this replica knows.",
		func() float64 { return float64(r.Store.Version()) })
	declare.Gauge("swapline_newest_cluster_version", "The highest cluster version that this build knows.").Set(float64(compat.Newest))
	return &Upgrade{replica: r, survey: survey}
}

// Tend raises the version if it can. It is called about once a second.
func (u *Upgrade) Tend(ctx context.Context) error {
	r := u.replica
	now := r.Store.Version()
	if now >= compat.Newest || !r.Leading() {
		return nil
	}
	if now < compat.Oldest { // no build that lacks it can talk to this one
		return r.Propose(ctx, state.RaiseVersion(compat.Oldest))
	}
	reports := u.survey(ctx).Replicas
	members, _, err := r.Store.Members() // after the survey, so that a member who joined meanwhile holds it back
	if err != nil {
		return err
	}
	common, behind := commonVersion(members, reports)
	if common > now {
		return r.Propose(ctx, state.RaiseVersion(common))
	}
	if awaited := strings.Join(behind, ","); awaited != u.awaited {
		u.awaited = awaited
		r.Logger.Info("the cluster's version stays until these members answer with the new build, or are removed", "version", now, "members", awaited)
	}
	return nil
}

// commonVersion returns the newest version that all members have, and the
// names of those that lack this build's. A member that did not answer may have
// any build. A place that no disk has taken has none yet.
func commonVersion(members []state.Member, reports []status.Replica) (common compat.Version, behind []string) {
	common = compat.Newest
	for _, m := range members {
		if m.Claim == 0 {
			continue
		}
		id, has := strconv.FormatUint(m.ID, 16), compat.First
		if i := slices.IndexFunc(reports, func(r status.Replica) bool { return r.ID == id }); i >= 0 {
			has = reports[i].NewestClusterVersion.OrFirst()
		}
		if has < compat.Newest {
			common, behind = min(common, has), append(behind, m.Name)
		}
	}
	return common, behind
}
