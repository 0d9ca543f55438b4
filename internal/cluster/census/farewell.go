package census

import "context"

// SayFarewell has a read replica tell its upstream that it is being stopped. One that just goes silent may be cut off, and still take clients.
func (c *Census) SayFarewell(ctx context.Context) {
	c.stopping.Store(true)
	c.passOn(ctx, c.Branch()[:1])
}

func (c *Census) passOn(ctx context.Context, farewells []Card) {
	if c.Own().ReadReplica {
		ctx, cancel := context.WithTimeout(ctx, farewellLimit)
		defer cancel()
		c.Tell(ctx, Encode(farewells))
	}
}
