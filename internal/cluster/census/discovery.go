package census

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// mostEndpoints bounds what one client is told, since etcd's keeps a connection to each endpoint.
const mostEndpoints = 16

// Endpoints returns the replicas that a client of this read replica should use: the fit read replicas with the same keys of its
// zone, or else of any zone, or else this one. Of very many, a host always gets the same ones, and hosts differ.
func (c *Census) Endpoints(ctx context.Context, host string) ([]Card, error) {
	all, err := c.All(ctx)
	if err != nil {
		return nil, err
	}
	own := all[0]
	chosen := slices.DeleteFunc(all, func(card Card) bool { return !card.Fit || !card.ReadReplica || !own.holdsSame(card) })
	if slices.ContainsFunc(chosen, own.sharesClients) {
		chosen = slices.DeleteFunc(chosen, func(card Card) bool { return !own.sharesClients(card) })
	} else if len(chosen) == 0 {
		return []Card{own}, nil
	}
	draw := func(card Card) uint64 { return xxhash.Sum64(binary.BigEndian.AppendUint64([]byte(host), card.ID)) }
	slices.SortFunc(chosen, func(a, b Card) int { return cmp.Compare(draw(a), draw(b)) })
	chosen = chosen[:min(len(chosen), mostEndpoints)]
	slices.SortFunc(chosen, func(a, b Card) int { return cmp.Compare(a.ID, b.ID) })
	return chosen, nil
}

// Spares returns the other read replicas of this one's zone, which are starting or have lately stopped or crashed, if [Census.Endpoints]
// has given a single replica. A client that kept just that one could not ask again once it is restarted in its turn.
// One that is unfit or silent for another reason is no spare, since it may take calls that it cannot serve.
func (c *Census) Spares(endpoints []Card) (spares []Card) {
	if len(endpoints) != 1 {
		return nil
	}
	present := slices.Concat(c.Branch(), c.latest.Load().cards)
	own, taken := present[0], map[string]bool{}
	gone := slices.Concat(c.gone(present), c.hearsay.besides(present)) // an upstream forgets when it restarts
	slices.SortStableFunc(gone, laterFirst)
	gone = distinct(gone)
	silent := slices.DeleteFunc(slices.Clone(gone), func(card Card) bool { return card.Stopping || !own.sharesClients(card) || card.isAmong(present) })
	down := c.knocker.findDown(silent[:min(len(silent), mostEndpoints)])
	for i, card := range distinct(slices.Concat(endpoints, present, gone)) {
		restarting := card.Stopping || card.Starting && card.isAmong(present) || card.isAmong(down)
		// An address can pass to a replica with another ID, zone or prefixes.
		if i > 0 && restarting && own.sharesClients(card) && !slices.ContainsFunc(card.ClientURLs, func(url string) bool { return taken[url] }) {
			spares = append(spares, card)
		}
		for _, url := range card.ClientURLs {
			taken[url] = true
		}
	}
	return spares[:min(len(spares), mostEndpoints-1)]
}
