package watch

import (
	"slices"
	"time"

	"github.com/swapline/swapline/internal/memory"
)

// A shelf holds the excerpts that were borrowed lately. The hub reads them as it reads the file: when
// a watcher has room. So a client's pace, and not the peer's, decides when an event is sent.
type shelf struct {
	// ledger is charged with an excerpt until it has left the shelf and every stream has sent it.
	ledger   ledger
	limit    int
	excerpts []*excerpt // in order of arrival
	// needsPrevious hides the excerpts that lack previous values.
	needsPrevious func() bool
	// reminder has what is left tidied again, since a hub without streams has nothing else to wake it.
	reminder *time.Timer
}

func (s *shelf) init(pool *memory.Pool, needsPrevious func() bool, remind func()) {
	s.ledger.account, s.limit, s.needsPrevious = pool.NewAccount(), int(memory.Budget(shelfBytes)), needsPrevious
	s.reminder = time.AfterFunc(shelfLife, remind)
	s.reminder.Stop()
}

// hasRoom reports whether streams may keep more excerpts in memory. Any goroutine may ask.
func (s *shelf) hasRoom() bool { return s.ledger.isUnder(crowdBytes) }

// hasRoomToSpare reports whether they may also keep many each. Clients that stop reading leave half for the others.
func (s *shelf) hasRoomToSpare() bool { return s.ledger.isUnder(crowdBytes / 2) }

func (s *shelf) usable(yield func(*excerpt) bool) {
	for _, x := range s.excerpts {
		if (x.hasPrevious || !s.needsPrevious()) && !yield(x) {
			return
		}
	}
}

// at returns an excerpt that has a revision, or nil.
func (s *shelf) at(revision int64) *excerpt {
	for x := range s.usable {
		if x.from <= revision && revision <= x.through {
			return x
		}
	}
	return nil
}

// put adds an excerpt, up to where another takes over. So a large revision, which ends its excerpt, is held once.
func (s *shelf) put(x *excerpt) {
	if other := s.at(x.through); other != nil {
		if other.from <= x.from {
			x.use()
			return
		}
		x.endBefore(other.from)
	}
	x.frame().chargeTo(&s.ledger).holders.Add(1)
	x.touched, s.excerpts = time.Now(), append(s.excerpts, x)
}

// tidy drops what is useless or stale, and then the oldest that have been used while there are too many.
func (s *shelf) tidy(useless func(*excerpt) bool) {
	bytes, count := 0, len(s.excerpts)
	for _, x := range s.excerpts {
		bytes += cap(x.frame().bytes)
	}
	s.drop(func(x *excerpt) bool {
		surplus := count > shelfExcerpts || bytes > s.limit && x.onReach == nil
		if x.isLarge() && x.isHeld() || !surplus && !useless(x) && time.Since(x.touched) < shelfLife {
			return false
		}
		bytes, count = bytes-cap(x.frame().bytes), count-1
		return true
	})
	if len(s.excerpts) > 0 {
		s.reminder.Reset(shelfLife)
	}
}

func (s *shelf) drop(unwanted func(*excerpt) bool) {
	s.excerpts = slices.DeleteFunc(s.excerpts, func(x *excerpt) bool {
		if !unwanted(x) {
			return false
		}
		x.reach(false)
		x.release()
		return true
	})
}

func (s *shelf) clear() {
	for _, x := range s.excerpts {
		x.release()
	}
	s.excerpts = nil
	s.reminder.Stop()
}

func (x *excerpt) use() {
	x.touched = time.Now()
	x.reach(true)
}

// reach lets the excerpt's request fetch another.
func (x *excerpt) reach(used bool) {
	if x.onReach != nil {
		x.onReach(used)
		x.onReach = nil
	}
}

// isHeld reports whether a stream has yet to send from the excerpt.
func (x *excerpt) isHeld() bool {
	return slices.ContainsFunc(x.forms[:], func(c *chunk) bool { return c != nil && c.holders.Load() > 1 })
}

func (x *excerpt) release() {
	for _, c := range x.forms {
		if c != nil {
			c.release()
		}
	}
}
