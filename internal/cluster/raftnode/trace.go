package raftnode

import (
	"slices"

	"github.com/swapline/swapline/internal/cluster/proof"
	"github.com/swapline/swapline/internal/wait"
)

// A trace is what the peers remember an unproven run by. Another machine may have a counter
// that is level with the disk as it was, and would prove it after a revert. It is used inside drive.
type trace struct {
	node *Node
	// counter is what the log's is raised to, or zero until then.
	counter uint64
	// told has the peers that know of that, and telling those that are being called.
	told, telling map[uint64]bool
	// waived is set once an operator, or a limit, has had the cluster go on without the absent voters.
	waived bool
}

func newTrace(n *Node) trace {
	return trace{node: n, told: map[uint64]bool{}, telling: map[uint64]bool{}}
}

// leave raises the log's counter, once in a run, and has the peers told.
func (t *trace) leave() {
	n := t.node
	if t.counter != 0 {
		return
	}
	t.counter = n.Store.Log.Counter() + proof.Unmatched
	n.Store.Log.Advance(t.counter)
	n.writer.syncSoon()
}

// known reports whether each majority of these voters has one that knows of this run.
func (t *trace) known(voters []uint64) bool {
	voice := func(id uint64) proof.Voice {
		if t.told[id] || id == t.node.id {
			return voiceOf(id == t.node.id)
		}
		return proof.Absent
	}
	return t.waived || proof.Suffices(voters, t.node.excusingVacant(voice))
}

// spread calls each peer that is not being called already, once the counter is synced.
func (t *trace) spread() {
	n := t.node
	if t.counter == 0 || n.Store.Log.Counter() < t.counter {
		return
	}
	peers := n.links.ids()
	for _, id := range peers {
		if t.telling[id] {
			continue
		}
		var others []uint64
		if t.told[id] { // it may reach those that this member does not
			others = slices.DeleteFunc(slices.Clone(peers), func(other uint64) bool { return t.told[other] })
		}
		if !t.told[id] || len(others) > 0 {
			t.telling[id] = true
			n.tasks.Go(func() { t.tell(id, others) })
		}
	}
}

// tell is called outside drive.
func (t *trace) tell(id uint64, others []uint64) {
	n := t.node
	told := n.runs.Tell(n.ctx, id, others)
	n.drive(func() {
		for _, id := range told {
			t.told[id] = true
		}
	})
	wait.Sleep(n.ctx, redialPause)
	n.drive(func() { t.telling[id] = false })
}
