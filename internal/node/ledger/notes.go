package ledger

import (
	"slices"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
)

const (
	// notesBytes holds a quarter of a million notes. A memory limit makes it less.
	notesBytes = 8 << 20
	noteBytes  = 32
	chunkNotes = 2048
)

// A note is one stamped command that was applied. It has no pointer, so the collector never reads one.
type note struct {
	index, batch uint64
	revision     int64
	place        uint32
	plain        state.Plain
}

func (n *note) result() state.Result {
	return state.Result{Index: n.index, Revision: n.revision, Plain: n.plain}
}

// notes have every stamped command after an index, in the log's order.
type notes struct {
	after  uint64
	chunks [][]note
}

func (n *notes) add(more []note) {
	for len(more) > 0 {
		if len(n.chunks) == 0 || len(n.chunks[len(n.chunks)-1]) == chunkNotes {
			n.addChunk()
		}
		last := &n.chunks[len(n.chunks)-1]
		fit := min(chunkNotes-len(*last), len(more))
		*last, more = append(*last, more[:fit]...), more[fit:]
	}
}

func (n *notes) addChunk() {
	if int64(len(n.chunks))*chunkNotes*noteBytes >= memory.Budget(notesBytes) {
		n.after = n.chunks[0][chunkNotes-1].index
		n.chunks = slices.Delete(n.chunks, 0, 1)
	}
	n.chunks = append(n.chunks, make([]note, 0, chunkNotes))
}

// since returns chunks that have every note after an index.
func (n *notes) since(index uint64) [][]note {
	first := len(n.chunks)
	for first > 0 && n.chunks[first-1][len(n.chunks[first-1])-1].index > index {
		first--
	}
	return slices.Clone(n.chunks[first:])
}
