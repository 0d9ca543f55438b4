package region

// A voter that is reverted to before the registration knows of no standby. It asks the replicas in its settings
// as it starts, and later any member of the new primary that calls. One that has unregistered its standby also knows
// of none, and must not yield. That one has every entry which the promoted cluster was founded from.

import (
	"context"
	"errors"
	"slices"

	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/state"
)

// These are bodies of a call for a card.
const (
	// askBackAt is followed by the caller's peer URL.
	askBackAt       = "ask back at "
	tellInheritance = "tell the inheritance"
)

// greeting returns the body of an ordinary call for a card.
func (a *Agent) greeting(to state.Member) []byte {
	regions := a.known()
	if _, promoted := regions.LastTakeover(); a.Node == nil || !promoted && !lists(regions.Standby.Replicas, to.PeerURLs) {
		return nil
	}
	return []byte(askBackAt + a.PeerURLs[0])
}

// inheritance returns the end of the history that this cluster was founded from, or nil if that has been forgotten.
func (a *Agent) inheritance() []byte {
	own, cluster := a.Store.History().Undigested(), a.Store.Identity().Cluster
	founding := slices.IndexFunc(own.Epochs, func(e epoch.Epoch) bool { return e.ID == cluster })
	if founding <= 0 {
		return nil
	}
	return own.Through(own.Epochs[founding].First - 1).Recent().Append(nil)
}

// recall returns why a member must yield to replicas that its record lacks, if it must.
func (a *Agent) recall(ctx context.Context, urls ...string) error {
	members, _, err := a.Store.Members()
	if err != nil || a.Store.Applier.Applied() == 0 || a.Store.Identity().Cluster == 0 {
		return err
	}
	replies := a.poll(convert(urls, func(url string) state.Member { return state.Member{PeerURLs: []string{url}} }),
		func(m state.Member) (card, error) { return a.askWithin(ctx, cardTimeout, m, []byte(tellInheritance)) })
	cards := cardsOf(replies)
	inherits := func(c card) bool { return inheritsRegistration(c, a.known()) }
	if why := (patrol{a}).judge(ctx, those(cards, inherits)); why != nil {
		return why
	}
	why := patrol{a}.judge(ctx, those(cards, a.hasForgotten))
	if why == nil || errors.Is(why, raftnode.ErrRemoved) || a.mostHaveForgotten(ctx, members) {
		return why
	}
	return nil // it heals from its fellows, which may have unregistered the standby since
}

// mostHaveForgotten reports whether most voters know no more of the regions than this one, or have yielded, and none that answers knows more.
func (a *Agent) mostHaveForgotten(ctx context.Context, members []state.Member) bool {
	id, voters, alike := a.Store.Identity(), those(members, func(m state.Member) bool { return !m.Learner }), 1
	for _, c := range a.survey(ctx, those(voters, func(m state.Member) bool { return m.ID != id.Member })) {
		switch fellow := c.Cluster == id.Cluster && c.Applied > 0; {
		case fellow && c.Regions.Serial > id.Regions.Serial:
			return false
		case fellow || c.Regions.Replaced(id.Cluster):
			alike++
		}
	}
	return isMajority(alike, state.Region{Replicas: voters})
}

// hasForgotten reports whether the card's record lists this replica, and comes from entries that this disk lacks.
func (a *Agent) hasForgotten(c card) bool {
	if !registers(c.Regions, a.PeerURLs...) {
		return false
	}
	if c.Cluster == a.Store.Identity().Cluster {
		return c.Regions.Serial > a.known().Serial
	}
	inherited, err := epoch.Decode(c.Inherited)
	if err != nil {
		return a.known().Serial == 0 // it has never unregistered one
	}
	is := epoch.Compare(a.Store.History(), inherited)
	return is == epoch.Ahead || is == epoch.Forked || is == epoch.Unknown && a.Store.History().Last < inherited.Last
}
