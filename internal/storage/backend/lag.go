package backend

import (
	"time"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/storage/btree"
	"github.com/swapline/swapline/internal/wait"
)

// Clients wait for the log's syncs, and nobody waits for the file's. So when a heavy load finds the disk
// short, as in a swap, the file lags. Its writes wait in the kernel's memory (backlog.go), and its flushes
// end as drafts: readers see them, but no root names them. The log keeps their entries until a flush finds
// the disk caught up, and commits them all. See journal/decisions/storage/letting-the-file-lag.md.

// A lag may write this share of the memory that can cache files, and of the disk's free room. The log holds
// about as much again, and so may the file, since the room of its last commit cannot be reused meanwhile.
const lagMemoryShare, lagDiskShare = 8, 4

// allowLag says, before a flush, how much may be written from one commit to the next.
func (g *generation) allowLag() {
	var limit int64
	g.mayLag = g.base.isDraft() || g.mayBeginLag()
	if g.mayLag {
		l := g.handle.limits
		limit = min(l.lagBytes, memory.Cacheable()/lagMemoryShare, l.freeBytes(g.handle.opts.Dir)/lagDiskShare)
	}
	g.file.device.backlog.setLimit(limit)
}

// mayBeginLag reports whether the load is heavy, and no work is under way that needs commits.
func (g *generation) mayBeginLag() bool {
	engine := g.file.engine
	busy := engine.Purging() || engine.Draining() || g.cleaning.Excess > g.alarmingExcess()/2
	heavy := g.leeway.held > 0 || g.handle.opts.PretendHeavy
	return heavy && !busy && g.base.snapshot.Format() == btree.NewestFormat
}

// awaitDisk follows the writes of a flush, and reports whether to commit them. It waits for the disk to
// take them, but not once the next flush is due. A commit that somebody has asked for is always made.
func (g *generation) awaitDisk() (commit bool) {
	if g.pretendsToLag() {
		wait.Sleep(g.life, pretendedDiskWait)
		return false
	}
	short := g.file.device.backlog.short()
	look := time.NewTicker(lagLook)
	defer look.Stop()
	for began := time.Now(); !isClosed(short) && !g.commitAwaited(); {
		if g.ended() || g.nextFlushIsDue() || time.Since(began) >= g.handle.limits.diskWait {
			return false
		}
		select {
		case <-short:
		case <-look.C:
		}
	}
	return true
}

// pretendedDrafts come before each commit, with Options.PretendHeavy.
const pretendedDrafts = 2

func (g *generation) pretendsToLag() bool {
	return g.handle.opts.PretendHeavy && g.mayLag && g.base.drafts < pretendedDrafts && !g.commitAwaited()
}

func (g *generation) commitAwaited() bool {
	g.handle.mu.Lock()
	defer g.handle.mu.Unlock()
	return g.flushesAwaited > g.flushesCommitted || g.loan != nil
}

func (g *generation) nextFlushIsDue() bool {
	return g.handle.view.Load().upper.bytes >= min(g.flushBytes(), g.overlayLimit())
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
