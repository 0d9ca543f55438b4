package region

// A voter that is reverted to before the registration knows of no standby. It asks the replicas in its settings
// as it starts, and later any member of a promoted cluster that calls. One that has unregistered its standby also knows
// of none, and must not yield. That one has every entry which the promoted cluster was founded from.

import (
	"context"
	"slices"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/state"
)

// These are bodies of a call for a card, which the fourth release ignores.
const (
	// askBackAt is followed by the caller's peer URL.
	askBackAt       = "ask back at "
	tellInheritance = "tell the inheritance"
)

// greeting returns the body of an ordinary call for a card.
func (a *Agent) greeting() []byte {
	if _, promoted := a.known().LastTakeover(); !promoted || a.Node == nil {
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
	// One of several voters heals from its fellows, which may have unregistered the standby since.
	if members, _, err := a.Store.Members(); err != nil || len(replicasOf(members)) != 1 || a.Store.Identity().Cluster == 0 {
		return err
	}
	replies := a.poll(convert(urls, func(url string) state.Member { return state.Member{PeerURLs: []string{url}} }),
		func(m state.Member) (card, error) { return a.askWithin(ctx, cardTimeout, m, []byte(tellInheritance)) })
	return patrol{a}.judge(those(cardsOf(replies), a.hasForgotten))
}

// hasForgotten reports whether the card's record lists this replica, and comes from entries that this disk lacks.
func (a *Agent) hasForgotten(c card) bool {
	if !registers(c.Regions, a.PeerURLs...) {
		return false
	}
	inherited, err := epoch.Decode(c.Inherited)
	if err != nil {
		return a.known().Serial == 0 // it has never unregistered one
	}
	is := epoch.Compare(a.Store.History(), inherited)
	return is == epoch.Ahead || is == epoch.Forked || is == epoch.Unknown && a.Store.History().Last < inherited.Last
}
