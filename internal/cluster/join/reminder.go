package join

// Members do not dial a voter that was replaced, and all whom it knows may have been replaced since. It could return on
// an old or empty disk, and find nobody to tell it. So the leader keeps calling its address. That may have passed to
// another store, so only a replica that is known to be of this one takes the call for an invitation.
// The leader also calls an absent heir, or any absent member in a region. On an empty disk, those may have followed
// another cluster, and then take no invitation (reader.go).

import (
	"context"
	"encoding/json"
	"slices"
	"sync"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

type reminder struct {
	invitation
	Cluster uint64
	Token   string `json:",omitempty"`
}

// RemindReplaced calls those addresses whenever this member leads, until ctx ends.
func (j *Joiner) RemindReplaced(ctx context.Context, leads func() bool, linked func(member uint64) bool) {
	for pause := reminderRest; wait.Beat(ctx, pause); {
		pause = reminderRest
		members := j.store.Identity().Members
		absent := slices.DeleteFunc(slices.Clone(members), func(m state.Member) bool {
			mayFollow := len(m.Formerly) > 0 || j.Region != ""
			return !mayFollow || linked(m.ID) || j.store.Forked() // it may have left for a rival that was chosen
		})
		urls := append(j.vacatedURLs(members), j.othersURLs(nil, absent)...)
		if len(urls) == 0 || !leads() {
			continue
		}
		// Strings and numbers cannot fail.
		body, _ := json.Marshal(reminder{invitation{members, j.store.StoreID()}, j.store.Identity().Cluster, j.Token})
		var calls sync.WaitGroup
		for _, url := range urls {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, j.callTimeout(url))
				defer cancel()
				_, _ = j.network.Tell(ctx, url, peer.CallRemind, body) // there is usually a read replica, or nobody
			})
		}
		calls.Wait()
		pause = listeningPeriod(urls) / callsPerListening
	}
}

// vacatedURLs returns those of replaced voters, unless a member has them again.
func (j *Joiner) vacatedURLs(members []state.Member) []string {
	var replaced []state.Member
	for _, m := range members {
		for _, holder := range m.Formerly {
			if !(Settings{PeerURLs: holder.PeerURLs}).listedIn(members) {
				replaced = append(replaced, state.Member{PeerURLs: holder.PeerURLs})
			}
		}
	}
	return j.othersURLs(nil, replaced)
}

func (s *starter) serveReminder(_ context.Context, _ peer.Identity, body []byte) ([]byte, error) {
	var got reminder
	if err := json.Unmarshal(body, &got); err != nil || got.Cluster == 0 {
		return nil, err
	}
	ofThisStore := s.opened.stated != 0 && got.Store == s.opened.stated
	switch own := s.store.Identity(); {
	case own.Seed != nil: // an operator has chosen what this disk is for
	case own.Cluster == got.Cluster, own.Cluster == 0 && (ofThisStore || s.opened.former.Cluster == got.Cluster):
		s.listener.hear(got.Members)
	}
	return nil, nil
}
