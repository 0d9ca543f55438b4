// Package members is the membership as any replica uses it: it calls the other members, and asks
// the leader for changes. Package raftnode decides whether a change is safe.
package members

import (
	"context"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
)

// Peers calls the members that this replica knows of. It needs no leader.
type Peers struct {
	Store   *store.Store
	Network *peer.Network
}

// Known returns the last membership that this replica has heard of.
func (p Peers) Known() []state.Member {
	if members, _, _ := p.Store.Members(); len(members) > 0 { // an unreadable file stops the replica anyway
		return members
	}
	return p.Store.Identity().Members
}

// Others returns the other members that have an address.
func (p Peers) Others() (others []state.Member) {
	for _, m := range p.Known() {
		if m.ID != p.Store.Identity().Member && len(m.PeerURLs) > 0 {
			others = append(others, m)
		}
	}
	return others
}

// Ask calls one replica, and soon gives up.
func (p Peers) Ask(ctx context.Context, m state.Member, method peer.Method, body []byte) ([]byte, error) {
	to := peer.Address{URL: m.PeerURLs[0], Member: m.ID}
	ctx, cancel := context.WithTimeout(ctx, askTimeout+askTrips*p.Network.RoundTrip(to))
	defer cancel()
	return p.Network.Call(ctx, to, method, body)
}

// An Answer is one member's reply, and when it came.
type Answer struct {
	From  state.Member
	Reply []byte
	Err   error
	At    time.Time
}

// AskOthers makes the same call to all the other members at once.
func (p Peers) AskOthers(ctx context.Context, method peer.Method) []*Answer {
	return p.AskEach(ctx, p.Others(), method)
}

// AskEach makes the same call to these replicas at once.
func (p Peers) AskEach(ctx context.Context, replicas []state.Member, method peer.Method) (answers []*Answer) {
	var calls sync.WaitGroup
	for _, m := range replicas {
		a := &Answer{From: m}
		answers = append(answers, a)
		calls.Go(func() {
			a.Reply, a.Err = p.Ask(ctx, m, method, nil)
			a.At = time.Now()
		})
	}
	calls.Wait()
	return answers
}
