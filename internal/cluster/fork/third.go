package fork

// A member of the third release exchanges no sides, so its terms are compared. Those have no age, so two majorities stand off.

import (
	"context"
	"fmt"
	"slices"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
)

func (e *Examiner) inquire(to peer.Address, own side) *inquiry {
	return &inquiry{network: e.Network, cluster: e.Store.Identity().Cluster, to: to, own: own.History}
}

func (r refusal) side(name string) side {
	return side{Name: name, Members: []state.Member{{PeerURLs: r.Beside}}, Working: r.Beat.Current && r.Beat.Leader != 0}
}

// MeetStranger acts if an unlisted member, which says that it joined at the index since, did so in another history.
// It reports whether that is so or may yet be shown, in which case the member must not be told that it was removed.
func (e *Examiner) MeetStranger(ctx context.Context, member, since uint64, urls []string) bool {
	own, err := e.sideWith(true) // the store is told of a failed read
	stranger := side{Member: member, Since: since}
	if err != nil || own.removed(stranger) {
		return err != nil
	}
	forked, terms := own.hasNoTraceOf(stranger), new(inquiry)
	for _, url := range slices.DeleteFunc(slices.Clone(urls), func(url string) bool { return !e.Trusts(url) }) {
		terms = e.inquire(peer.Address{URL: url, Member: member}, own)
		if forked = terms.forkedBy(ctx, since) || forked; terms.err == nil {
			break
		}
	}
	switch other := terms.last.side(fmt.Sprintf("%x", member)); {
	case !forked:
		return terms.err != nil
	case !own.Working: // its file may only be behind its log
	case own.alone():
		e.Stop(givingWay(other))
	default:
		e.Store.ReportFork(other.Name)
		if terms.network != nil {
			e.standOffIfWorking(ctx, terms, other.Name)
		}
	}
	return true
}

// meetRival joins a fellow's standoff, if a member at this URL shows that it has a majority for another history.
func (e *Examiner) meetRival(ctx context.Context, url string, own side) {
	if !slices.Contains(own.urls(), url) {
		e.standOffIfWorking(ctx, e.inquire(peer.Address{URL: url}, own), url)
	}
}

func (e *Examiner) standOffIfWorking(ctx context.Context, terms *inquiry, name string) {
	if terms.forked(ctx) && terms.last.side(name).Working {
		e.beginStandoff(terms.last.side(name))
	}
}
