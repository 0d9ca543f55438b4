package state

import (
	"iter"
	"slices"

	"github.com/swapline/swapline/internal/storage/backend"
)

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

// ExpectValues makes it cheaper to read the values that some entries of the index lead to.
func ExpectValues(view *backend.View, indexEntries iter.Seq[[]byte]) {
	records := make([]backend.RecordID, 0, backend.MostExpected)
	for entry := range indexEntries {
		if len(entry) >= locatorBytes {
			records = append(records, decodeLocator(entry).id())
		}
		if len(records) == backend.MostExpected {
			view.Expect(records)
			records = records[:0]
		}
	}
	view.Expect(records)
}

// expectVersions is ExpectValues for the keys of a small list.
func expectVersions(view *backend.View, versions []sizedVersion) {
	records := make([]backend.RecordID, 0, backend.MostExpected)
	for some := range slices.Chunk(versions, backend.MostExpected) {
		records = records[:0]
		for i := range some {
			records = append(records, some[i].at.id())
		}
		view.Expect(records)
	}
}
