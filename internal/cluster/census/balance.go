package census

// Replicas that share clients even out their watch streams. A move leaves the total as it is, so an old mean
// is still right. Each compares that with its own count, which is fresh, and nobody directs them.

import (
	"context"
	"math"
	"slices"

	"github.com/swapline/swapline/internal/wait"
)

const (
	// An even group is looked at once in calmRounds.
	calmRounds = 5
	// leastMean is the fewest streams for each replica that are worth evening out.
	leastMean = 10
	// Moves begin when a replica is further from the mean than beginBeyond, and end when all are within endWithin.
	beginBeyond = 0.2
	endWithin   = 0.1
	// patience is how many rounds a group stays uneven first, so that a restart in progress moves nobody.
	patience = 10
	// A round moves this share of a replica's streams, and at least leastMoved.
	movedShare = 0.03
	leastMoved = 8
)

// Balance has move send some of this replica's watch streams elsewhere whenever it has over its share, until ctx ends.
func (c *Census) Balance(ctx context.Context, move func(count int)) {
	var b balancer
	for round := 0; wait.Beat(ctx, balanceInterval); round++ {
		if b.unevenFor == 0 && (round%calmRounds != 0 || c.Own().Watches <= leastMean) {
			continue
		}
		if all, err := c.All(ctx); err == nil {
			if count := b.excess(all[0], all); count > 0 {
				move(count)
			}
		}
	}
}

// A balancer follows one replica's group from round to round.
type balancer struct{ unevenFor int }

// excess returns how many of its streams a replica should move in this round.
func (b *balancer) excess(own Card, all []Card) int {
	var counts []int
	total := 0
	for _, card := range all {
		if card.Fit && own.sharesClients(card) {
			counts, total = append(counts, card.Watches), total+card.Watches
		}
	}
	if !own.Fit || len(counts) < 2 || total < leastMean*len(counts) {
		b.unevenFor = 0
		return 0
	}
	mean, tolerance := float64(total)/float64(len(counts)), beginBeyond
	if b.unevenFor > patience {
		tolerance = endWithin
	}
	// With one replica nearly empty, the others may all be close to the mean.
	ceiling, starved := mean*(1+tolerance), float64(slices.Min(counts)) < mean*(1-tolerance)
	if !starved && float64(slices.Max(counts)) <= ceiling {
		b.unevenFor = 0
		return 0
	}
	if b.unevenFor++; b.unevenFor <= patience || !starved && float64(own.Watches) <= ceiling {
		return 0
	}
	return min(max(own.Watches-int(math.Ceil(mean)), 0), max(int(float64(own.Watches)*movedShare), leastMoved))
}
