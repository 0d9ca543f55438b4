package fork

// A disk that was set aside for another reason, as a copy is, may be the only one with a lost write.

import (
	"context"
	"slices"
	"sync"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// SetAside returns the histories of the disks that were set aside. A replica with no file cannot test those itself,
// since it lacks the operator's choices, and yet it passes clients' calls on. So it sends them with each request for
// a place or a feed, and the answerer meets them before it consents.
func (e *Examiner) SetAside() (sides []Side) {
	for _, former := range e.formerDisks() {
		if !former.Blank {
			sides = append(sides, former.Side)
		}
	}
	return sides
}

// formerDisks reads the disks that were set aside, at the first call.
func (e *Examiner) formerDisks() []setAsideSide {
	e.former.mu.Lock()
	defer e.former.mu.Unlock()
	if e.former.read {
		return e.former.sides
	}
	e.former.read = true
	for _, disk := range e.Store.Dir.Disks() {
		if disk == e.Store.Dir.Live() {
			continue
		}
		if former, ok := e.readSetAside(disk); ok {
			e.former.sides = append(e.former.sides, former)
		}
	}
	return e.former.sides
}

// setAsideSides keeps what has been read. No disk is set aside while an Examiner runs.
type setAsideSides struct {
	mu    wait.Mutex
	read  bool
	sides []setAsideSide
}

// speakForAll runs speakFor on each disk that was set aside.
func (e *Examiner) speakForAll(ctx context.Context) {
	var tasks sync.WaitGroup
	for _, former := range e.formerDisks() {
		tasks.Go(func() { e.speakFor(ctx, former) })
	}
	tasks.Wait()
}

// speakFor tests a disk that was set aside, and passes on its marks. Until this replica
// has a file again, it shows that disk to the members. After that it tests the disk itself.
func (e *Examiner) speakFor(ctx context.Context, former setAsideSide) {
	if !e.showWhile(ctx, former, func() bool { return e.Store.Identity().Cluster == 0 }) {
		return
	}
	if former.Cluster != e.Store.Identity().Cluster {
		return
	}
	if !former.givenUp {
		e.addMarks(former.Marks...)
	}
	// Those who admitted it may yet be rolled back, and would then send it no file.
	// A read replica's searches show the disk.
	if e.Raft != nil && !former.Blank {
		e.showWhile(ctx, former, func() bool { return e.Store.Applier.Applied() == 0 })
	}
	if e.Store.Applier.Await(ctx, 1) == nil {
		e.Meet(former.Side)
	}
}

// showWhile keeps sending a disk's side to its members and to those in the settings.
// It reports false if ctx ends first.
func (e *Examiner) showWhile(ctx context.Context, former setAsideSide, needed func() bool) bool {
	for needed() {
		var exchanges sync.WaitGroup
		for _, to := range e.othersAt(slices.Concat(former.URLs, e.Configured)) {
			exchanges.Go(func() { _, _ = e.exchange(ctx, to, former.Side) }) // the next round tries again
		}
		exchanges.Wait()
		for range spreadInterval / reviewInterval {
			if needed() && !wait.Sleep(ctx, reviewInterval) {
				return false
			}
		}
	}
	return true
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

// A setAsideSide is that of a disk which was set aside. One that was given up shows only its marks.
type setAsideSide struct {
	Side
	givenUp bool
}

func (e *Examiner) readSetAside(disk datadir.Disk) (former setAsideSide, ok bool) {
	id, err := disk.Identity()
	if err != nil || id.Cluster == 0 {
		return former, false
	}
	// On release 5, a disk that was kept had given way by that release's rules.
	former.givenUp = id.GivenUp || id.Keep && id.Version < state.ChoicesSince
	former.Standing = Standing{
		Cluster: id.Cluster, Member: id.Member, Since: id.Since, Replica: e.Name + " (its quarantined disk)",
		URLs: urlsOf(e.URLs, id.Members), Marks: id.Marks, SetAside: true,
	}
	cluster, history, err := disk.History()
	if err == nil {
		former.Choice, former.Revision, err = disk.LastChoice()
	}
	if err == nil {
		former.Store, former.Lineage, err = disk.Lineage()
	}
	if err != nil || cluster != id.Cluster || former.givenUp {
		former.Blank = true
		return former, len(id.Marks) > 0
	}
	former.setHistory(history)
	return former, true
}
