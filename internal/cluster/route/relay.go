package route

import (
	"context"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
)

// A Relay is a member that may pass a call on to the leader while this replica's own way is broken.
type Relay struct {
	peer.Address
	// Vouched is set if it has lately said that it hears the leader.
	Vouched bool
}

// preference is a relay that has answered while the straight way has not.
type preference struct {
	relay peer.Address
	at    time.Time
}

type relayedKey struct{}

// Relayed reports whether the call that has this context goes to a relay.
func Relayed(ctx context.Context) bool { return ctx.Value(relayedKey{}) != nil }

// Relay returns the relay through which calls go just now, if any, and when it was last chosen.
func (t *Table) Relay() (_ peer.Address, chosen time.Time, ok bool) {
	if p := t.preferred.Load(); p != nil && time.Since(p.at) < relayMemory {
		return p.relay, p.at, true
	}
	return peer.Address{}, chosen, false
}

// MayRelay reports whether this replica can be another's relay. One that
// is waiting for a relay of its own cannot, so no call goes in circles.
func (t *Table) MayRelay() bool {
	way, _ := t.Get()
	_, _, relayed := t.Relay()
	return way.Leading || way.Upstream.URL != "" && !relayed && t.relaying.Load() == 0
}

// broken reports whether the straight way is known not to work.
func (t *Table) broken() bool {
	_, _, relayed := t.Relay()
	return relayed || t.LeaderlessFor() >= relayAfter
}

func (t *Table) relays() []Relay {
	if t.Relays == nil {
		return nil
	}
	return t.Relays()
}

// Peers returns the replicas that this one knows to be in touch with the leader: the relays, and the next hops.
func (t *Table) Peers() (peers []peer.Address) {
	for _, relay := range t.relays() {
		peers = append(peers, relay.Address)
	}
	if way, _ := t.Get(); way.UpstreamRun != 0 { // a read replica hears its upstream, and only hopes that its standby runs
		peers = slices.Insert(peers, 0, way.Upstream, way.Voter)
	} else {
		peers = append(peers, way.Upstream, way.Voter)
	}
	return slices.DeleteFunc(peers, func(a peer.Address) bool { return a.URL == "" })
}

// through makes a call to a relay, which is no longer preferred if it fails.
func (t *Table) through(ctx context.Context, relay peer.Address, call func(context.Context) error) error {
	t.relaying.Add(1)
	defer t.relaying.Add(-1)
	err := call(context.WithValue(ctx, relayedKey{}, true))
	if p := t.preferred.Load(); transient(err) && ctx.Err() == nil && p != nil && p.relay == relay {
		t.preferred.CompareAndSwap(p, nil)
	}
	return err
}

func (t *Table) prefer(relay peer.Address) { t.preferred.Store(&preference{relay, time.Now()}) }

// adopt prefers a relay that has done a request. It prolongs no preference, since a request does not try the straight way too.
func (t *Table) adopt(relay peer.Address) {
	if _, _, ok := t.Relay(); !ok {
		t.prefer(relay)
	}
}

// relayForRequest picks the preferred relay. Without one, a request that has
// found no taker for a while tries the straight way and the relays in turn.
func (t *Table) relayForRequest(way Route, try int, waited time.Duration) (peer.Address, bool) {
	if relay, _, ok := t.Relay(); ok {
		return relay, true
	}
	if way.Leading || try%2 == 1 || max(waited, t.LeaderlessFor()) < relayAfter {
		return peer.Address{}, false
	}
	vouched := slices.DeleteFunc(t.relays(), func(r Relay) bool { return !r.Vouched })
	if len(vouched) == 0 {
		return peer.Address{}, false
	}
	return vouched[(try/2-1)%len(vouched)].Address, true
}

// relayForQuery picks the best relay that has not been tried.
func (t *Table) relayForQuery(tried []peer.Address) (peer.Address, bool) {
	if way, _ := t.Get(); way.Leading {
		return peer.Address{}, false
	}
	if relay, _, ok := t.Relay(); ok && !slices.Contains(tried, relay) {
		return relay, true
	}
	for _, relay := range t.relays() {
		if !slices.Contains(tried, relay.Address) {
			return relay.Address, true
		}
	}
	return peer.Address{}, false
}
