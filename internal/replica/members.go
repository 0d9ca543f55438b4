package replica

import (
	"cmp"
	"context"
	"slices"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/serve/write"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/store"
)

// Members changes the cluster's membership and its leader.
type Members struct {
	config   *Config
	store    *store.Store
	reads    *read.Reader
	roster   roster
	upstream *upstream
	node     *raftnode.Node // nil on a read replica
}

// Settle waits until the membership that was last read here would outlast a crash
// of every voter. Without a majority it gives up, since an operator then needs the list most.
func (m *Members) Settle(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*m.config.ElectionTimeout)
	defer cancel()
	_ = raftnode.AwaitMarker(ctx, m.store, m.reads.Index()) // the applier's own index trails the view that was read
}

// Change has the leader make a change, and returns the new membership.
func (m *Members) Change(ctx context.Context, c state.Credential, change state.MemberChange) ([]state.Member, error) {
	change.Member.PeerURLs = respell(change.Member.PeerURLs, change.ID, m.roster.members())
	result, err := m.change(ctx, state.ChangeMembers(c, change))
	return result.Members, err
}

// respell writes any URL that another member has as that member does. The state
// machine, which compares letters, then refuses it.
func respell(urls []string, id uint64, members []state.Member) []string {
	taken := map[string]string{}
	for _, m := range members {
		for _, url := range m.PeerURLs {
			if m.ID != id {
				taken[peer.Canonical(url)] = url
			}
		}
	}
	urls = slices.Clone(urls)
	for i, url := range urls {
		urls[i] = cmp.Or(taken[peer.Canonical(url)], url)
	}
	return urls
}

func (m *Members) change(ctx context.Context, command state.Command) (result state.Result, err error) {
	ctx, cancel := context.WithTimeout(ctx, write.Limit(m.config.ElectionTimeout))
	defer cancel()
	err = m.upstream.courier.Run(ctx, route.LeaderRequest{
		Patience: 3 * m.config.ElectionTimeout,
		Here: func(ctx context.Context) (err error) {
			result, err = m.node.ChangeMembers(ctx, command)
			return err
		},
		There: func(ctx context.Context, to peer.Address) (err error) {
			result, err = m.upstream.call(ctx, to, peer.CallChangeMembers, append(m.upstream.callHeader(batch.Prompt), command...))
			return err
		},
	})
	m.reads.ShowIndex(result.Index)
	return result, err
}

func (m *Members) serveChange(ctx context.Context, body []byte) ([]byte, error) {
	result, err := m.change(ctx, body)
	if err != nil {
		return nil, err
	}
	return result.AppendBinary(nil)
}

// publish is the periodic task that keeps this member's name and client URLs on record.
func (m *Members) publish(ctx context.Context) error {
	members, _, err := m.store.Members()
	id := m.store.Identity().Member
	i := slices.IndexFunc(members, func(member state.Member) bool { return member.ID == id })
	if i < 0 || members[i].Name == m.config.Name && slices.Equal(members[i].ClientURLs, m.config.ClientURLs) {
		return err
	}
	self := state.Member{Name: m.config.Name, ClientURLs: m.config.ClientURLs}
	_, err = m.Change(ctx, state.Server, state.MemberChange{Kind: state.MemberPublish, ID: id, Member: self})
	return err
}

// MoveLeader passes the lead from this replica to another voter.
func (m *Members) MoveLeader(ctx context.Context, to uint64) error {
	if m.node == nil {
		return raftnode.ErrNotLeader
	}
	return m.node.MoveLeader(ctx, to)
}
