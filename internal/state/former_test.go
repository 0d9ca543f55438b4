package state_test

import (
	"reflect"
	"testing"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/statetest"
)

func TestFormerMembersAreRecordedFromTheFourthVersionOn(t *testing.T) {
	s := statetest.NewAt(t, compat.First)
	change := func(kind state.MemberChangeKind, id, next uint64) uint64 {
		return s.Apply(state.ChangeMembers(state.Server, state.MemberChange{Kind: kind, ID: id, Member: state.Member{ID: next}})).Index
	}
	s.Apply(state.RaiseVersion(compat.Third))
	change(state.MemberAdd, 0, 2)
	change(state.MemberReplace, 2, 3)
	want := state.Former{Since: s.Apply(state.RaiseVersion(compat.Fourth)).Index - 1, IDs: []uint64{3, 4}}
	change(state.MemberReplace, 3, 4)
	change(state.MemberReplace, 3, 4) // a repeat
	change(state.MemberRemove, 4, 0)
	want.Through = change(state.MemberRemove, 1, 0) // the last voter, which stays
	view := s.Pin()
	defer view.Release()
	if got, err := state.FormerMembers(view); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v, want %+v", got, err, want)
	}
}
