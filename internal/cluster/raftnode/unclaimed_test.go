package raftnode

import (
	"testing"

	"github.com/swapline/swapline/internal/cluster/proof"
	"github.com/swapline/swapline/internal/state"
)

// An heir stays a read replica, which opens no link, until a leader has committed its claim.
//
// Promises: reboot-3.
func TestUnprovenVotersWaitOnlyForTheLearnerThatTheirLogPromotes(t *testing.T) {
	for name, c := range map[string]struct {
		change state.Command
		waits  bool
	}{
		"its promotion":       {memberChange(state.MemberPromote, 4), true},
		"its claim":           {memberChange(state.MemberClaim, 4), false},
		"another's promotion": {memberChange(state.MemberPromote, 5), false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.drive(func() { r.members = append(r.trio, state.Member{ID: 4, Learner: true}) })
			r.hearChange(c.change, 1)
			r.connect(2, report{})
			r.connect(3, report{})
			r.drive(func() {
				if waits := !r.suffices(func(uint64) proof.Voice { return proof.Unproven }); waits != c.waits {
					t.Errorf("they wait: %v", waits)
				}
			})
		})
	}
}
