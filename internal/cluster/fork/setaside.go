package fork

// A disk that was set aside for another reason, as a copy is, may be the only one with a lost write.

import (
	"context"
	"slices"
	"sync"

	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// speakFor tests a disk that was set aside, if it exists, and passes on its marks. Until this replica
// has a cluster again, it shows that disk to the members. After that it tests the disk itself.
func (e *Examiner) speakFor(ctx context.Context, disk datadir.Disk) {
	former, ok := e.readSetAside(disk)
	if !ok {
		return
	}
	for e.Store.Identity().Cluster == 0 {
		var exchanges sync.WaitGroup
		for _, to := range e.othersAt(slices.Concat(former.URLs, e.Configured)) {
			exchanges.Go(func() { _, _ = e.exchange(ctx, to, former.Side) }) // the next round tries again
		}
		exchanges.Wait()
		for range spreadInterval / reviewInterval {
			if e.Store.Identity().Cluster == 0 && !wait.Sleep(ctx, reviewInterval) {
				return
			}
		}
	}
	if former.Cluster != e.Store.Identity().Cluster {
		return
	}
	if !former.givenUp {
		e.addMarks(former.Marks...)
	}
	if e.Store.Applier.Await(ctx, 1) == nil {
		e.Meet(former.Side)
	}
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
	if err != nil || cluster != id.Cluster || former.givenUp {
		former.Blank = true
		return former, len(id.Marks) > 0
	}
	former.setHistory(history)
	return former, true
}
