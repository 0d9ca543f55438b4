package join

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/witness"
	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// quorum returns how many others a member needs for a majority, and the other voters.
func (r Roster) quorum(self uint64) (needed int, others []state.Member) {
	voters := r.voters()
	needed = len(voters) / 2
	return needed, slices.DeleteFunc(voters, func(m state.Member) bool { return m.ID == self })
}

// Alone reports whether this disk takes itself for the only voter.
func (j *Joiner) Alone() bool {
	known, err := j.roster() // the store is told of a failed read
	_, others := known.quorum(j.store.Identity().Member)
	return err == nil && len(others) == 0
}

// Informants returns the peer URLs of those who may know a later membership than
// this disk does: the members that have lately invited it, as they look for another
// ID at its address, and those whom its settings name, if it has no voter to ask.
func (j *Joiner) Informants() []string {
	inviters, recent := j.listener.invitation()
	if !recent {
		inviters = nil
	}
	if j.Alone() {
		var otherRegion []state.Member
		if j.store.Identity().Regions.Standby.Name == "" { // or else package region asks it
			otherRegion = []state.Member{{PeerURLs: j.Seeds}}
		}
		return j.othersURLs(j.Founders, inviters, otherRegion)
	}
	return j.othersURLs(nil, inviters)
}

// AwaitStartupCheck returns once a majority of the voters has found nothing wrong with
// this disk. No election or write could have used it any sooner. A sole voter may
// be an old state of one that has peers by now, so it listens for them as a founder
// does. It calls link with the members to greet, and again if it applies a change to them.
func (j *Joiner) AwaitStartupCheck(ctx context.Context, w *witness.Witness, link func(Roster)) error {
	if j.Alone() { // the log may know better than the file
		if _, err := j.applyMemberChanges(ctx); err != nil {
			return err
		}
	}
	known, err := j.roster()
	if err != nil {
		return err
	}
	link(known)
	complaints := newComplaints(j.logger, "waiting for a majority of the cluster")
	var majoritySince time.Time
	for inquired := time.Now(); ; {
		needed, others := known.quorum(j.store.Identity().Member)
		switch passes := w.Passes(others); {
		case len(others) == 0 && j.listener.listening():
		case passes == len(others):
			return nil
		case passes >= needed && majoritySince.IsZero():
			majoritySince = time.Now()
		case passes >= needed && time.Since(majoritySince) > j.grace(known):
			return nil
		case passes < needed && time.Since(inquired) > inquiryInterval:
			var answers []answer
			if known, answers, err = j.inquire(ctx, w, known, link); err != nil {
				return err
			}
			complaints.make(j.whyNoMajority(answers, passes, needed))
			inquired = time.Now()
		}
		if !wait.Sleep(ctx, startupCheckPoll) {
			return context.Cause(ctx)
		}
	}
}

// grace allows for the opening of a link to the furthest member.
func (j *Joiner) grace(known Roster) (longest time.Duration) {
	const trips = 4
	for _, m := range known.Members {
		longest = max(longest, j.network.Stretch(peer.Address{Member: m.ID}, startupCheckGrace, trips))
	}
	return longest
}

// inquire returns the newest membership in this replica's log or at a peer, since
// the file may list voters that have left. It also returns the peers' answers.
func (j *Joiner) inquire(ctx context.Context, w *witness.Witness, known Roster, link func(Roster)) (Roster, []answer, error) {
	applied, err := j.applyMemberChanges(ctx)
	if applied && err == nil {
		if known, err = j.roster(); err == nil {
			link(known)
		}
	}
	if err != nil {
		return known, nil, err
	}
	answers := slices.Concat(j.survey(ctx, j.othersURLs(nil, known.Members)), j.askPassers(ctx, w))
	return j.newest(known, answers), answers, nil
}

// askPassers returns the answers of the peers that have passed this disk, and list it. They
// may have joined or moved since the membership that it knows, and be all that is running of a majority.
func (j *Joiner) askPassers(ctx context.Context, w *witness.Witness) []answer {
	ids := w.Passers()
	answers := make([]answer, len(ids))
	var asking sync.WaitGroup
	for i, id := range ids {
		asking.Go(func() {
			to, _ := j.network.Directory.Address(id) // a peer that has left has none, and the call fails
			ctx, cancel := context.WithTimeout(ctx, j.callTimeout(to.URL))
			defer cancel()
			if reply, err := j.network.Call(ctx, to, peer.CallNodeStatus, nil); err == nil {
				_ = json.Unmarshal(reply, &answers[i].NodeStatus) // a malformed one lists nobody
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(answers, func(a answer) bool { return !state.Lists(a.Members, j.store.Identity().Member) })
}

func (j *Joiner) whyNoMajority(answers []answer, passes, needed int) notYet {
	own := j.store.Identity().Cluster
	for _, a := range answers {
		if a.inCluster() && a.Cluster != own { // accepting every disk would stop that cluster for nothing
			return notYetf("this disk belongs to cluster %x, but %q belongs to cluster %x. "+
				"If that cluster has replaced this one, move this data directory away and start empty, to join it", own, a.Name, a.Cluster)
		}
	}
	return notYet{reason: fmt.Sprintf("it has reached %d of the %d peers that it needs", passes, needed), majorityLost: true}
}

// applyMemberChanges applies the log up to its last committed change of members,
// and reports whether the file lacked one.
func (j *Joiner) applyMemberChanges(ctx context.Context) (bool, error) {
	lastChange, err := j.unappliedChange()
	if err != nil {
		return false, err
	}
	applier := j.store.Applier
	return lastChange != 0, apply.Replay(ctx, applier, between(j.store.Log, applier.Applied(), lastChange))
}
