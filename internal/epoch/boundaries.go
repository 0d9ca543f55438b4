package epoch

// Before cluster version 4, the storage file records no epochs. Each replica keeps term boundaries beside
// its file instead, and sends them with an offer of that file. Version 3's builds read the same form.

import "slices"

// A TermBoundary is a committed entry that ends or begins a term.
type TermBoundary struct{ Index, Term uint64 }

// keptBoundaries covers the last 128 leaders.
const keptBoundaries = 256

// TermBoundaries returns those of the committed epochs from before any had an ID, oldest first.
func (h History) TermBoundaries() (all []TermBoundary) {
	epochs := h.Through(h.Committed).Epochs
	for i := 1; i < len(epochs) && epochs[i-1].ID == 0 && epochs[i].ID == 0; i++ {
		all = append(all, TermBoundary{epochs[i].First - 1, epochs[i-1].Term}, TermBoundary{epochs[i].First, epochs[i].Term})
	}
	return all[max(len(all)-keptBoundaries, 0):]
}

// Recall extends the history backwards, for as long as the term boundaries leave no gap. They are in order.
func (h History) Recall(boundaries []TermBoundary) History {
	if len(h.Epochs) == 0 || len(h.Epochs) >= Kept || h.Epochs[0].ID != 0 {
		return h
	}
	h.Epochs = slices.Clone(h.Epochs)
	for _, l := range slices.Backward(boundaries) {
		switch oldest := &h.Epochs[0]; {
		case l.Index == 0 || l.Index >= oldest.First:
		case l.Term == oldest.Term:
			oldest.First = l.Index
		case l.Term < oldest.Term && l.Index == oldest.First-1:
			h.Epochs = slices.Insert(h.Epochs, 0, Epoch{First: l.Index, Term: l.Term})
		}
	}
	return h
}
