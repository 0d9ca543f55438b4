package region

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/swapline/swapline/internal/cluster/rollcall"
	"github.com/swapline/swapline/internal/node/seed"
	"github.com/swapline/swapline/internal/state"
)

// A draft is all that decides who takes part in a forced promotion.
//
// Any replica that is left out may be ahead, so neither a time-out nor a repeated order leaves one out.
// An order goes only without those that the operator names.
type draft struct {
	// next is the new cluster's record.
	next state.Regions
	// replies has one for each replica of its primary.
	replies []reply
	giveUp  []string
}

func (d draft) order() (order seed.Promotion, loss Loss, _ error) {
	order = seed.Promotion{Regions: d.next, Founders: map[string][]string{}, Vetted: true}
	var doubt string
	for i, standing := range d.standings() {
		m, r := d.next.Primary.Replicas[i], d.replies[i]
		named := slices.Contains(d.giveUp, m.Name)
		if !named && (!standing.Settled() || !d.mayFound(r.card)) {
			doubt = cmp.Or(doubt, d.whyNotWithout(m.Name, r, standing))
		}
		if named || !d.mayFound(r.card) {
			loss.Absent = append(loss.Absent, m.Name)
			continue
		}
		order.Founders[m.Name], loss.Revision = m.PeerURLs, max(loss.Revision, r.Revision)
		if r.Silence != 0 {
			loss.Silence = min(cmp.Or(loss.Silence, r.Silence), r.Silence)
		}
	}
	if !isMajority(len(order.Founders), d.next.Primary) { // or a region whose disks are mostly old could never be promoted
		for i, m := range d.next.Primary.Replicas {
			if d.replies[i].rank == rollcall.Unproven {
				order.Founders[m.Name] = m.PeerURLs
			}
		}
	}
	switch most := isMajority(len(order.Founders), d.next.Primary); {
	case doubt != "" && most:
		return order, loss, refusef("%s. It may have writes after revision %d, which the others lack. To go on and lose those, name it in --give-up", doubt, loss.Revision)
	case doubt != "":
		return order, loss, refusef("most replicas of %q must take part, and %s. If %q are gone for good, see %s", d.next.Primary.Name, doubt, loss.Absent, runbook)
	case !most:
		return order, loss, refusef("most replicas of %q must take part, and %q are given up: see %s", d.next.Primary.Name, loss.Absent, runbook)
	}
	return order, loss, d.requireKin(loss.Revision)
}

// reach returns the last index that a founder has applied.
func (d draft) reach() (last uint64) {
	for _, r := range d.replies {
		if d.mayFound(r.card) && !slices.Contains(d.giveUp, r.Name) {
			last = max(last, r.Applied)
		}
	}
	return last
}

func (d draft) mayFound(c card) bool {
	takeover, _ := d.next.LastTakeover()
	return c.Region == d.next.Primary.Name && (c.Promoting || c.Cluster == takeover.Cluster && c.Applied > 0)
}

// standings returns that of each replica.
func (d draft) standings() []rollcall.Standing {
	var answers []rollcall.Answer
	for i, r := range d.replies {
		answer := rollcall.Answer{Place: d.next.Primary.Replicas[i], Owner: state.Member{PeerURLs: r.OwnerURLs}, Shows: rollcall.Heard}
		switch {
		case r.Empty:
			answer.Shows = rollcall.Empty
		case !d.mayFound(r.card) || slices.Contains(d.giveUp, r.Name):
			continue
		case r.SetAside > d.reach():
			answer.Shows = rollcall.Unreadable
		}
		answers = append(answers, answer)
	}
	return rollcall.Take(d.next.Primary.Replicas, answers)
}

// whyNotWithout returns what is wrong with a replica that cannot take part, or was not heard.
func (d draft) whyNotWithout(name string, r reply, standing rollcall.Standing) string {
	takeover, _ := d.next.LastTakeover()
	switch {
	case errors.Is(r.err, syscall.ECONNREFUSED):
		return fmt.Sprintf("%q refuses the connection: start it, or wait while it reads through its file for an earlier order", name)
	case r.err != nil:
		return fmt.Sprintf("%q does not answer, or cannot write to its disk (%v): fix it, "+
			"or try a longer --timeout", name, r.err)
	case r.Cluster != 0 && r.Regions.Replaced(takeover.Cluster):
		return fmt.Sprintf("%q has carried out an earlier order: wait for the others to join it", name)
	case standing == rollcall.Unreadable:
		return fmt.Sprintf("%q has quarantined a disk that is ahead of its present one: to go on from that, see %s",
			name, runbook)
	case standing == rollcall.Empty, standing == rollcall.Displaced:
		return fmt.Sprintf("%q %v: start it on its own disk, if that is left", name, standing)
	case r.Applied == 0:
		return fmt.Sprintf("%q has no file, but may have a quarantined disk in doubted/: to go on from that, "+
			"see %s", name, runbook)
	case r.Cluster == takeover.Cluster:
		return fmt.Sprintf("%q lacks --region %s: restart it with that", name, d.next.Primary.Name)
	}
	return fmt.Sprintf("%q has the data of cluster %x, and this replica that of %x: wait for one to step down",
		name, r.Cluster, takeover.Cluster)
}
