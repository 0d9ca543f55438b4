package region

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/seed"
	"github.com/swapline/swapline/internal/state"
)

// A draft is all that decides who takes part in a forced promotion.
//
// Any replica that is left out may be ahead, so neither a time-out nor a repeated order leaves one out.
// An order goes without those that the operator names, and those that were stopped and had no earlier order.
type draft struct {
	// next is the new cluster's record.
	next state.Regions
	// replies has one for each replica of its primary.
	replies []reply
	giveUp  []string
	own     datadir.Identity
}

func (d draft) order() (order seed.Promotion, loss Loss, _ error) {
	order = seed.Promotion{Regions: d.next, Founders: map[string][]string{}}
	var doubt string
	for i, m := range d.next.Primary.Replicas {
		r, named := d.replies[i], slices.Contains(d.giveUp, m.Name)
		if named || !d.mayFound(r.card) {
			if loss.Absent = append(loss.Absent, m.Name); !named {
				doubt = cmp.Or(doubt, d.whyNotWithout(m.Name, r))
			}
			continue
		}
		order.Founders[m.Name], loss.Revision = m.PeerURLs, max(loss.Revision, r.Revision)
		if r.Silence != 0 {
			loss.Silence = min(cmp.Or(loss.Silence, r.Silence), r.Silence)
		}
	}
	switch most := isMajority(len(order.Founders), d.next.Primary); {
	case doubt != "" && most:
		return order, loss, refusef("%s. It may have writes after revision %d, which the others lack. To go on and lose those, name it in --give-up", doubt, loss.Revision)
	case doubt != "":
		return order, loss, refusef("most replicas of %q must take part, and %s. If %q are gone for good, see %s", d.next.Primary.Name, doubt, loss.Absent, runbook)
	case !most:
		return order, loss, refusef("most replicas of %q must take part, and %q are stopped, given up or have no data: start them, or see %s", d.next.Primary.Name, loss.Absent, runbook)
	}
	return order, loss, nil
}

func (d draft) mayFound(c card) bool {
	takeover, _ := d.next.LastTakeover()
	return c.Region == d.next.Primary.Name && (c.Promoting || c.Cluster == takeover.Cluster && c.Applied > 0)
}

// whyNotWithout returns what is wrong with a replica that cannot take part, unless the order may go without it unbidden.
func (d draft) whyNotWithout(name string, r reply) string {
	takeover, _ := d.next.LastTakeover()
	switch ordered, leftOut := d.earlierOrder(name); {
	case leftOut:
		return ""
	case r.Cluster != 0 && r.Regions.Replaced(takeover.Cluster):
		return fmt.Sprintf("%q has carried out an earlier order: wait for the others to join it", name)
	case ordered:
		return fmt.Sprintf("%q may have taken an earlier order, and does not answer with its disk: wait while it reads through its file, or start it", name)
	case errors.Is(r.err, syscall.ECONNREFUSED):
		return ""
	case r.err != nil:
		return fmt.Sprintf("%q does not answer, or cannot write to its disk (%v): try a longer --timeout, or mend or stop that replica", name, r.err)
	case r.Cluster == takeover.Cluster && r.Applied > 0:
		return fmt.Sprintf("%q lacks --region %s: restart it with that", name, d.next.Primary.Name)
	}
	return ""
}

// earlierOrder reports whether an order that stands may count on a replica, or is known to have gone without it.
func (d draft) earlierOrder(name string) (ordered, leftOut bool) {
	own, _ := d.own.Regions.LastTakeover()
	unknown := slices.ContainsFunc(d.replies, func(r reply) bool {
		theirs, _ := r.Regions.LastTakeover()
		return r.Promoting && theirs.At != own.At
	})
	ordered = unknown || d.own.Promoting() && seed.FoundersOf(d.own)[name] != nil
	return ordered, d.own.Promoting() && !ordered
}
