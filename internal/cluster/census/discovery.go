package census

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const (
	// mostEndpoints bounds what one client is told, since etcd's keeps a connection to each endpoint.
	mostEndpoints = 16
	// leastEndpoints is what it should have. It replaces its list with the answer, and can ask again only while one of those is up.
	leastEndpoints = 3
)

// Endpoints returns the replicas that a client of this read replica should use: the fit read replicas with the same keys of its
// zone, or else of any zone, or else this one. Of very many, a host always gets the same ones, and hosts differ.
// A short list is filled up with those of its zone that may come back.
func (c *Census) Endpoints(ctx context.Context, host string) ([]Card, error) {
	all, gone, err := c.withGone(ctx)
	if err != nil {
		return nil, err
	}
	own := all[0]
	draw := func(card Card) uint64 { return xxhash.Sum64(binary.BigEndian.AppendUint64([]byte(host), card.ID)) }
	byDraw := func(a, b Card) int { return cmp.Compare(draw(a), draw(b)) }
	chosen := slices.DeleteFunc(slices.Clone(all), func(card Card) bool { return !card.Fit || !card.ReadReplica || !own.holdsSame(card) })
	if slices.ContainsFunc(chosen, own.sharesClients) {
		chosen = slices.DeleteFunc(chosen, func(card Card) bool { return !own.sharesClients(card) })
	} else if len(chosen) == 0 {
		chosen = []Card{own}
	}
	slices.SortFunc(chosen, byDraw)
	chosen = chosen[:min(len(chosen), mostEndpoints)]
	slices.SortFunc(gone, byDraw)
	for _, spare := range append(all, gone...) {
		same := func(card Card) bool { // one that has lost its disk is back under another ID
			return card.ID == spare.ID || len(card.ClientURLs) > 0 && slices.Equal(card.ClientURLs, spare.ClientURLs)
		}
		if len(chosen) < leastEndpoints && own.sharesClients(spare) && !slices.ContainsFunc(chosen, same) {
			chosen = append(chosen, spare)
		}
	}
	slices.SortFunc(chosen, func(a, b Card) int { return cmp.Compare(a.ID, b.ID) })
	return chosen, nil
}
