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
