package replace

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// A candidate is a read replica's account of itself, for a leader that may make it an heir.
type candidate struct {
	// Member has its name, zone and URLs, and the ID of this run.
	state.Member
	Region string `json:",omitempty"`
	// Obstacle says why it can never vote as it is, if it cannot.
	Obstacle string `json:",omitempty"`
	// Current is set while it keeps up with the cluster.
	Current bool `json:",omitempty"`
}

func (a *Agent) candidacy() candidate {
	own := candidate{Member: a.Self, Region: a.Region, Current: a.Working() && !a.Store.Distrusted()}
	own.ID = a.Store.Identity().Member
	if a.NeverVotes != "" {
		own.Obstacle = "it has " + a.NeverVotes
	} else if err := cmp.Or(vfs.RequireLastingIdentity(a.Store.Dir.Path()), a.OpenCounter()); err != nil {
		own.Obstacle = err.Error()
	}
	return own
}

// ServeCandidacy answers [peer.CallCandidacy].
func (a *Agent) ServeCandidacy(context.Context, []byte) ([]byte, error) {
	return json.Marshal(a.candidacy())
}

// interview asks a read replica at its own peer URL, which also shows that the leader can dial that.
func (a *Agent) interview(ctx context.Context, reader state.Member) (c candidate, _ error) {
	reply, err := a.Members.Peers.Ask(ctx, reader, peer.CallCandidacy, nil)
	if err != nil {
		return c, fmt.Errorf("the leader gets no answer from %q at its peer URL %s: %w", reader.Name, reader.PeerURLs[0], err)
	}
	return c, json.Unmarshal(reply, &c)
}
