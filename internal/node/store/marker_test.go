package store_test

import (
	"context"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// applyNext applies one entry that the log does not get.
func applyNext(t *testing.T, d storetest.Disk, term uint64, command state.Command) {
	index := d.Applier.Applied() + 1
	d.Applier.Enqueue([]apply.Entry{{Index: index, Term: term, Command: command}}, func([]state.Member) {})
	must(t, d.Applier.Await(t.Context(), index))
}

func mayList(d storetest.Disk) bool {
	impatient, cancel := context.WithCancel(context.Background())
	cancel()
	return d.AwaitMarker(impatient, d.Applier.Applied()) == nil
}

// The file ends with a promotion, or with up to two leaders' first entries after it.
//
// Promises: member-5.
func TestAFileThatEndsBeforeAChangesMarkerIsNotListed(t *testing.T) {
	for leaders := range uint64(3) {
		members := []state.Member{self, {ID: 2, Learner: true}}
		donor, term := storetest.Found(t, store.Retention{}, members...), 2+leaders
		applyNext(t, donor, 2, state.ChangeMembers(state.Server, state.MemberChange{Kind: state.MemberPromote, ID: 2}))
		for i := range leaders {
			applyNext(t, donor, 3+i, nil)
		}
		d := storetest.Found(t, store.Retention{}, members...)
		must(t, d.Swap(t.Context(), d.StageFrom(t, donor)))
		if mayList(d) {
			t.Errorf("after %d elections, the swap let the change be listed", leaders)
		}
		d, err := reopen(t, d)
		must(t, err)
		if mayList(d) {
			t.Errorf("after %d elections, a restart let the change be listed", leaders)
		}

		next := d.LastIndex() + 1
		d.Log.Append([]*raftpb.Entry{{Index: &next, Term: new(term + 1)}}, nil)
		storetest.Equal(t, "the change that it would mark as leader", d.UnmarkedChange(next), 2)

		applyNext(t, donor, term, nil)
		must(t, d.Swap(t.Context(), d.StageFrom(t, donor)))
		storetest.Equal(t, "a file with the marker may be listed", mayList(d), true)
		applyNext(t, donor, term+1, nil)
		must(t, d.Swap(t.Context(), d.StageFrom(t, donor)))
		storetest.Equal(t, "so may one from a later election", mayList(d), true)
	}
}
