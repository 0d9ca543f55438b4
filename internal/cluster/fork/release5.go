package fork

// Release 5 had no marks. It kept a wait for an operator, and that operator's word, in each member's identity file.
// Its replicas name their histories in greetings and in requests for feeds, and exchange no sides with this build.

import (
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
)

// lostOnRelease5 reports whether an operator gave this history up on release 5, in favour of the other.
// That word named only where the two had parted, so its time keeps it from covering a later fork from there.
func (s Side) lostOnRelease5(other Side) bool {
	if other.Loss.Accepted <= s.Loss.Accepted || s.Choice.Index != 0 {
		return false
	}
	if at := epoch.ForkPoint(s.History, other.History); at != 0 && s.History.At(at-1).First > other.Loss.Accepted {
		return false
	}
	opened := time.UnixMilli(s.History.At(s.History.Committed).Opened)
	return opened.Before(time.UnixMicro(other.Loss.Past))
}

// inheritLoss takes that word from a replica of the same history, so that it outlasts the members that heard it.
func (e *Examiner) inheritLoss(loss datadir.Loss) {
	if loss.Accepted <= e.Store.Identity().Loss.Accepted {
		return
	}
	err := e.Store.UpdateIdentity(func(id *datadir.Identity) { id.Loss = loss })
	if err != nil {
		e.Logger.Warn("cannot note a loss of writes that an operator has accepted", "error", err)
	}
}

// markStandoff turns release 5's wait for an operator into a mark.
func (e *Examiner) markStandoff() {
	rivals := e.Store.Identity().Rivals
	if len(rivals) == 0 {
		return
	}
	mark := e.Side().mark(false)
	mark.URLs = append(mark.URLs, rivals...)
	err := e.Store.AddMarks(mark)
	if err == nil {
		err = e.Store.UpdateIdentity(func(id *datadir.Identity) { id.Rivals = nil })
	}
	if err != nil {
		e.Logger.Warn("cannot save the mark of a conflict yet", "error", err)
	}
}

// SideOfRelease5 returns what is known of a replica that names only its history.
func SideOfRelease5(id peer.Identity, urls []string, history epoch.History) Side {
	standing := Standing{
		Cluster: id.Cluster, Member: id.Member, Replica: "a replica of release 5", URLs: urls, Blank: history.Last == 0,
	}
	return Side{Standing: standing, History: history}
}
