package replace

// Every member times the others' silence, so that a new leader need not start again.
// A leader also asks the others when they last heard each member, since the fault may be in its own link.

import (
	"context"
	"encoding/json"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/state"
)

// silences has a time for each of some members, by ID.
type silences map[uint64]time.Duration

// countSilence reports whether every member that runs has had its say.
// The count stands still while this one is cut off.
func (a *Agent) countSilence(ctx context.Context, elapsed time.Duration) (confirmed bool) {
	standings, working := a.Node.Standings(), a.Working()
	hearsay, confirmed := a.askAboutSilence(ctx, standings)
	a.mu.Lock()
	defer a.mu.Unlock()
	silent, heard := silences{}, map[uint64]time.Time{}
	for _, m := range standings {
		if m.Heard {
			heard[m.ID] = time.Now()
			continue
		}
		if at, ok := a.heard[m.ID]; ok {
			heard[m.ID] = at
		}
		count, wasUnheard := a.silent[m.ID]
		if wasUnheard && working {
			count += elapsed
		}
		for _, theirs := range hearsay {
			if ago, ok := theirs[m.ID]; ok {
				count = min(count, ago)
			}
		}
		silent[m.ID] = count
	}
	a.silent, a.heard = silent, heard
	return confirmed
}

// askAboutSilence asks nobody unless this member leads, and misses another.
func (a *Agent) askAboutSilence(ctx context.Context, standings []raftnode.Standing) (hearsay []silences, all bool) {
	var running []state.Member
	for _, m := range standings {
		if m.Heard && m.ID != a.Store.Identity().Member {
			running = append(running, m.Member)
		}
	}
	if len(running)+1 >= len(standings) || !a.Leader.Leading() || a.Store.Version() < state.ReplacementsSince {
		return nil, false
	}
	all = true
	for _, answer := range a.Members.Peers.AskEach(ctx, running, peer.CallSilence) {
		var theirs silences
		if answer.Err != nil || json.Unmarshal(answer.Reply, &theirs) != nil {
			all = false
		}
		hearsay = append(hearsay, theirs)
	}
	return hearsay, all
}

// ServeSilence answers [peer.CallSilence]. It leaves out the members that this run has never heard.
func (a *Agent) ServeSilence(context.Context, []byte) ([]byte, error) {
	if a.Node == nil {
		return nil, peer.ErrNoService
	}
	standings, ago := a.Node.Standings(), silences{}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, m := range standings {
		if at, ok := a.heard[m.ID]; m.Heard {
			ago[m.ID] = 0
		} else if ok {
			ago[m.ID] = time.Since(at)
		}
	}
	return json.Marshal(ago)
}
