package between

// The checks read the truth, and none of the lists.
const (
	checkKept     = "1: a read replica has dropped a write that no operator gave up"
	checkStops    = "2: the voters serve, though a read replica has shown them a write that no operator gave up"
	checkNoReason = "3: the voters have stopped for no reason"
)

// checkMeeting judges a verdict on a read replica's file.
func (m *model) checkMeeting(s *state, file, voters *image, decided verdict) {
	// Nothing tells a stray write from one that was made before the order, which gave it up.
	lost := file.writes &^ voters.writes &^ voters.givenUp &^ s.strayWrites
	switch decided {
	case giveWay:
		if lost != 0 {
			m.fail(checkKept)
		}
	case keepWaiting:
		// Of two clusters of older releases, only a descendant that remembers its past can tell which came first.
		canTell := file.recorded || file.past.has(voters.cluster) && !m.scenario.Forgetful
		if lost != 0 && canTell {
			m.fail(checkStops)
		}
	case stopBoth:
		// A founding that missed a read replica looks like a revert. One that knew of it must not, nor must an upgrade.
		if voters.overruled.has(file.order) || !s.reverted && !file.recorded {
			m.fail(checkNoReason)
		}
	}
}
