package raftnode

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/swapline/swapline/internal/cluster/fork"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/state"
)

func newExaminer(n *Node) *fork.Examiner {
	var configured []string
	for name, urls := range n.Founders {
		if name != n.Name && len(urls) > 0 {
			configured = append(configured, urls[0])
		}
	}
	member := examinedMember{n}
	return fork.NewExaminer(fork.Options{
		Name: n.Name, URLs: n.PeerURLs, Configured: configured,
		Store: n.Store, Network: n.Network, Peers: member.peers, Raft: member, Logger: n.Logger,
	})
}

// Forks returns what compares this member's history with others.
func (n *Node) Forks() *fork.Examiner { return n.forks }

// StopRival is that of package join.
func (n *Node) StopRival(ctx context.Context, url string, cluster uint64) state.Lineage {
	return n.joiner.StopRival(ctx, url, cluster)
}

// examinedMember is a node as package fork sees it. None of its methods may be called inside drive.
type examinedMember struct{ node *Node }

func (m examinedMember) peers() (all []peer.Address) {
	for _, id := range m.node.links.ids() {
		all = append(all, m.node.addressOf(id))
	}
	return all
}

// History holds raft still, since a leader sends entries a moment before its log has them.
func (m examinedMember) History() (_ epoch.History, leads uint64) {
	n := m.node
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.raft != nil && n.raft.BasicStatus().RaftState == raft.StateLeader {
		leads = n.raft.BasicStatus().GetTerm()
	}
	return n.Store.History(), leads
}

func (m examinedMember) Leader() (_ peer.Address, self, ok bool) {
	way, _ := m.node.Routes.Get()
	return way.Upstream, way.Leading, way.Leader != raft.None
}

func (m examinedMember) Commit(ctx context.Context, command state.Command) error {
	results, err := m.node.Propose(ctx, []state.Command{command})
	if err != nil {
		return err
	}
	return results[0].Err
}

func (m examinedMember) Sever(id uint64) {
	if in := m.node.inlet(id); in != nil {
		_ = in.conn.Close()
	}
	m.node.links.redial(id)
}

func (n *Node) addressOf(id uint64) peer.Address {
	address, _ := n.links.address(id)
	address.Member = id
	return address
}

// side returns what a greeting says of its sender's history.
func (g greeting) side(from peer.Identity) fork.Side {
	if g.Standing != nil {
		return fork.Side{Standing: *g.Standing, History: g.History}
	}
	side := fork.SideOfRelease5(from, slices.Clone(g.PeerURLs), g.History)
	side.Since, side.Loss.Accepted, side.Loss.Past = g.Since, g.AcceptedLoss, g.PastLoss
	return side
}
