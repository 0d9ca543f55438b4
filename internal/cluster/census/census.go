// Package census tells any replica which others there are, where, and how many watch streams each has.
//
// Each replica describes itself on a card. Read replicas' cards go up their feeds when they change, so every
// member has those below it. A member takes a census by asking the others, and a read replica asks its upstream.
// Nothing is sent while nobody asks. A census is seconds old, and no answer on keys depends on one.
package census

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/wait"
)

// ErrUnknown means that no census has succeeded since this replica started.
var ErrUnknown = errors.New("swapline: this replica has yet to learn of the others")

// A Card is what a replica says of itself.
type Card struct {
	ID                   uint64
	Name                 string
	Zone, Region         string
	PeerURLs, ClientURLs []string
	ReadReplica          bool
	// Reserved is set for a read replica that is there to keep the archive, or as a spare.
	Reserved bool
	// Prefixes are those of a partial replica.
	Prefixes []string
	// Fit is set if clients should come to it.
	Fit bool
	// Watches counts the streams whose clients would resume them elsewhere.
	Watches int
	// Started orders the runs of one replica. It is in Unix nanoseconds.
	Started int64
	// Starting is set early in a run, until it is first fit, and Stopping from when it is stopped or drained.
	Starting, Stopping bool
}

// Outdates reports whether the card is worth sending in place of the same replica's earlier one.
func (c Card) Outdates(earlier Card) bool {
	const slack = 100 // so that a busy replica's card does not travel with every stream that opens
	return c.ID != earlier.ID || c.Fit != earlier.Fit || c.Started != earlier.Started || c.Starting != earlier.Starting || c.Stopping != earlier.Stopping ||
		slack*max(c.Watches-earlier.Watches, earlier.Watches-c.Watches) > earlier.Watches
}

// sharesClients reports whether both are members, or read replicas of one zone that hold the same keys.
func (c Card) sharesClients(other Card) bool {
	return c.ReadReplica == other.ReadReplica && (!c.ReadReplica || c.Zone == other.Zone) && c.holdsSame(other)
}

func (c Card) holdsSame(other Card) bool { return slices.Equal(c.Prefixes, other.Prefixes) }

func (c Card) isAmong(cards []Card) bool {
	return slices.ContainsFunc(cards, func(other Card) bool { return other.ID == c.ID })
}

// Options connects a Census to its replica.
type Options struct {
	Own func() Card
	// Below returns the cards of the read replicas under this one.
	Below func() []Card
	// Ask returns the other members' answers from [Census.ServeBranch], or the upstream's from [Census.Serve].
	Ask func(context.Context) ([][]byte, error)
	// Tell takes a farewell to the upstream's [Census.Serve], if it can.
	Tell func(context.Context, []byte)
}

// A Census keeps the latest account of all replicas.
type Census struct {
	Options
	taking   wait.Mutex
	latest   atomic.Pointer[account]
	seen     sightings
	hearsay  sightings // what others have seen; it is not passed on, or it would go round for good
	knocker  knocker
	stopping atomic.Bool
}

type account struct {
	cards []Card // nil until one has succeeded
	gone  []Card
	tried time.Time
}

// New returns a Census that has asked nobody yet.
func New(o Options) *Census {
	c := &Census{Options: o, seen: sightings{last: map[uint64]sighting{}}, hearsay: sightings{last: map[uint64]sighting{}}}
	c.latest.Store(new(account))
	return c
}

// Branch returns the cards of this replica and of those below it.
func (c *Census) Branch() []Card {
	own := c.Own()
	own.Stopping = c.stopping.Load()
	return append([]Card{own}, c.Below()...)
}

// All returns every replica's card, with this one's first. If the others cannot be asked, it gives the last that it had.
func (c *Census) All(ctx context.Context) ([]Card, error) {
	c.taking.Lock()
	defer c.taking.Unlock()
	last := c.latest.Load()
	if time.Since(last.tried) > freshFor {
		taken, err := c.take(ctx)
		if err != nil {
			taken = *last
		}
		taken.tried, last = time.Now(), &taken
		c.latest.Store(last)
	}
	if last.cards == nil {
		return nil, ErrUnknown
	}
	return distinct(slices.Concat(c.Branch(), last.cards)), nil
}

// ReadReplicas takes a new census, and returns the other read replicas that have an address.
func (c *Census) ReadReplicas(ctx context.Context) (found []Card) {
	taken, _ := c.take(ctx) // a replica that cannot be asked leaves out its branch
	for _, card := range distinct(slices.Concat(c.Branch(), taken.cards))[1:] {
		if card.ReadReplica && len(card.PeerURLs) > 0 {
			found = append(found, card)
		}
	}
	return found
}

func (c *Census) take(ctx context.Context) (account, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), takeLimit) // others share the result
	defer cancel()
	answers, err := c.Ask(ctx)
	all := account{cards: []Card{}}
	for _, answer := range answers {
		cards, gone, malformed := decode(answer)
		all.cards, all.gone, err = append(all.cards, cards...), append(all.gone, gone...), errors.Join(err, malformed)
	}
	c.seen.note(all.cards)
	c.hearsay.noteNews(all.gone)
	return all, err
}

// distinct keeps the first card of each replica. One that has just moved is under two upstreams.
func distinct(cards []Card) []Card {
	seen := make(map[uint64]bool, len(cards))
	return slices.DeleteFunc(cards, func(card Card) bool {
		again := seen[card.ID]
		seen[card.ID] = true
		return again
	})
}

// Serve answers a downstream, or takes a farewell, which goes on up to a member.
func (c *Census) Serve(ctx context.Context, farewell []byte) ([]byte, error) {
	if len(farewell) > 0 {
		cards, err := Decode(farewell)
		if c.seen.note(cards) { // upstreams can form a ring for a moment
			c.passOn(ctx, cards)
		}
		return nil, err
	}
	cards, err := c.All(ctx)
	if err != nil {
		return nil, err
	}
	return encode(cards, c.gone(cards)), nil
}

// ServeBranch answers another member.
func (c *Census) ServeBranch(context.Context, []byte) ([]byte, error) {
	cards := c.Branch()
	return encode(cards, c.seen.besides(cards)), nil
}
