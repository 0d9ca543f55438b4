package state

import "github.com/swapline/swapline/internal/storage/backend"

// ExpectPrevious makes it cheaper to read the previous values of the first few events, and returns how many those are.
func ExpectPrevious(view *backend.View, events []Event) (count int) {
	events = events[:min(len(events), backend.MostExpected)]
	records := make([]backend.RecordID, 0, backend.MostExpected)
	for _, e := range events {
		if e.previous.revision != 0 && e.undo == nil {
			records = append(records, e.previous.id())
		}
	}
	view.Expect(records)
	return len(events)
}
