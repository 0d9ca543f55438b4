package members

import (
	"cmp"
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/leader"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

var errUnsettled = status.Error(codes.Unavailable, "swapline: a majority has yet to save the last change of members")

// A Changer takes changes of members to the leader.
type Changer struct {
	// Self has this replica's name, zone and URLs, as its settings give them.
	Self   state.Member
	Store  *store.Store
	Peers  Peers
	Routes *route.Table
	Leader *leader.Caller
	// Node is nil on a read replica.
	Node *raftnode.Node
	// Timeout is how long a commit may take before its outcome counts as unknown.
	Timeout time.Duration
	// Show is told an index before any client of this replica hears of it.
	Show func(index uint64)

	// running counts each change that goes through this replica.
	running wait.Group
}

// Change has the leader make a change, and returns the new membership.
func (c *Changer) Change(ctx context.Context, caller state.Credential, change state.MemberChange) ([]state.Member, error) {
	change.Member.PeerURLs = respell(change.Member.PeerURLs, change.ID, c.Peers.Known())
	if change.Kind == state.MemberUpdate {
		change.Member.Moved = time.Now().UnixMilli()
	}
	result, err := c.commit(ctx, state.ChangeMembers(caller, change))
	return result.Members, err
}

// Serve answers [peer.CallChangeMembers].
func (c *Changer) Serve(ctx context.Context, body []byte) ([]byte, error) {
	result, err := c.commit(ctx, body)
	if err != nil {
		return nil, err
	}
	return result.AppendBinary(nil)
}

func (c *Changer) commit(ctx context.Context, command state.Command) (result state.Result, err error) {
	if !c.running.Enter() {
		return result, rpctypes.ErrGRPCStopped
	}
	defer c.running.Leave()
	handOver := c.handOverTime(command)
	ctx, cancel := context.WithTimeout(ctx, c.Timeout+handOver)
	defer cancel()
	err = c.Leader.Forwarder.Run(ctx, route.Request{
		Timeout: searchElections*c.Leader.Forwarder.ElectionTimeout + handOver,
		Here: func(ctx context.Context) (err error) {
			result, err = c.Node.ChangeMembers(ctx, command.WithoutTokens())
			return err
		},
		There: func(ctx context.Context, to peer.Address) (err error) {
			result, err = c.Leader.Sending(peer.CallChangeMembers, batch.Prompt, command)(ctx, to)
			return err
		},
	})
	c.Show(result.Index)
	return result, err
}

// handOverTime is what a change may take before it begins. A leader hands over
// before its own removal, which needs as many syncs as the change itself.
func (c *Changer) handOverTime(command state.Command) time.Duration {
	change, err := command.MemberChange() // the leader reports a malformed one
	if way, _ := c.Routes.Get(); err != nil || change.Kind != state.MemberRemove || way.Leader == 0 || change.ID != way.Leader {
		return 0
	}
	return c.Timeout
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

// Settle returns nil once the membership that was last read here would outlast a crash of every voter.
func (c *Changer) Settle(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	if c.Store.AwaitMarker(ctx, c.Store.Backend.Mark().Index) != nil { // the applier's index trails the view's
		return errUnsettled
	}
	return nil
}

// Drain lets a member that has been removed answer the call that removed it, before it stops.
func (c *Changer) Drain(ctx context.Context) {
	c.running.Close()
	wait.Sleep(ctx, farewellPause)
}

// Publish is the chore that keeps this member's name, zone and client URLs on record,
// and says when it has arrived after a move.
func (c *Changer) Publish(ctx context.Context) error {
	members, _, err := c.Store.Members()
	id := c.Store.Identity().Member
	i := slices.IndexFunc(members, func(m state.Member) bool { return m.ID == id })
	if i < 0 {
		return err
	}
	listed, self := members[i], state.Member{Name: c.Self.Name, ClientURLs: c.Self.ClientURLs}
	if c.Store.Version() >= state.ReplacementsSince {
		self.Zone = c.Self.Zone
	}
	elsewhere := func(url string) bool { return !peer.Overlap(c.Self.PeerURLs, []string{url}) }
	if listed.Moved != 0 && !slices.ContainsFunc(listed.PeerURLs, elsewhere) {
		self.PeerURLs = listed.PeerURLs
	} else if listed.Name == self.Name && listed.Zone == self.Zone && slices.Equal(listed.ClientURLs, self.ClientURLs) {
		return nil
	}
	_, err = c.Change(ctx, state.Server, state.MemberChange{Kind: state.MemberPublish, ID: id, Member: self})
	return err
}

// MoveLeader passes the lead from this replica to another voter.
func (c *Changer) MoveLeader(ctx context.Context, to uint64) error {
	if c.Node == nil {
		return raftnode.ErrNotLeader
	}
	return c.Node.Succession.MoveLeader(ctx, to)
}
