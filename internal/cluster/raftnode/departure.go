package raftnode

// A removed member may be all that is left of writes which a rollback has taken from the others. So however it
// learns of its removal, it first compares its history with a replica that has gone on without it. That replica has
// tested the greeting, if there was one. But only the one that is ahead has the digest at the other's last entry.

import (
	"context"
	"errors"
	"fmt"

	"github.com/swapline/swapline/internal/cluster/join"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
)

// ErrSoleCopy comes with [ErrRemoved], unless the member's whole log is known to be of no more use.
var ErrSoleCopy = errors.New("its disk may have entries that the cluster lacks")

// dismisses reports whether the greeter is no member any more, and its disk is not in doubt.
func (v greetingReply) dismisses() bool { return v == replyRemoved || v == replySucceeded }

// Depart is for a member that a replica of its cluster does not list among these members. It may come before Run.
// It returns why the node must stop, or nil if the two histories conflict, which stops the clients of both instead.
func (n *Node) Depart(ctx context.Context, informant peer.Address, members []state.Member) error {
	if id := n.Store.Identity(); join.Succeeded(members, id.Member, id.Since, n.PeerURLs) {
		return n.depart(ctx, informant, ErrSucceeded)
	}
	return n.depart(ctx, informant, ErrRemoved)
}

func (n *Node) depart(ctx context.Context, informant peer.Address, why error) error {
	other, answered := n.forks.Examine(ctx, informant)
	if other.Conflict {
		return nil
	}
	own := n.Store.History()
	hasAll := answered && own.Last <= other.History.Last && other.History.At(own.Last).Is(own.Newest())
	if hasAll || n.sawOwnRemoval() {
		return why
	}
	return fmt.Errorf("%w (%w)", why, ErrSoleCopy)
}

// sawOwnRemoval reports whether this member has applied it. No later entry has counted on this disk.
func (n *Node) sawOwnRemoval() bool {
	members, index, err := n.Store.Members()
	id := n.Store.Identity()
	return err == nil && index > id.Since && !state.Lists(members, id.Member)
}

// removalIsUnmarked reports whether a majority that restarts now might still count a member that has been removed.
func (n *Node) removalIsUnmarked(id uint64) bool {
	index := n.Store.UnmarkedChange(n.Store.Applier.Applied())
	if index == 0 {
		return false
	}
	change, known := n.changeAt(index)
	return !known || change.ID == id
}
