package raftnode

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/store"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// vettingGrace is how long a starting node that a majority has passed
	// waits for the others, in case one of them knows better.
	vettingGrace = 300 * time.Millisecond
	vettingPoll  = 10 * time.Millisecond
	// complaintInterval is how often a node that cannot start says why.
	complaintInterval = 5 * time.Second
)

// greeting opens a link.
type greeting struct {
	// Boot is drawn at each start, and Counter is what the log's counter was then.
	Boot, Counter uint64
	// Since is an index at which the sender was a member.
	Since    uint64
	PeerURLs []string
	// Refill marks a second link, which carries old entries for a while. Its end says nothing about the sender.
	Refill bool `json:"Feed,omitempty"`
	// Unpacks says that the sender can take packed entries, as earlier versions cannot.
	Unpacks bool `json:",omitempty"`
}

// verdict is the answer to a greeting. The sender acts on it, so one on a
// greeting from a process that has since died does no harm.
type verdict string

const (
	verdictWelcome    verdict = "welcome"
	verdictRolledBack verdict = "rolled back"
	verdictReplaced   verdict = "replaced"
	verdictRemoved    verdict = "removed"
	verdictTwin       verdict = "twin"
)

// err returns why a node cannot go on after this verdict, or nil.
func (v verdict) err(by uint64) error {
	switch v {
	case verdictWelcome:
		return nil
	case verdictRemoved:
		return ErrRemoved
	case verdictReplaced:
		return &store.Doubt{Reason: "another disk has taken this member's place"}
	case verdictTwin:
		return &store.Doubt{Reason: fmt.Sprintf("peer %x hears from another process with this member's ID: one disk is a copy of the other", by)}
	default:
		return &store.Doubt{Reason: fmt.Sprintf("peer %x has seen a later state of this disk: it was rolled back", by)}
	}
}

// membership says whether a member that was listed at some time still is.
func membership(members []state.Member, id uint64, peerURLs []string) verdict {
	if _, ok := findMember(members, id); ok {
		return verdictWelcome
	}
	if _, ok := memberAt(members, peerURLs); ok {
		return verdictReplaced
	}
	return verdictRemoved
}

func (n *Node) greeting() greeting {
	return greeting{Boot: n.peers.boot, Counter: n.peers.bootCounter, Since: n.Store.Identity().Since, PeerURLs: n.PeerURLs, Unpacks: true}
}

// greet opens a link, and stops the node if the peer's verdict calls for that.
func (n *Node) greet(ctx context.Context, to peer.Address, hello greeting) (*peer.Conn, error) {
	conn, err := n.Network.Dial(ctx, to, peer.Raft)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	_ = conn.SetDeadline(time.Now().Add(conn.Stretch(greetingLimit, 3)))
	var answer verdict
	if err = peer.WriteJSON(conn, hello); err == nil {
		answer, err = peer.ReadJSON[verdict](conn)
	}
	if err == nil {
		if err = answer.err(to.Member); err != nil {
			n.stop(err)
		}
	}
	if err != nil {
		_ = conn.Close()
		return nil, err
	}
	_ = conn.SetDeadline(time.Time{})
	n.peers.passedBy(to.Member)
	return conn, nil
}

// hearGreeting answers a greeting, and reports whether its sender is welcome.
func (n *Node) hearGreeting(ctx context.Context, conn *peer.Conn) (greeting, bool) {
	select {
	case <-n.joined:
	default:
		return greeting{}, false
	}
	_ = conn.SetDeadline(time.Now().Add(conn.Stretch(greetingLimit, 3)))
	hello, err := peer.ReadJSON[greeting](conn)
	if err != nil || conn.Remote.Cluster == 0 {
		return greeting{}, false
	}
	answer := n.listed(conn.Remote.Member, hello)
	if answer == verdictWelcome && n.peers.rolledBack(conn.Remote.Member, hello) {
		answer = verdictRolledBack
	}
	if answer == verdictWelcome && n.inlets.hasTwin(ctx, conn.Remote.Member, hello) {
		answer = verdictTwin
	}
	err = peer.WriteJSON(conn, answer)
	_ = conn.SetDeadline(time.Time{})
	return hello, err == nil && answer == verdictWelcome
}

// listed checks a peer against the applied membership, if that is new enough to tell.
func (n *Node) listed(id uint64, hello greeting) verdict {
	known := n.peers.membership.Load()
	if known == nil || known.index < hello.Since {
		return verdictWelcome
	}
	return membership(known.members, id, hello.PeerURLs)
}

// awaitVetting opens the links, and returns once a majority of the voters has
// found nothing wrong with this disk. No election or write could have used
// this node any sooner.
func (n *Node) awaitVetting() error {
	members, index, err := n.Store.Members()
	if err != nil {
		return err
	}
	if id := n.Store.Identity(); index < id.Since {
		members = id.Members
	} else {
		n.peers.membership.Store(&roster{members, index})
	}
	n.links.setMembers(members, index)

	others := slices.DeleteFunc(confState(members).GetVoters(), func(id uint64) bool { return id == n.id })
	needed := len(confState(members).GetVoters()) / 2
	var majoritySince time.Time
	for complained := time.Now(); ; {
		passed := n.peers.passedCount()
		if passed >= needed && majoritySince.IsZero() {
			majoritySince = time.Now()
		}
		if passed >= len(others) || passed >= needed && time.Since(majoritySince) > vettingGrace {
			return nil
		}
		if time.Since(complained) > complaintInterval {
			complained = time.Now()
			n.Logger.Warn("waiting for a majority of the cluster", "reached", passed, "needed", needed, "ifMostDisksAreLost", acceptHint)
		}
		if !wait.Sleep(n.ctx, vettingPoll) {
			return context.Cause(n.ctx)
		}
	}
}
