package watch

import (
	"cmp"
	"slices"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// An encoder writes events as they appear inside a WatchResponse, and keeps its first error.
type encoder struct {
	reader backend.Reader // holds the events' previous versions
	writer state.EventEncoder
	// previousRead counts the events whose previous versions have been read.
	previousRead int

	// Or else an excerpt has them encoded.
	lent   *excerpt
	place  int    // of the next one
	copied []byte // that event, once measured

	err error
}

func (e *encoder) append(b []byte, event state.Event, withPrevious bool) []byte {
	return e.appendMeasured(slices.Grow(b, e.measure(event, withPrevious)))
}

// measure returns how many bytes appendMeasured will add for the event.
func (e *encoder) measure(event state.Event, withPrevious bool) int {
	if e.lent != nil {
		_, e.copied = e.lent.encoded(e.place, withPrevious)
		return len(e.copied)
	}
	var previousIn backend.Reader
	if withPrevious {
		previousIn = e.reader
		e.previousRead++
	}
	size, err := e.writer.Measure(event, previousIn)
	e.fail(err)
	return size
}

func (e *encoder) appendMeasured(b []byte) []byte {
	if e.lent != nil {
		return append(b, e.copied...)
	}
	return e.writer.Append(b)
}

func (e *encoder) fail(err error) { e.err = cmp.Or(e.err, err) }
