package raftnode

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A gate holds messages back until a sync has covered all that came before them.
type gate struct {
	dirty   bool              // something must be synced
	syncing bool              // a sync is running
	held    []*raftpb.Message // waiting for the next sync
	covered []*raftpb.Message // waiting for the running one
}

// pass returns the messages if they need not wait, and otherwise keeps them.
func (g *gate) pass(messages []*raftpb.Message) []*raftpb.Message {
	switch {
	case g.dirty:
		g.held = hold(g.held, messages)
	case g.syncing:
		g.covered = hold(g.covered, messages)
	default:
		return messages
	}
	return nil
}

// begin reports whether a sync is needed. If so, end must follow it.
func (g *gate) begin() bool {
	if g.dirty {
		*g = gate{syncing: true, covered: g.held}
	}
	return g.syncing
}

// end returns the messages that have waited for the sync.
func (g *gate) end() (covered []*raftpb.Message) {
	covered, g.covered, g.syncing = g.covered, nil, false
	return covered
}

func (g *gate) closed() bool { return g.dirty || g.syncing }

// hold adds messages to those that wait, keeping one of each kind for each peer
// and term: the furthest acknowledgement, or else the latest. So a disk that
// has stalled costs no memory, however often the leader asks.
func hold(waiting, messages []*raftpb.Message) []*raftpb.Message {
	for _, m := range messages {
		i := slices.IndexFunc(waiting, func(w *raftpb.Message) bool {
			return w.GetType() == m.GetType() && w.GetTo() == m.GetTo() && w.GetTerm() == m.GetTerm() && w.GetReject() == m.GetReject()
		})
		if i < 0 {
			waiting = append(waiting, m)
		} else if m.GetReject() || m.GetIndex() >= waiting[i].GetIndex() {
			waiting[i] = m
		}
	}
	return waiting
}
