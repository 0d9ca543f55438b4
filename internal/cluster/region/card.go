package region

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/rollcall"
	"github.com/swapline/swapline/internal/node/seed"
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
	// Lineage is zero until it has a file of its Cluster. Release 6 sends none.
	Lineage state.Lineage
	// Members and Revision are as of the index Applied.
	Members  []state.Member
	Applied  uint64
	Revision int64

	// These three answer only tryDiskFirst. Empty is set if no disk in the directory has data.
	// SetAside is the last index on a disk of this Cluster that was set aside.
	Empty    bool
	SetAside uint64
	// OwnerURLs are those at which a read replica's disk last followed its cluster.
	OwnerURLs []string
	// Inherited answers only tellInheritance. It is the encoded history that the Cluster was founded from.
	Inherited []byte
	// History and Milestone are its disk's, encoded. They answer only tryDiskFirst, and Kinship only compareWith.
	History, Milestone []byte
	Kinship            rollcall.Kinship
}

func (a *Agent) card() (card, error) {
	id, view := a.Store.Identity(), a.Store.Backend.Pin()
	defer view.Release()
	members, err := state.Members(view)
	own := card{
		Name: a.Name, Region: a.Region, PeerURLs: a.PeerURLs, Store: a.Store.StoreID(), Cluster: id.Cluster,
		ReadReplica: id.ReadReplica, Promoting: id.Promoting(), Working: a.Working(), ReachesStandby: a.reachesStandby.Load(),
		Regions: id.Regions, Members: members, Applied: view.Mark().Index, Revision: view.Mark().Revision,
		Lineage: a.Store.Lineage(),
	}
	if own.Promoting {
		own.Revision = seed.Keeps(a.Store)
	}
	if id.Founding != nil && own.Applied <= id.Since { // a leader that has committed nothing may have the only file
		own.Working = false
	}
	if worked := a.worked.Load(); worked != nil {
		own.Silence = time.Since(*worked)
	}
	return own, err
}

func (a *Agent) serveCard(ctx context.Context, _ peer.Identity, body []byte) ([]byte, error) {
	canvassed := string(body) == tryDiskFirst
	if canvassed {
		if err := a.tryDisk(ctx); err != nil {
			return nil, err
		}
	}
	own, err := a.card()
	if err != nil {
		return nil, err
	}
	if canvassed && own.Applied > 0 {
		own.History, own.Milestone = a.describeDisk()
	}
	if canvassed && !own.Promoting {
		last, mayHaveData := a.Store.Dir.SetAsideReach(own.Cluster)
		own.Empty, own.SetAside = own.Applied == 0 && !mayHaveData, last
		if own.ReadReplica {
			own.OwnerURLs = a.Store.Identity().Owner().PeerURLs
		}
	}
	if string(body) == tellInheritance {
		own.Inherited = a.inheritance()
	} else if url, ok := strings.CutPrefix(string(body), askBackAt); ok && !registers(a.known(), url) {
		a.successor.Store(&url)
	} else if other, ok := strings.CutPrefix(string(body), compareWith); ok {
		if own.Kinship, err = a.kinshipOf([]byte(other)); err != nil {
			return nil, err
		}
	}
	if url, ok := strings.CutPrefix(string(body), askBackAt); ok && lists(own.Regions.Standby.Replicas, []string{url}) {
		own.Regions = backdated(own.Regions)
	}
	return encodeCard(own)
}

// A reply is a card, or why there is none.
type reply struct {
	card
	err error
	// rank says whether the most advanced founder's disk can stand for this one. It is zero if they were not compared.
	rank rollcall.Rank
}

var errStranger = errors.New("another replica answers at its address")

// survey returns the cards of those that answer. This replica may be among them.
func (a *Agent) survey(ctx context.Context, lists ...[]state.Member) []card {
	return cardsOf(a.poll(slices.Concat(lists...), func(m state.Member) (card, error) { return a.ask(ctx, m) }))
}

// poll asks all at once. It takes a card only under the replica's name, if that is known, and of this store.
func (a *Agent) poll(replicas []state.Member, ask func(state.Member) (card, error)) []reply {
	replies, store := make([]reply, len(replicas)), a.Store.StoreID()
	var asking sync.WaitGroup
	for i, m := range replicas {
		asking.Go(func() {
			if c, err := ask(m); err == nil && c.Name == cmp.Or(m.Name, c.Name) && (c.Store == store || store == 0) {
				replies[i].card = c
			} else {
				replies[i].err = cmp.Or(err, errStranger)
			}
		})
	}
	asking.Wait()
	return replies
}

func cardsOf(replies []reply) []card {
	return convert(those(replies, func(r reply) bool { return r.err == nil }), func(r reply) card { return r.card })
}

func (a *Agent) ask(ctx context.Context, m state.Member) (card, error) {
	return a.askWithin(ctx, cardTimeout, m, a.greeting(m))
}

func (a *Agent) askWithin(ctx context.Context, limit time.Duration, m state.Member, request []byte) (_ card, err error) {
	var body []byte
	if peer.Overlap(m.PeerURLs, a.PeerURLs) {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		body, err = a.serveCard(ctx, peer.Identity{}, request)
	} else {
		body, err = a.call(ctx, limit, m.PeerURLs, peer.CallRegionCard, request)
	}
	if err != nil {
		return card{}, err
	}
	return decodeCard(body)
}

// call tries a replica's URLs in turn, each within the limit.
func (a *Agent) call(ctx context.Context, limit time.Duration, urls []string, method peer.Method, body []byte) (reply []byte, err error) {
	for _, url := range urls {
		ctx, cancel := context.WithTimeout(ctx, a.Network.Stretch(peer.Address{URL: url}, limit, cardTrips))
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

func urlsOf(replicas []state.Member) []string {
	return slices.Concat(convert(replicas, func(m state.Member) []string { return m.PeerURLs })...)
}

// registers reports whether a replica of either region is at any of these URLs.
func registers(regions state.Regions, urls ...string) bool {
	return lists(regions.Standby.Replicas, urls) || lists(regions.Primary.Replicas, urls)
}

func isMajority(count int, of state.Region) bool { return 2*count > len(of.Replicas) }
