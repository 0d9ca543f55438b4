package follow

// What a read replica learns of the voters' audits. It comes down the tree, and at a start the members are asked too.

import (
	"context"
	"sync"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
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

// StateHashes returns the voters' verdict. It stands as the one hash of the voter at the top.
func (f *Follower) StateHashes(own raftnode.StateHash) (hashes map[uint64]raftnode.StateHash, voters []uint64) {
	p := f.Position()
	if len(p.Path) == 0 {
		return nil, nil
	}
	return map[uint64]raftnode.StateHash{p.Path[0]: p.Audit}, p.Path[:1]
}

// learnDisputes keeps a file from being served after a start, if it has missed the audit of a dispute that is still open.
// It takes a search that has found a route, before that is used. Only the first counts: from then on, the replica takes part in the audits.
//
// The tree's news alone would not do: it takes a moment.
func (f *Follower) learnDisputes(ctx context.Context, s *search) {
	if f.learnedDisputes {
		return
	}
	if f.learnedDisputes = true; f.received.Load() == 0 {
		return // no replica in dispute sends a file
	}
	f.Auditor.VotersDiffer(s.disputed)
	var asking sync.WaitGroup
	for _, m := range f.members() {
		for _, url := range m.PeerURLs {
			asking.Go(func() {
				to := peer.Address{URL: url, Member: m.ID}
				ctx, cancel := context.WithTimeout(ctx, f.Network.Stretch(to, handshakeTimeout, askTrips))
				defer cancel()
				if b := f.beatOf(ctx, to); b != nil {
					f.Auditor.VotersDiffer(max(b.Dispute, b.Cleared))
				}
			})
		}
	}
	asking.Wait()
}

// beatOf asks a replica for its present beat, and returns nil if none comes.
func (f *Follower) beatOf(ctx context.Context, replica peer.Address) *beat {
	frame, _ := f.Network.Call(ctx, replica, peer.CallBeat, nil) // no frame is no beat
	if b, _, err := decodeFrame(frame); err == nil {
		return b
	}
	return nil
}
