package raftnode

// A sole voter commits by itself, so one that was reverted starts a second history,
// in which the members of the first look removed. No record tells the two apart, but
// a read does: it covers every removal, so a removed member cannot find itself listed after one.
// Removed members that were reverted together can, so a peer is heard only if the log shows that it was never removed here.

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/store"
)

const (
	// proofElections is how many election timeouts an unlisted peer has to show that it is a member.
	proofElections = 10
	// proofLimit bounds one try, within the time that the peer waits for its verdict.
	proofLimit = greetingLimit / 2
	proofTrips = 5
)

// forks looks for another history behind the peers that this node does not list.
type forks struct {
	node *Node

	mu       sync.Mutex
	unlisted map[uint64]chance
	// warned has the IDs of the strays that the log has named.
	warned sync.Map
}

// chance is the time that one run of an unlisted peer has.
type chance struct {
	boot  uint64
	until time.Time
}

func newForks(n *Node) *forks { return &forks{node: n, unlisted: map[uint64]chance{}} }

func (f *forks) hasChance(id uint64, hello greeting) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	c, known := f.unlisted[id]
	if !known || c.boot != hello.Boot {
		c = chance{boot: hello.Boot}
		if f.node.joiner.NeverRemoved(id, hello.Since) {
			c.until = time.Now().Add(f.patience())
		}
		f.unlisted[id] = c
	}
	return time.Now().Before(c.until)
}

func (f *forks) patience() time.Duration { return proofElections * f.node.ElectionTimeout }

// outnumbers reports whether these members have a majority without one of their voters.
func outnumbers(members []state.Member, voter uint64) bool {
	voters := confState(members).GetVoters()
	return len(voters) > 2 && slices.Contains(voters, voter)
}

// holdsBack reports whether a sole voter must not tell an unlisted peer that it was removed, at least yet. If the peer
// shows that it is a member, the node gives way. One with other voters does not: the peer's history could as well be the false one.
func (f *forks) holdsBack(ctx context.Context, from uint64, hello greeting) bool {
	witness := hello.address(from)
	if !hello.Outnumbers || !f.node.joiner.Alone() || !f.hasChance(from, hello) {
		return false
	}
	current, err := f.currentMembers(ctx, witness)
	if err != nil {
		return true
	}
	if !state.Lists(current, witness.Member) || !outnumbers(current, f.node.id) {
		return false
	}
	f.noteStrays(witness.Member)
	f.node.yield(forked(witness.Member))
	f.dismissStrays(context.WithoutCancel(ctx), current)
	return true
}

func (f *forks) listed() []state.Member {
	if known := f.node.peers.membership.Load(); known != nil {
		return known.members
	}
	return nil
}

func forked(witness uint64) error {
	return &store.Doubt{Reason: fmt.Sprintf("peer %x shows that the cluster has gone on with other members than this disk has: a voter was rolled back", witness), Keep: true}
}

func (f *forks) serveForked(_ context.Context, from peer.Identity, _ []byte) ([]byte, error) {
	if from.Cluster == 0 || from.Cluster != f.node.Store.Identity().Cluster {
		return nil, peer.ErrNoService
	}
	f.node.stop(forked(from.Member))
	return nil, nil
}

// currentMembers asks a peer for a linearizable read of the membership.
func (f *forks) currentMembers(ctx context.Context, of peer.Address) (members []state.Member, err error) {
	if unencrypted(of.URL) && !slices.ContainsFunc(f.node.PeerURLs, unencrypted) { // anybody could answer there
		return nil, peer.ErrNoService
	}
	ctx, cancel := context.WithTimeout(ctx, f.node.Network.Stretch(of, proofLimit, proofTrips))
	defer cancel()
	reply, err := f.node.Network.Call(ctx, of, peer.CallMembers, nil)
	if err == nil {
		err = json.Unmarshal(reply, &members)
	}
	return members, err
}

func (f *forks) serveMembers(ctx context.Context, from peer.Identity, _ []byte) ([]byte, error) {
	if from.Cluster == 0 || from.Cluster != f.node.Store.Identity().Cluster {
		return nil, peer.ErrNoService
	}
	members, err := f.readMembers(ctx)
	if err != nil {
		return nil, err
	}
	return json.Marshal(members)
}

// readMembers is a linearizable read of the membership.
func (f *forks) readMembers(ctx context.Context) ([]state.Member, error) {
	n := f.node
	index, err := n.ReadIndex(ctx)
	if err == nil {
		err = n.Store.Applier.Await(ctx, index)
	}
	if err != nil {
		return nil, err
	}
	members, _, err := n.Store.Members()
	return members, err
}
