package region

import (
	"context"
	"slices"

	"github.com/swapline/swapline/internal/state"
)

// A Report is one replica's answer to an order. Only that to Status has Replicas.
type Report struct {
	state.Regions
	Replicas []Replica `json:"replicas,omitempty"`
	Loss     *Loss     `json:"loss,omitempty"`
}

// A Role is what a registered replica is just now.
type Role string

// These are the roles.
const (
	Voter        Role = "voter"
	Joining      Role = "joining"
	ReadReplica  Role = "read replica"
	Founding     Role = "founding"
	OtherCluster Role = "other cluster"
	Unreachable  Role = "unreachable"
)

// Replica describes a registered replica.
type Replica struct {
	Region string `json:"region"`
	Name   string `json:"name"`
	Role   Role   `json:"role"`
	// Current is set if it hears a leader, and has saved the record of the regions.
	Current  bool  `json:"current"`
	Revision int64 `json:"revision"`
	// Problem is what would go wrong for it in a promotion, if anything.
	Problem string `json:"problem,omitempty"`
}

func (a *Agent) report(ctx context.Context) Report {
	id := a.Store.Identity()
	report := Report{Regions: id.Regions}
	if id.Promoting() { // it knows only what its own disk would keep
		report.Regions = id.Regions.Keeping(0)
	}
	cards := a.survey(ctx, report.Primary.Replicas, report.Standby.Replicas)
	for _, region := range []state.Region{report.Primary, report.Standby} {
		for _, m := range region.Replicas {
			c, _ := cardOf(m.Name, cards)
			current := c.Working && c.Cluster == id.Cluster && !c.Promoting && c.Regions.Serial >= report.Serial
			report.Replicas = append(report.Replicas, Replica{region.Name, m.Name, c.roleIn(id.Cluster), current, c.Revision, c.problemIn(region.Name)})
		}
	}
	return report
}

func (c card) problemIn(region string) string {
	switch {
	case !c.Working:
	case c.Region != region:
		return "lacks --region " + region
	case !c.ReadReplica && !c.ReachesStandby:
		return "cannot reach the standby"
	}
	return ""
}

func (c card) roleIn(cluster uint64) Role {
	switch {
	case c.Name == "":
		return Unreachable
	case c.Promoting:
		return Founding
	case c.Cluster != 0 && c.Cluster != cluster:
		return OtherCluster
	case c.ReadReplica:
		return ReadReplica
	case lists(those(c.Members, func(m state.Member) bool { return !m.Learner }), c.PeerURLs):
		return Voter
	}
	return Joining
}

// Settled reports whether no switch is under way, and most of the primary's replicas vote and know that.
func (r Report) Settled() bool {
	voters := slices.DeleteFunc(slices.Clone(r.Replicas), func(m Replica) bool { return m.Region != r.Primary.Name || m.Role != Voter || !m.Current })
	return !r.Switching && isMajority(len(voters), r.Primary)
}

// Ready reports whether the standby could be promoted now, in either way.
func (r Report) Ready() bool {
	return r.Settled() && !slices.ContainsFunc(r.Replicas, func(m Replica) bool { return !m.Current || m.Problem != "" })
}
