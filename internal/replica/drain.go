package replica

import (
	"fmt"
	"slices"

	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
)

// Duties says what the cluster still needs a replica for.
type Duties struct{ r *Replica }

// Duties is for draining this replica.
func (r *Replica) Duties() Duties { return Duties{r} }

// Vital returns why the cluster would have no fit majority without this replica, or "".
func (d Duties) Vital() string {
	self := d.r.store.Identity().Member
	voters := slices.DeleteFunc(slices.Clone(d.r.knownMembers()), func(m state.Member) bool { return m.Learner })
	if !slices.ContainsFunc(voters, func(m state.Member) bool { return m.ID == self }) {
		return ""
	}
	var unfit []string
	for _, m := range voters {
		if m.ID != self && !d.r.health.IsFit(m.ID) {
			unfit = append(unfit, m.Name)
		}
	}
	switch {
	case len(voters) < 3:
		return "a cluster of under three voters needs each of them"
	case len(voters)-1-len(unfit) <= len(voters)/2:
		return fmt.Sprintf("a majority needs this voter while %q are down, behind or draining", unfit)
	}
	return ""
}

// Left returns what a replica that has handed over still does for the others, or "".
func (d Duties) Left() string {
	switch {
	case d.r.leading():
		return "it still leads"
	case d.r.feeds.Downstreams() > 0:
		return "it still feeds read replicas"
	case d.r.donor.Hold() != store.NoHold:
		return "it is sending its file to another replica"
	}
	return d.Vital()
}
