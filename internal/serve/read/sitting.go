package read

import (
	"sync"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A sitting is a pinned view, and the memory for answering small reads from it one after another.
type sitting struct {
	view   *backend.View
	glance backend.Glance // may be read after lookAhead
	reply  state.KeyReply
}

var sittings = sync.Pool{New: func() any { return new(sitting) }}

// sitAt takes over the view's pin.
func sitAt(view *backend.View) *sitting {
	s := sittings.Get().(*sitting)
	s.view = view
	return s
}

// lookAhead finds the keys of n reads together, and then their records, as far as they are in memory.
func (s *sitting) lookAhead(n int, key func(i int) []byte) {
	s.glance.Begin(s.view, schema.IndexBucket, n, key)
	state.ExpectValues(s.view, s.glance.Stored)
}

func (s *sitting) end() {
	s.glance.End()
	s.view.Release()
	s.view = nil
	sittings.Put(s)
}
