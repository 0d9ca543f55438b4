package fork

// A disk that was set aside for another reason, as a copy is, may be the only one with a lost write. So:
//
//  1. A replica looks for its cluster only once it has read every such disk, as far as damage allows.
//  2. Until it has a file to compare them with, it shows them to others.
//  3. It serves nobody while nobody has compared them ([store.Store.Unjudged]), and deletes none before it has.

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// A setAsideSide is that of a disk which was set aside. One that was given up is blank, and shows only its marks.
type setAsideSide struct {
	Side
	givenUp bool
}

// ReadSetAside reads the disks that were set aside, and tries again for as long as the system fails that.
// It comes before Run, and before any request for a place or a feed. It reports false if ctx ends first.
func (e *Examiner) ReadSetAside(ctx context.Context) bool {
	reminders := rate.Sometimes{Interval: reminderInterval}
	sides, err := e.readAll()
	for ; err != nil; sides, err = e.readAll() {
		reason := err
		e.unreadable.Store(&reason)
		e.Store.SetScrutiny(store.Unreadable)
		reminders.Do(func() { e.Logger.Error("refusing clients", "reason", reason) })
		if !wait.Sleep(ctx, rereadInterval) {
			return false
		}
	}
	e.former.Store(&sides)
	e.unreadable.Store(nil)
	if len(sides) > 0 {
		e.Store.SetScrutiny(store.Shown)
	} else {
		e.Store.SetScrutiny(store.Compared)
	}
	return true
}

func (e *Examiner) readAll() (sides []setAsideSide, _ error) {
	for _, disk := range e.Store.Dir.Disks() {
		if disk == e.Store.Dir.Live() || !disk.Exists() {
			continue
		}
		account, err := disk.Account()
		if err != nil {
			return nil, fmt.Errorf("cannot read the quarantined disk, which may have writes that the cluster lacks: %w. "+
				"Mend that, or move %s out of the data directory to go on without comparing it", err, disk)
		}
		if account.Unknown != nil {
			e.Logger.Warn("part of the quarantined disk cannot be compared with the cluster's history, so it will be kept",
				"path", disk, "reason", account.Unknown)
		}
		sides = append(sides, e.sidesOf(account)...)
	}
	return sides, nil
}

// sidesOf returns one side for each history of a disk. A disk with none still has one, if that has anything to show.
func (e *Examiner) sidesOf(disk datadir.Account) (sides []setAsideSide) {
	id := disk.Identity
	// On release 5, a disk that was kept had given way by that release's rules.
	former := setAsideSide{givenUp: id.GivenUp || id.Keep && id.Version < state.ChoicesSince}
	former.Standing = Standing{
		Cluster: disk.Cluster, Member: id.Member, Since: id.Since, Replica: e.Name + " (its quarantined disk)",
		Revision: disk.Revision, URLs: urlsOf(e.URLs, disk.Members), Choice: disk.Choice, Marks: id.Marks, SetAside: true,
	}
	if disk.Cluster == 0 {
		return nil
	}
	if !former.givenUp {
		former.Store, former.Lineage = disk.Store, disk.Lineage
		for _, history := range disk.Histories {
			side := former
			side.setHistory(history)
			sides = append(sides, side)
		}
	}
	former.Blank = true
	if len(sides) == 0 && (len(id.Marks) > 0 || len(former.Lineage.Replaces) > 0) {
		sides = append(sides, former)
	}
	return sides
}

func (e *Examiner) formerSides() []setAsideSide {
	if sides := e.former.Load(); sides != nil {
		return *sides
	}
	return nil
}

// SetAside returns the sides of the disks that were set aside. A replica with no file cannot test those itself,
// since it lacks the operator's choices, and yet it passes clients' calls on. So it sends them with each request for
// a place or a feed, and the answerer meets them before it consents.
func (e *Examiner) SetAside() (sides []Side) {
	for _, former := range e.formerSides() {
		if !former.givenUp {
			sides = append(sides, former.Side)
		}
	}
	return sides
}

// judgeSetAside shows the disks that were set aside to others, until the live one has got far enough to judge them.
// Those who have consented may yet be rolled back, and would then send no file.
func (e *Examiner) judgeSetAside(ctx context.Context) {
	var showing sync.WaitGroup
	defer showing.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, former := range e.formerSides() {
		showing.Go(func() { e.keepShowing(ctx, former) })
	}
	for judged, _ := e.meetSetAside(); !judged; judged, _ = e.meetSetAside() {
		if !wait.Sleep(ctx, reviewInterval) {
			return
		}
	}
	e.Store.SetScrutiny(store.Compared)
}

// meetSetAside compares the disks that were set aside with the live one, and takes over their marks.
// It reports whether that has settled anything of each, and whether all are of this history.
func (e *Examiner) meetSetAside() (judged, fit bool) {
	judged, fit = true, true
	for _, former := range e.formerSides() {
		if former.Cluster == e.Store.Identity().Cluster && !former.givenUp {
			e.addMarks(former.Marks...)
		}
		switch {
		case e.Store.Applier.Applied() == 0:
			judged = false
		case !former.givenUp:
			own := e.Meet(former.Side)
			judged = judged && own.CanJudge(former.Side)
			// A choice compacts the digests, which may be all that told the two apart.
			fit = fit && !own.Conflict && !former.givenUpBy(own)
		}
	}
	return judged, judged && fit
}

// SetAsideFits reports whether every disk that was set aside is known to be of the live one's history.
func (e *Examiner) SetAsideFits() bool {
	_, fit := e.meetSetAside()
	return fit && e.former.Load() != nil
}

// keepShowing sends a disk's side to its members and to those in the settings, while the replica has no file.
func (e *Examiner) keepShowing(ctx context.Context, former setAsideSide) {
	for e.Store.Applier.Applied() == 0 && (!former.givenUp || e.Store.Identity().Cluster == 0) {
		var exchanges sync.WaitGroup
		for _, to := range e.othersAt(slices.Concat(former.URLs, e.Configured)) {
			exchanges.Go(func() { _, _ = e.exchange(ctx, to, former.Side) }) // the next round tries again
		}
		exchanges.Wait()
		if !wait.Sleep(ctx, e.spreadPause()) {
			return
		}
	}
}

// spreadPause is the time between two rounds of telling others.
func (e *Examiner) spreadPause() time.Duration {
	if e.Raft == nil { // there can be thousands of read replicas, and their searches for an upstream do the same
		return patrolInterval
	}
	return spreadInterval
}

// markIfLater stops this replica over a disk of a cluster that has replaced its own, as a restore's does.
// That disk's replica is about to join the earlier cluster, so it will not object as package join has others do.
func (e *Examiner) markIfLater(former Side) {
	if !former.SetAside || former.Store != e.Store.StoreID() {
		return
	}
	own := e.Store.Lineage()
	isOwn := func(name epoch.Name) bool { return name.Cluster == own.Name.Cluster }
	cameFromOwn := slices.ContainsFunc(former.Lineage.Replaces, isOwn)
	if cameFromOwn && former.Lineage.Towards(own) == state.Rivals && e.mostMembersAt(former.URLs) {
		e.addMarks(datadir.Mark{
			Name: former.Lineage.Name, Foreign: true, Replica: former.Replica, Revision: former.Revision, URLs: former.URLs,
		})
	}
}

// mostMembersAt tells a cluster that has another's places from one whose backup was only restored elsewhere.
func (e *Examiner) mostMembersAt(urls []string) bool {
	members, _, _ := e.Store.Members() // the store is told of a failed read
	count := 0
	for _, m := range members {
		if peer.Overlap(m.PeerURLs, urls) {
			count++
		}
	}
	return 2*count > len(members)
}
