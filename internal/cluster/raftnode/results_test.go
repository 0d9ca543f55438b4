package raftnode

import (
	"fmt"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

func TestAProposalThatWasOverwrittenHereAndWinsElsewhereGetsItsResult(t *testing.T) {
	first, second := newProposal(2, 10, 2), newProposal(4, 10, 1)
	all := proposals{first, second}
	run := []apply.Entry{{Index: 10, Term: 2, Command: storetest.Put(1)}, {Index: 11, Term: 5}}
	all.match(run, new(commitSpeed))
	run[0].Done(state.Result{Index: 10})
	<-first.complete
	<-second.complete
	storetest.Equal(t, "the outcomes", fmt.Sprint(first.results[0].Err, first.results[1].Err, second.results[0].Err), fmt.Sprint(nil, ErrNotLeader, ErrNotLeader))
	storetest.Equal(t, "entries that still wait", all.entries(), 0)
}

func TestAFileRefusesOnlyTheProposalsThatItShutsOut(t *testing.T) {
	file := epoch.History{Epochs: []epoch.Epoch{{First: 5, Term: 2}, {First: 11, Term: 4}}, Committed: 20, Last: 20}
	for name, c := range map[string]struct {
		file        epoch.History
		term, first uint64
		want        [2]error
	}{
		"across the change of leaders": {file, 2, 10, [2]error{errUnknown, ErrNotLeader}},
		"across the file's end":        {file, 2, 20, [2]error{ErrNotLeader, ErrNotLeader}},
		"in the file's last term":      {file, 4, 20, [2]error{errUnknown, errUnknown}},
		"in a forgotten epoch":         {file, 1, 4, [2]error{errUnknown, ErrNotLeader}},
		"in a file with no epochs":     {epoch.Entry(20, 4, 0), 2, 12, [2]error{errUnknown, errUnknown}},
	} {
		p := newProposal(c.term, c.first, 2)
		(&proposals{p}).skip(c.file)
		<-p.complete
		storetest.Equal(t, name, [2]error{p.results[0].Err, p.results[1].Err}, c.want)
	}
}

func TestAStampedCommandIsProposedOnlyInItsScope(t *testing.T) {
	in := func(term, after uint64) state.Command {
		return storetest.Put(1).AppendStamped(nil, state.Stamp{Scope: state.Scope{Term: term, After: after}})
	}
	var entries []*raftpb.Entry
	for _, command := range []state.Command{
		storetest.Put(1), in(3, 5), in(2, 5), in(4, 5), in(3, 11),
		state.Close(state.Scope{Term: 3, After: 5}), in(3, 4), in(3, 5), in(3, 6),
	} {
		entries = append(entries, &raftpb.Entry{Data: command})
	}
	admitted, refused := new(scopes).sift(entries, 3, 10)
	storetest.Equal(t, "the count admitted, and the places refused", fmt.Sprint(len(admitted), refused), "4 [2 3 4 6 7]")
}
