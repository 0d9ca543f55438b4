package region

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
)

// A card is a replica's account of itself, to a replica of any cluster.
type card struct {
	Name, Region string
	PeerURLs     []string
	Store        state.StoreID
	Cluster      uint64
	ReadReplica  bool
	// Promoting is set from an order to found a cluster until the founding.
	Promoting bool
	Working   bool
	// ReachesStandby is set at a member that would hear of a forced promotion.
	ReachesStandby bool
	// Silence is how long ago it was last working, or zero if it has not been since it started.
	Silence time.Duration

	Regions state.Regions
	// Members and Revision are as of the index Applied.
	Members  []state.Member
	Applied  uint64
	Revision int64
}

func (a *Agent) card() (card, error) {
	id, view := a.Store.Identity(), a.Store.Backend.Pin()
	defer view.Release()
	members, err := state.Members(view)
	own := card{
		Name: a.Name, Region: a.Region, PeerURLs: a.PeerURLs, Store: a.Store.StoreID(), Cluster: id.Cluster,
		ReadReplica: id.ReadReplica, Promoting: id.Promoting(), Working: a.Working(), ReachesStandby: a.reachesStandby.Load(),
		Regions: id.Regions, Members: members, Applied: view.Mark().Index, Revision: view.Mark().Revision,
	}
	if worked := a.worked.Load(); worked != nil {
		own.Silence = time.Since(*worked)
	}
	return own, err
}

func (a *Agent) serveCard(context.Context, peer.Identity, []byte) ([]byte, error) {
	own, err := a.card()
	if err != nil {
		return nil, err
	}
	return encodeCard(own)
}

// survey returns the cards of those that answer under their names, and are of this store. This replica may be among them.
func (a *Agent) survey(ctx context.Context, lists ...[]state.Member) []card {
	replicas, store := slices.Concat(lists...), a.Store.StoreID()
	cards := make([]card, len(replicas))
	var asking sync.WaitGroup
	for i, m := range replicas {
		asking.Go(func() {
			if c, err := a.ask(ctx, m); err == nil && c.Name == m.Name && (c.Store == store || store == 0) {
				cards[i] = c
			}
		})
	}
	asking.Wait()
	return those(cards, func(c card) bool { return c.Name != "" })
}

func (a *Agent) ask(ctx context.Context, m state.Member) (card, error) {
	if peer.Overlap(m.PeerURLs, a.PeerURLs) {
		return a.card()
	}
	reply, err := a.call(ctx, m.PeerURLs, peer.CallRegionCard, nil)
	if err != nil {
		return card{}, err
	}
	return decodeCard(reply)
}

// call tries a replica's URLs in turn.
func (a *Agent) call(ctx context.Context, urls []string, method peer.Method, body []byte) (reply []byte, err error) {
	for _, url := range urls {
		ctx, cancel := context.WithTimeout(ctx, a.Network.Stretch(peer.Address{URL: url}, cardTimeout, cardTrips))
		reply, err = a.Network.Tell(ctx, url, method, body)
		if cancel(); err == nil {
			break
		}
	}
	return reply, err
}

func cardOf(name string, cards []card) (_ card, answered bool) {
	if i := slices.IndexFunc(cards, func(c card) bool { return c.Name == name }); i >= 0 {
		return cards[i], true
	}
	return card{}, false
}

// those returns the items for which holds is true.
func those[T any](items []T, holds func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return !holds(item) })
}

// lists reports whether one of the replicas is at any of these URLs.
func lists(replicas []state.Member, urls []string) bool {
	return slices.ContainsFunc(replicas, func(m state.Member) bool { return peer.Overlap(m.PeerURLs, urls) })
}

func isMajority(count int, of state.Region) bool { return 2*count > len(of.Replicas) }
