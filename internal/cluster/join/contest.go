package join

// Founders that have all lost their disks, and hear nobody in time, found again,
// since nothing tells that from a first start. A member that has the data finds
// out when it dials them, and contests their cluster. That then refuses clients,
// and leaves the choice between the two to an operator. Nothing is deleted.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/datadir"
	"github.com/swapline/swapline/internal/wait"
)

const contestAdvice = "To go back to the earlier cluster, stop the empty one, move its data directories away and start its replicas again. " +
	"To keep the empty one, stop the earlier cluster's members for good, and then restart the others"

// ErrContested ends a replica's life. Opened again, it refuses clients.
var ErrContested = errors.New("a member of an earlier cluster has data that this one lacks")

// contest is what a survivor tells the members of Cluster.
type contest struct {
	Cluster  uint64
	Survivor string
}

// Contest looks at the other cluster that has a member's peer URLs. If that was
// founded empty in place of this one, it tells each of its members.
func (j *Joiner) Contest(ctx context.Context, member uint64) {
	known, _ := j.roster() // the store is told of a failed read
	for _, a := range j.survey(ctx, j.othersURLs(nil, known.only(member))) {
		if !j.survives(a, known) {
			continue
		}
		j.contests.Do(func() {
			j.logger.Error("another cluster was founded empty in place of this one, whose data this disk has. "+contestAdvice,
				"other", hexID(a.Cluster), "at", a.url)
		})
		body, _ := json.Marshal(contest{a.Cluster, fmt.Sprintf("%q at %s", j.Name, j.PeerURLs[0])}) // a string and a number cannot fail
		var telling sync.WaitGroup
		for _, url := range append(j.othersURLs(nil, a.Members), a.url) {
			telling.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, j.callTimeout(url))
				defer cancel()
				_, _ = j.network.Tell(ctx, url, peer.CallContest, body) // the next failed dial repeats it
			})
		}
		telling.Wait()
	}
}

// survives reports whether this replica has data, and was overlooked by the empty founders of the cluster that answered.
func (j *Joiner) survives(a answer, known Roster) bool {
	id := j.store.Identity()
	// A cluster that an earlier release founded is left alone, or an upgrade could stop it.
	if a.Cluster == id.Cluster || a.Founding == nil || a.Founding.Contents.Index > 0 || a.Founding.Version < compat.Third {
		return false
	}
	// A disk that turns up at one of their own addresses is only a stranger to them.
	own := slices.Concat(j.PeerURLs, j.othersURLs(nil, known.only(id.Member)))
	atOwnAddress := func(m state.Member) bool { return peer.Overlap(m.PeerURLs, own) }
	wasOurs := func(founder state.Member) bool {
		return slices.ContainsFunc(known.Members, func(m state.Member) bool {
			return m.Name == founder.Name && peer.Overlap(m.PeerURLs, founder.PeerURLs) && !a.predatesMoveOf(m)
		})
	}
	return j.store.Applier.Applied() > 0 && !tokensDiffer(a.Token, j.Token) &&
		slices.ContainsFunc(a.Founding.Members, wasOurs) && !slices.ContainsFunc(slices.Concat(a.Founding.Members, a.Members), atOwnAddress)
}

// predatesMoveOf reports whether the cluster that answered was there before an update gave a member
// an address at which it has never run. It has then taken nobody's place: the address is wrong.
func (a answer) predatesMoveOf(m state.Member) bool {
	moved := time.UnixMilli(m.Moved)
	if min(moved.Year(), a.Founding.At.Year()) < firstYear { // it has not moved, or a clock was not set
		return false
	}
	return a.Clock.Sub(a.Founding.At) > time.Since(moved) // ages, as the two clusters' clocks need not agree
}

// HearContest takes a survivor's call. It returns ErrContested if the replica must stop serving.
func (j *Joiner) HearContest(body []byte) error {
	var got contest
	if err := json.Unmarshal(body, &got); err != nil || got.Cluster == 0 || got.Cluster != j.store.Identity().Cluster {
		return err
	}
	j.survivor.Store(&got.Survivor)
	if j.store.Identity().Contested {
		return nil // awaitUncontested has it
	}
	if err := j.store.UpdateIdentity(func(id *datadir.Identity) { id.Contested = true }); err != nil {
		return err
	}
	return ErrContested
}

// awaitUncontested holds back a disk whose cluster has been contested, while it listens for
// the survivor. If that calls, it holds it for good: a later silence may be only a restart.
func (j *Joiner) awaitUncontested(ctx context.Context) error {
	if !j.store.Identity().Contested {
		return nil
	}
	complaints := newComplaints(j.logger, "refusing clients")
	for j.listener.listening() || j.survivor.Load() != nil {
		if survivor := j.survivor.Load(); survivor != nil {
			complaints.make(notYetf("this cluster was founded empty, and %s has the data of an earlier one. %s", *survivor, contestAdvice))
		}
		if !wait.Sleep(ctx, surveyPause) {
			return context.Cause(ctx)
		}
	}
	return j.store.UpdateIdentity(func(id *datadir.Identity) { id.Contested = false })
}
