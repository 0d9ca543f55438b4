package memory

import (
	"context"
	"time"
)

// A Claim is what one call holds of an account, for a reply that it is building.
// One goroutine may use it at a time.
//
// A reply that must be built whole can outgrow its share. One such at a time is
// oversize: it is counted apart, so that it takes nothing from other clients. Once
// it is built it can step aside, and the next may then have what it leaves of LargestClaim.
type Claim struct {
	account  *Account
	bytes    int64
	oversize bool
	aside    bool // it is oversize, and has given up the place
	// encumbered is set if the account holds bytes that only the end of this call gives back.
	encumbered bool
}

// Claim returns an empty claim.
func (a *Account) Claim() Claim { return Claim{account: a} }

// Encumber says that the account holds the call's request too, until the call ends. Requests could
// then keep their own replies waiting for ever, so Await may take the oversize place for any size.
func (c *Claim) Encumber() { c.encumbered = true }

// Bytes returns the size of the claim.
func (c *Claim) Bytes() int64 { return c.bytes }

// Oversize reports whether the claim is counted apart from its account.
func (c *Claim) Oversize() bool { return c.oversize }

// LargestClaim is the most that a claim can grow to.
func LargestClaim() int64 { return max(Limit(), least) / 2 }

// Account returns the account that the claim draws on, or nil if there is no claim.
func (c *Claim) Account() *Account {
	if c == nil {
		return nil
	}
	return c.account
}

// Pool returns the pool that the claim draws on.
func (c *Claim) Pool() *Pool { return c.account.pool }

func (p *Pool) largestOrdinary() int64 { return p.size / 4 }

// TryGrow raises the claim to that many bytes, if that needs no wait.
func (c *Claim) TryGrow(bytes int64) bool {
	switch p := c.Pool(); {
	case bytes <= c.bytes:
		return true
	case c.aside, bytes > p.largestOrdinary() && !p.leavesRoomFor(bytes):
		return false
	case c.oversize:
	case bytes <= p.largestOrdinary():
		if !c.account.tryWithin(bytes-c.bytes, p.bulkSize()) {
			return false
		}
	default:
		select {
		case p.oversize <- struct{}{}:
			c.account.Add(-c.bytes)
			c.oversize = true
		default:
			return false
		}
	}
	c.bytes = bytes
	return true
}

// Settle says that the reply has been built, and holds that many bytes. An oversize
// claim becomes an ordinary one if they fit, so that a slow reader is in nobody's way.
func (c *Claim) Settle(bytes int64) {
	if p := c.Pool(); c.oversize && !c.aside && c.account.tryWithin(bytes, p.bulkSize()) {
		<-p.oversize
		c.bytes, c.oversize = bytes, false
	}
}

// mostAside is the size of the largest reply.
const mostAside = 1 << 30

// StepAside is Settle for a reply that will stay in memory even if it fits no ordinary claim.
func (c *Claim) StepAside(bytes int64) {
	if c.Settle(bytes); !c.oversize || c.aside {
		return
	}
	if p := c.Pool(); p.aside.Add(bytes) > min(mostAside, LargestClaim()/2) {
		p.aside.Add(-bytes)
	} else {
		<-p.oversize
		c.bytes, c.aside = bytes, true
	}
}

// leavesRoomFor reports whether an oversize claim fits beside those that have stepped aside.
func (p *Pool) leavesRoomFor(bytes int64) bool {
	aside := p.aside.Load()
	return aside == 0 || bytes <= LargestClaim()-aside
}

// Await empties the claim, and then waits until it can have that many bytes. Claims that
// kept their bytes meanwhile could all wait for ever. It gives ErrShort if ctx ends first.
func (c *Claim) Await(ctx context.Context, bytes int64) error {
	c.Release()
	p := c.Pool()
	if bytes <= p.largestOrdinary() {
		var wayOut chan struct{}
		if c.encumbered {
			wayOut = p.oversize
		}
		took, err := c.account.waitOrTake(ctx, bytes, wayOut)
		if err == nil {
			c.bytes, c.oversize = bytes, took
		}
		return err
	}
	p.oversizeWanted.Add(1)
	defer p.oversizeWanted.Add(-1)
	select {
	case p.oversize <- struct{}{}:
		c.bytes, c.oversize = bytes, true
	case <-ctx.Done():
		return ErrShort
	}
	for !p.leavesRoomFor(bytes) {
		if time.Sleep(usherPeriod); ctx.Err() != nil {
			c.Release()
			return ErrShort
		}
	}
	return nil
}

// Release empties the claim, which may then grow again.
func (c *Claim) Release() {
	switch {
	case c.aside:
		c.Pool().aside.Add(-c.bytes)
	case c.oversize:
		<-c.Pool().oversize
	case c.bytes > 0:
		c.account.Add(-c.bytes)
	}
	c.bytes, c.oversize, c.aside = 0, false, false
}

// Move empties the claim, and returns what it was.
func (c *Claim) Move() Claim {
	moved := *c
	c.bytes, c.oversize, c.aside = 0, false, false
	return moved
}

type claimKey struct{}

// WithClaim returns a context for a call whose reply is charged to c.
func WithClaim(ctx context.Context, c *Claim) context.Context {
	return context.WithValue(ctx, claimKey{}, c)
}

// ClaimOf returns the claim of a call, or nil if the call is the replica's own.
func ClaimOf(ctx context.Context) *Claim {
	c, _ := ctx.Value(claimKey{}).(*Claim)
	return c
}
