package follow

// What a read replica learns of the voters' audits. It comes down the tree, except that an
// earlier release passes nothing on while voters differ. So until the third version, the voters are asked too.

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state"
)

// An Auditor decides whether a read replica's state, which is a copy of some voter's, is in dispute.
type Auditor interface {
	// VotersDiffer says that voters are in dispute from index on, or were.
	VotersDiffer(index uint64)
	// Replaced says that the state has given way to a file, which no replica in dispute
	// sends. Its donor had come through the disputes up to cleared.
	Replaced(cleared uint64)
}

// Attached reports whether this replica has the backlog of an upstream that is fit.
func (f *Follower) Attached() bool { return f.attached.Load() }

// Ballots returns the voters' verdict. It stands as the one ballot of the voter at the top.
func (f *Follower) Ballots(own raftnode.Ballot) (ballots map[uint64]raftnode.Ballot, voters []uint64) {
	p := f.Position()
	if len(p.Path) == 0 {
		return nil, nil
	}
	if again := f.compared.Swap(own.Index) == own.Index; again && p.Audit.Index < own.Index {
		if members := f.membersToAsk(); len(members) > 0 {
			p.Audit = f.beatOf(context.Background(), members[rand.IntN(len(members))]).Audit
		}
	}
	return map[uint64]raftnode.Ballot{p.Path[0]: p.Audit}, p.Path[:1]
}

// askForDisputes finds those that began while this replica was down, before it serves.
func (f *Follower) askForDisputes(ctx context.Context) {
	var asking sync.WaitGroup
	for _, m := range f.membersToAsk() {
		asking.Go(func() {
			b := f.beatOf(ctx, m)
			f.Auditor.VotersDiffer(max(b.Dispute, b.Cleared))
		})
	}
	asking.Wait()
}

// membersToAsk returns none if every upstream has this build, or there is no file to doubt.
func (f *Follower) membersToAsk() []state.Member {
	if f.Store.Version() >= compat.Third || f.received.Load() == 0 {
		return nil
	}
	return f.members()
}

// beatOf returns the zero beat for a member that is silent, or has an earlier release.
func (f *Follower) beatOf(ctx context.Context, m state.Member) beat {
	for _, url := range m.PeerURLs {
		to := peer.Address{URL: url, Member: m.ID}
		call, cancel := context.WithTimeout(ctx, f.Network.Stretch(to, handshakeTimeout, askTrips))
		frame, _ := f.Network.Call(call, to, peer.CallBeat, nil) // no frame is no beat
		cancel()
		if b, _, err := decodeFrame(frame); err == nil && b != nil {
			return *b
		}
	}
	return beat{}
}
