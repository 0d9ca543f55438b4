package state_test

import (
	"testing"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/statetest"
)

func TestAMoveIsKeptFromTheThirdVersionUntilTheMemberArrives(t *testing.T) {
	s := statetest.NewAt(t, compat.First)
	change := func(kind state.MemberChangeKind, url string, moved, want int64) {
		t.Helper()
		given := state.Member{PeerURLs: []string{url}, Moved: moved}
		result := s.Apply(state.ChangeMembers(state.Server, state.MemberChange{Kind: kind, ID: 1, Member: given}))
		if result.Err != nil || result.Members[0].Moved != want {
			t.Errorf("got %+v and %v, want a move at %d", result.Members, result.Err, want)
		}
	}
	s.Apply(state.RaiseVersion(compat.Second))
	change(state.MemberUpdate, "a", 1, 0)
	s.Apply(state.RaiseVersion(compat.Third))
	change(state.MemberUpdate, "b", 2, 2)
	change(state.MemberUpdate, "b", 3, 2)
	change(state.MemberPublish, "a", 0, 2)
	change(state.MemberPublish, "b", 0, 0)
}
