package join

// Founders that have all lost their disks, and hear nobody in time, found again,
// since nothing tells that from a first start. A replica that has the data finds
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
	"To keep the empty one, stop the earlier cluster's members and read replicas for good, and then restart the others"

// ErrContested ends a replica's life. Opened again, it refuses clients.
var ErrContested = errors.New("a replica of an earlier cluster has data that this one lacks")

// contest is what a survivor tells the members of Cluster, or a Disk that has no cluster.
type contest struct {
	Cluster  uint64
	Disk     uint64 `json:",omitempty"`
	Survivor string
	// Claim takes the place of Survivor, for a disk that was accepted.
	Claim *Claim `json:",omitempty"`
}

// Contest looks at the other cluster that has a member's peer URLs. If that was
// founded empty in place of this one, it tells each of its members.
func (j *Joiner) Contest(ctx context.Context, member uint64) {
	known, _ := j.roster() // the store is told of a failed read
	spared := func(a answer) bool { return !j.survives(a, known) }
	answers := slices.DeleteFunc(j.survey(ctx, j.othersURLs(nil, known.only(member))), spared)
	// The member may have left, and its machine gone to another store. The log or a peer would know.
	// Later calls do not wait for those, since a contested cluster listens only briefly.
	if len(answers) > 0 && answers[0].Cluster != j.contested.Load() {
		if change, err := j.unappliedChange(); change != 0 || err != nil {
			return // the next failed dial repeats it
		}
		known = j.latest(j.survey(ctx, j.othersURLs(j.Founders, known.Members)))
		if answers = slices.DeleteFunc(answers, spared); len(answers) > 0 {
			j.contested.Store(answers[0].Cluster)
		}
	}
	j.contest(ctx, answers)
}

// latest returns the newest membership of this disk's, these answers' and earlier ones': a peer that told of one may fall silent.
func (j *Joiner) latest(answers []answer) Roster {
	known, _ := j.roster() // the store is told of a failed read
	if heard := j.heard.Load(); heard != nil && heard.Index > known.Index {
		known = *heard
	}
	known = j.newest(known, answers)
	j.heard.Store(&known)
	return known
}

// contest tells those that answered, and the members of their clusters, that this replica has data.
func (j *Joiner) contest(ctx context.Context, answers []answer) {
	survivor, notices := j.title(), map[string]contest{}
	for _, a := range answers {
		if !a.inCluster() {
			notices[a.url] = contest{Disk: a.ID, Survivor: survivor}
			continue
		}
		j.contests.Do(func() {
			j.logger.Error("another cluster was founded empty in place of this one, whose data this disk has. "+contestAdvice,
				"other", hexID(a.Cluster), "at", a.url)
		})
		for _, url := range append(j.othersURLs(nil, a.Members), a.url) {
			notices[url] = contest{Cluster: a.Cluster, Survivor: survivor}
		}
	}
	j.tell(ctx, notices)
}

// title names this replica in others' logs.
func (j *Joiner) title() string { return fmt.Sprintf("%q at %s", j.Name, j.PeerURLs[0]) }

// tell sends each notice to its URL.
func (j *Joiner) tell(ctx context.Context, notices map[string]contest) {
	var telling sync.WaitGroup
	for url, notice := range notices {
		telling.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, j.callTimeout(url))
			defer cancel()
			body, _ := json.Marshal(notice)                         // strings and numbers cannot fail
			_, _ = j.network.Tell(ctx, url, peer.CallContest, body) // it is repeated for as long as they answer
		})
	}
	telling.Wait()
}

// survives reports whether this member has data, and was overlooked by the empty founders of the cluster that answered.
func (j *Joiner) survives(a answer, known Roster) bool {
	id := j.store.Identity()
	if !a.foundedEmptyBeside(id.Cluster) || j.store.Applier.Applied() == 0 || tokensDiffer(a.Token, j.Token) {
		return false
	}
	// A disk that turns up at one of their own addresses is only a stranger to them.
	own := slices.Concat(j.PeerURLs, j.othersURLs(nil, known.only(id.Member)))
	atOwnAddress := func(m state.Member) bool { return peer.Overlap(m.PeerURLs, own) }
	taken := a.placesOf(a.Founding.Members, known.Members)
	return len(taken) > 0 && !slices.ContainsFunc(slices.Concat(a.Founding.Members, a.Members), atOwnAddress)
}

// foundedEmptyBeside reports whether a founder of another cluster answered, which began with no data.
// One that an earlier release founded is left alone, or an upgrade could stop it.
func (a answer) foundedEmptyBeside(own uint64) bool {
	return a.Cluster != own && a.Founding != nil && a.Founding.Contents.Index == 0 && a.Founding.Version >= compat.Third
}

// placesOf returns those of our members whose name and address one of theirs has. A cluster that was there
// before an update gave a member an address at which it has never run has taken nobody's place: the address is wrong.
func (a answer) placesOf(theirs, ours []state.Member) []state.Member {
	return slices.DeleteFunc(slices.Clone(ours), func(m state.Member) bool {
		return a.predates(time.UnixMilli(m.Moved)) ||
			!slices.ContainsFunc(theirs, func(other state.Member) bool { return m.Name == other.Name && peer.Overlap(m.PeerURLs, other.PeerURLs) })
	})
}

// predates reports whether the cluster that answered was founded before a time by this replica's clock.
func (a answer) predates(event time.Time) bool {
	if a.Founding == nil || min(event.Year(), a.Founding.At.Year()) < firstYear { // there was no such event, or a clock was not set
		return false
	}
	// It compares ages, as the two clusters' clocks need not agree. A slow answer can only spare the cluster, until the next.
	return a.Clock.Sub(a.Founding.At) > a.asked.Sub(event)
}

// HearContest takes a survivor's call. It returns ErrContested if the replica must stop serving.
func (j *Joiner) HearContest(body []byte) error {
	var got contest
	id := j.store.Identity()
	if err := json.Unmarshal(body, &got); err != nil || got.Cluster != id.Cluster || got.Cluster == 0 && got.Disk != id.Member {
		return err
	}
	if got.Claim != nil {
		if j.claims.hear(got.Claim) {
			j.logger.Info("an accepted read replica has called", "replica", got.Claim.Replica, "revision", got.Claim.Revision)
		}
		return nil
	}
	if j.survivor.Swap(&got.Survivor) == nil && id.Cluster == 0 {
		j.logger.Warn("a read replica has the data of a store in whose place this empty disk is", "replica", got.Survivor)
	}
	if id.Cluster == 0 || id.Contested {
		return nil // found or awaitUncontested has it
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
