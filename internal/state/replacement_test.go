package state

import (
	"errors"
	"fmt"
	"slices"
	"testing"
)

func heirOf(old, id uint64, while Replacement) MemberChange {
	heir := Member{ID: id, Name: fmt.Sprint("n", id), PeerURLs: []string{fmt.Sprint("http://n", id)}}
	return MemberChange{Kind: MemberAddHeir, ID: old, Member: heir, While: while}
}

func TestAStepThatWasDecidedForAnotherReplacementIsRefused(t *testing.T) {
	members := roster{{ID: 1}, {ID: 2}, {ID: 3}}
	for i, step := range []struct {
		change MemberChange
		err    error
		after  Replacement
	}{
		{heirOf(3, 4, Replacement{}), nil, Replacement{3, 4}},
		{heirOf(3, 5, Replacement{}), ErrReplacementChanged, Replacement{3, 4}},
		{heirOf(2, 5, Replacement{3, 4}), ErrReplacementChanged, Replacement{3, 4}},
		{heirOf(3, 5, Replacement{3, 4}), nil, Replacement{3, 5}},
		{MemberChange{Kind: MemberRemove, ID: 3, While: Replacement{3, 4}}, ErrReplacementChanged, Replacement{3, 5}},
		{MemberChange{Kind: MemberReplace, ID: 3, Member: Member{ID: 6}}, nil, Replacement{6, 5}},
		{MemberChange{Kind: MemberPromote, ID: 5, While: Replacement{6, 5}}, nil, Replacement{6, 5}},
		{heirOf(6, 7, Replacement{6, 5}), ErrReplacementChanged, Replacement{6, 5}},
		{MemberChange{Kind: MemberRemove, ID: 6, While: Replacement{6, 5}}, nil, Replacement{}},
		{MemberChange{Kind: MemberRemove, ID: 5, While: Replacement{6, 5}}, ErrReplacementChanged, Replacement{}},
	} {
		next, err := slices.Clone(members).changed(step.change)
		if err == nil {
			members = next
		}
		if got := ReplacementIn(members); !errors.Is(err, step.err) || got != step.after {
			t.Fatalf("step %d gives %v and leaves %v, want %v and %v", i, err, got, step.err, step.after)
		}
	}
	if len(members) != 3 || !Lists(members, 5) {
		t.Errorf("the members are %v", members)
	}
}

func TestAPlaceRemembersItsFirstHolderAndItsLatest(t *testing.T) {
	members := roster{{ID: 1, Name: "n1"}}
	for id := uint64(2); id < 20; id++ {
		promote, remove := MemberChange{Kind: MemberPromote, ID: id}, MemberChange{Kind: MemberRemove, ID: id - 1}
		for _, change := range []MemberChange{heirOf(id-1, id, Replacement{}), promote, remove} {
			var err error
			if members, err = members.changed(change); err != nil {
				t.Fatal(err)
			}
		}
	}
	if got := members[0].Formerly; len(got) != mostHolders || got[0].Name != "n1" || got[mostHolders-1].Name != "n18" {
		t.Errorf("the holders are %v", got)
	}
}
