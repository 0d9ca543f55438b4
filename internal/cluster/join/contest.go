package join

// Founders that have all lost their disks, and hear nobody in time, found again,
// since nothing tells that from a first start. A replica that has the data finds
// out when it dials them, and contests their cluster. That then refuses clients,
// and leaves the choice between the two to an operator. Nothing is deleted.
// A replica whose settings state its store heeds only a survivor of that store.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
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
	Store    state.StoreID `json:",omitempty"`
	// Claim takes the place of Survivor, for a disk that was accepted.
	Claim *Claim `json:",omitempty"`
	// Lineage is that of the caller's cluster, if it calls a rival or a founder with data. A rival also gets the Mark.
	Lineage state.Lineage `json:",omitzero"`
	Mark    datadir.Mark  `json:",omitzero"`
}

// A sentry is a disk with data, towards those that it finds in its members' places.
type sentry struct {
	surveyor
	// contested is the last cluster that this replica has contested.
	contested atomic.Uint64
	// heard is the last membership that it has weighed a contest by.
	heard    atomic.Pointer[Roster]
	contests rate.Sometimes
}

func newSentry(on surveyor) *sentry {
	return &sentry{surveyor: on, contests: rate.Sometimes{Interval: complaintInterval}}
}

// Contest looks at the other cluster that has a member's peer URLs. If that is a rival,
// or was founded empty in place of this one, it tells each of its members.
func (s *sentry) Contest(ctx context.Context, member uint64) {
	known, _ := s.roster() // the store is told of a failed read
	spared := func(a answer) bool { return !s.survives(a, known) }
	answers := s.survey(ctx, s.othersURLs(nil, known.only(member)))
	store, own := s.store.StoreID(), s.store.Lineage()
	if slices.ContainsFunc(answers, func(a answer) bool { return a.succession(store, own) != state.Undecided }) {
		all := s.survey(ctx, s.othersURLs(nil, known.Members))
		undecided := s.stopRivals(ctx, all, s.latest(all).voters())
		answers = those(answers, func(a answer) bool { return len(answersOf(a.Cluster, undecided)) > 0 })
	}
	answers = slices.DeleteFunc(answers, spared)
	// The member may have left, and its machine gone to another store. The log or a peer would know.
	// Later calls do not wait for those, since a contested cluster listens only briefly.
	if len(answers) > 0 && answers[0].Cluster != s.contested.Load() {
		if change, err := s.unappliedChange(); change != 0 || err != nil {
			return // the next failed dial repeats it
		}
		known = s.latest(s.survey(ctx, s.othersURLs(s.Founders, known.Members)))
		if answers = slices.DeleteFunc(answers, spared); len(answers) > 0 {
			s.contested.Store(answers[0].Cluster)
		}
	}
	s.contest(ctx, answers)
}

// latest returns the newest membership of this disk's, these answers' and earlier ones': a peer that told of one may fall silent.
func (s *sentry) latest(answers []answer) Roster {
	known, _ := s.roster() // the store is told of a failed read
	if heard := s.heard.Load(); heard != nil && heard.Index > known.Index {
		known = *heard
	}
	known = s.newest(known, answers)
	s.heard.Store(&known)
	return known
}

// contest tells those that answered, and the members of their clusters, that this replica has data.
func (s *sentry) contest(ctx context.Context, answers []answer) {
	survivor, notices := s.title(), map[string]contest{}
	for _, a := range answers {
		if !a.inCluster() {
			notices[a.url] = contest{Disk: a.ID, Survivor: survivor}
			continue
		}
		s.contests.Do(func() {
			s.logger.Error("another cluster was bootstrapped empty in place of this one, whose data this disk has. "+
				contestAdvice,
				"other", hexID(a.Cluster), "at", a.url)
		})
		for _, url := range append(s.othersURLs(nil, a.Members), a.url) {
			notices[url] = contest{Cluster: a.Cluster, Survivor: survivor}
		}
	}
	s.tell(ctx, notices)
}

// survives reports whether this member has data, and was overlooked by the empty founders of the cluster that answered.
func (s *sentry) survives(a answer, known Roster) bool {
	id := s.store.Identity()
	if !a.foundedEmptyBeside(id.Cluster) || s.store.Applier.Applied() == 0 || tokensDiffer(a.Token, s.Token) || a.disowns(s.store.StoreID()) {
		return false
	}
	// A disk that turns up at one of their own addresses is only a stranger to them.
	own := slices.Concat(s.PeerURLs, s.othersURLs(nil, known.only(id.Member)))
	atOwnAddress := func(m state.Member) bool { return peer.Overlap(m.PeerURLs, own) }
	taken := a.placesOf(a.Founding.Members, known.Members)
	return len(taken) > 0 && !slices.ContainsFunc(slices.Concat(a.Founding.Members, a.Members), atOwnAddress)
}

// disowns reports whether the replica's settings state another store than this.
func (s NodeStatus) disowns(store state.StoreID) bool { return s.Stated && s.Store != store }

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
func (s *starter) HearContest(body []byte) error {
	var got contest
	id := s.store.Identity()
	if err := json.Unmarshal(body, &got); err != nil || got.Cluster != id.Cluster || got.Cluster == 0 && got.Disk != id.Member {
		return err
	}
	if got.Lineage.Name.Cluster != 0 && id.Cluster != 0 {
		return s.hearRival(got)
	}
	if got.Lineage.Name.Cluster != 0 {
		s.clusters.add(got.Store, got.Lineage)
		return nil
	}
	if got.Claim != nil {
		s.claims.hearCall(cmp.Or(got.Claim.URL, got.Claim.Replica), *got.Claim)
		if !s.claims.called.Swap(true) {
			s.logger.Info("a replica that is not an initial voter has called",
				"replica", got.Claim.Replica, "revision", got.Claim.Revision)
		}
		return nil
	}
	if s.situation().nodeStatus().disowns(got.Store) {
		return nil
	}
	if s.survivor.Swap(&got.Survivor) == nil && id.Cluster == 0 {
		s.logger.Warn("a read replica has the data of a store in whose place this empty disk is", "replica", got.Survivor)
	}
	if id.Cluster == 0 || id.Contested {
		return nil // the next decision has it
	}
	if err := s.store.UpdateIdentity(func(id *datadir.Identity) { id.Contested = true }); err != nil {
		return err
	}
	return ErrContested
}
