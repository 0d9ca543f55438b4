package fork

// A replica with no majority behind it can still show that this side has lost writes. To serve on would be to
// answer without them, and this side may have writes of its own by now. So its members stand off until an operator
// has chosen. They pass on both the loss and the choice, as the replica that showed it may reach only one of them.

import (
	"errors"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
)

// ErrLostWrites ends a replica's life, as ErrStandoff does.
var ErrLostWrites = errors.New("another replica has committed writes that this cluster has lost, so its voters were rolled back. " +
	"Restore the cluster from that replica's disk or, to go on without those writes and the history of keys, run `swapline resume --data-dir DIR` on one voter")

// MeetReadReplica takes the forked history of a read replica that has called this member while it had a
// majority. It reports whether the member stops over that, in which case the read replica is to keep to its own.
func (e *Examiner) MeetReadReplica(url string, theirs epoch.History) bool {
	own := e.Store.History()
	lost := max(epoch.LostIn(own, theirs), epoch.OverruledIn(own, theirs))
	return url != "" && e.standOffOver(lost, []string{url}) // an inquiry has no URL
}

// lostIn is [epoch.LostIn], for a side with a majority and a member that has none.
func (s side) lostIn(other side) uint64 {
	committed := other.History.Through(other.History.Committed)
	if !s.Working || other.Working || epoch.Compare(s.History, committed) != epoch.Forked {
		return 0
	}
	lost := epoch.LostIn(s.History, committed)
	if s.hasTheVotersOf(other) {
		return max(lost, epoch.OverruledIn(s.History, committed))
	}
	return lost
}

// hasTheVotersOf reports whether most of the other member's voters are on this side, and so have forgotten what they committed with it.
// That holds neither for the strays of a false history, nor for a copy of a member that is here.
// A sole voter shows nothing: it may be a first voter that was reverted, given a learner, and put right again.
func (s side) hasTheVotersOf(other side) bool {
	here := slices.DeleteFunc(other.voters(), func(m state.Member) bool { return !slices.Contains(s.Fellows, m.ID) })
	return len(here) > 1 && 2*len(here) > len(other.voters()) && !slices.Contains(s.Fellows, other.Member)
}

// standOffOver begins a standoff, unless there is no loss or an operator has put up with it.
func (e *Examiner) standOffOver(lost uint64, holders []string) bool {
	if lost <= e.Store.Identity().Loss.Accepted || len(holders) == 0 {
		return false
	}
	e.standOff(ErrLostWrites, func(id *datadir.Identity) { id.Rivals, id.Loss.Shown = holders, lost })
	return true
}

// hearFellow takes over what a member of the same history knows of a loss.
func (e *Examiner) hearFellow(own, fellow side) {
	switch {
	case own.Loss.Open() && fellow.Loss.Accepted >= own.Loss.Shown:
		if err := e.endStandoff(fellow.Loss.Past); err != nil {
			e.Stop(err)
		}
	case fellow.Loss.Open() && own.History.At(fellow.Loss.Shown).First != 0:
		e.standOffOver(fellow.Loss.Shown, fellow.Rivals)
	}
}

// InheritChoice takes over the last loss that a welcome peer knows to be accepted, so that the choice outlasts the members that stood off.
// The revision past that loss comes with it, as the peer may fail before the cluster has skipped there.
func (e *Examiner) InheritChoice(accepted uint64, past int64) error {
	if accepted <= e.Store.Identity().Loss.Accepted {
		return nil
	}
	return e.Store.UpdateIdentity(func(id *datadir.Identity) {
		if !id.Loss.Open() && accepted > id.Loss.Accepted { // a standoff ends in hearFellow
			id.Loss = datadir.Loss{Shown: accepted, Accepted: accepted, Past: past}
		}
	})
}

// revisionPastLoss goes by the time in microseconds, as a restore does, unless the store is ahead of that.
func (e *Examiner) revisionPastLoss() int64 {
	const blindRaise = 1_000_000_000
	view := e.Store.Backend.Pin()
	defer view.Release()
	switch clock, own := time.Now().UnixMicro(), view.Mark().Revision; {
	case e.Store.Version() < state.SkipsSince:
		return 0
	case own >= clock:
		return own + blindRaise
	default:
		return clock
	}
}
