package census

import (
	"context"
	"slices"
	"sync"
	"time"
)

// farewells remembers the downstreams that have said that they are stopping, since one that restarts is in no census meanwhile.
type farewells struct {
	mu    sync.Mutex
	heard []farewell
}

type farewell struct {
	card Card
	at   time.Time
}

func (f farewell) old() bool { return time.Since(f.at) > restartTime }

// note reports false for one that it has just heard, since upstreams can form a ring for a moment.
func (f *farewells) note(card Card) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if slices.ContainsFunc(f.heard, func(earlier farewell) bool { return earlier.card.ID == card.ID && time.Since(earlier.at) < freshFor }) {
		return false
	}
	f.heard = slices.DeleteFunc(f.heard, func(earlier farewell) bool { return earlier.old() || earlier.card.ID == card.ID })
	f.heard = append(f.heard, farewell{card, time.Now()})
	return true
}

func (f *farewells) recent() (cards []Card) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, one := range f.heard {
		if !one.old() {
			cards = append(cards, one.card)
		}
	}
	return cards
}

// SayFarewell has a read replica tell its upstream that it is being stopped, and so will probably be back.
func (c *Census) SayFarewell(ctx context.Context) {
	if own := c.Own(); own.ReadReplica {
		c.passOn(ctx, own)
	}
}

func (c *Census) passOn(ctx context.Context, leaving Card) {
	if c.farewells.note(leaving) && c.Own().ReadReplica {
		ctx, cancel := context.WithTimeout(ctx, farewellLimit)
		defer cancel()
		c.Tell(ctx, Encode([]Card{leaving}))
	}
}

// Strands reports whether [Census.Endpoints] has given a single replica only because another is restarting.
// A client that kept just that one could not ask again once it is restarted in its turn.
func (c *Census) Strands(endpoints []Card) bool {
	own := c.Own()
	return len(endpoints) == 1 && slices.ContainsFunc(c.gone(), func(card Card) bool {
		// One that has lost its disk is back under another ID.
		return own.sharesClients(card) && card.ID != endpoints[0].ID && !slices.Equal(card.ClientURLs, endpoints[0].ClientURLs)
	})
}

// gone returns the read replicas that have lately said farewell anywhere, as of the last census. They may be back.
func (c *Census) gone() []Card {
	return distinct(slices.Concat(c.farewells.recent(), c.latest.Load().gone))
}
