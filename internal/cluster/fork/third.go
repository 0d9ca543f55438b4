package fork

// A member of the third release names no history and exchanges no sides. A fork from it shows
// only where it takes itself for a member, and this disk has no trace of it.

import "fmt"

// MeetStranger reports whether an unlisted member, which says that it was listed at the index since, is of another history.
// A sole voter then gives way, as it does to a side that it never knew. Any other member could as well be on the original side.
func (e *Examiner) MeetStranger(member, since uint64) bool {
	own, err := e.sideWith(true) // the store is told of a failed read
	if err != nil || !own.hasNoTraceOf(side{Member: member, Since: since}) {
		return false
	}
	switch name := fmt.Sprintf("%x", member); {
	case !own.Working: // its file may only be behind its log
	case own.alone():
		e.Stop(givingWay(side{Name: name}))
	default:
		e.Store.ReportFork(name)
	}
	return true
}
