package census

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const (
	// leastEndpoints leave a client that syncs during one outage a way out of the next two.
	leastEndpoints = 3
	// mostEndpoints bounds what one client is told, since etcd's keeps a connection to each endpoint.
	mostEndpoints = 16
)

// Endpoints returns the replicas that a client of this read replica should use: the fit read replicas of its zone
// that hold the same keys. Those of other zones fill a short list up. If none is fit, it returns this one.
// Where there is a choice, a host always gets the same ones, and hosts differ.
//
// Voters never fill up. A client that synced with one would get the true membership, and stay with the voters for good.
func (c *Census) Endpoints(ctx context.Context, host string) ([]Card, error) {
	all, err := c.All(ctx)
	if err != nil {
		return nil, err
	}
	own := all[0]
	var near, far []Card
	for _, card := range all {
		switch {
		case !card.Fit || !own.canStandIn(card):
		case card.Zone == own.Zone:
			near = append(near, card)
		default:
			far = append(far, card)
		}
	}
	chosen := drawFor(host, near, mostEndpoints)
	if len(near) == 0 { // a whole zone's clients need more than the least
		chosen = drawFor(host, far, mostEndpoints)
	} else if len(near) < leastEndpoints {
		chosen = append(chosen, drawFor(host, far, leastEndpoints-len(near))...)
	}
	if len(chosen) == 0 {
		return []Card{own}, nil
	}
	slices.SortFunc(chosen, func(a, b Card) int { return cmp.Compare(a.ID, b.ID) })
	return chosen, nil
}

// canStandIn reports whether other is a read replica that holds the same keys.
func (c Card) canStandIn(other Card) bool { return other.ReadReplica && c.holdsSame(other) }

// drawFor returns up to count of the cards, which it reorders.
// One that comes or goes changes no other choice of the host's.
func drawFor(host string, cards []Card, count int) []Card {
	lot := func(card Card) uint64 { return xxhash.Sum64(binary.BigEndian.AppendUint64([]byte(host), card.ID)) }
	slices.SortFunc(cards, func(a, b Card) int { return cmp.Compare(lot(a), lot(b)) })
	return cards[:min(len(cards), count)]
}

// Fallbacks returns the other read replicas that are starting, or have lately stopped or gone silent, if
// [Census.Endpoints] has found just one in the whole cluster. A client that kept just that one could not ask again once
// it is restarted in its turn. One that is unfit or cut off, but still answers at its client port, is no fallback:
// it may take calls that it cannot serve.
func (c *Census) Fallbacks(endpoints []Card) (fallbacks []Card) {
	if len(endpoints) != 1 {
		return nil
	}
	present := slices.Concat(c.Branch(), c.latest.Load().cards)
	own, taken := present[0], map[string]bool{}
	gone := slices.Concat(c.gone(present), c.hearsay.besides(present)) // an upstream forgets when it restarts
	slices.SortStableFunc(gone, laterFirst)
	gone = distinct(gone)
	silent := slices.DeleteFunc(slices.Clone(gone), func(card Card) bool {
		return card.Stopping || !own.canStandIn(card) || card.isAmong(present)
	})
	down := c.knocker.findDown(silent[:min(len(silent), mostEndpoints)])
	for i, card := range distinct(slices.Concat(endpoints, present, gone)) {
		restarting := card.Stopping || card.Starting && card.isAmong(present) || card.isAmong(down)
		// An address can pass to a replica with another ID or other prefixes.
		reused := slices.ContainsFunc(card.ClientURLs, func(url string) bool { return taken[url] })
		if i > 0 && restarting && own.canStandIn(card) && !reused {
			fallbacks = append(fallbacks, card)
		}
		for _, url := range card.ClientURLs {
			taken[url] = true
		}
	}
	return fallbacks[:min(len(fallbacks), mostEndpoints-1)]
}
