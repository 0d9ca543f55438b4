package watch

import (
	"slices"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/storage/backend"
)

// grace keeps a few views for a moment, for peers whose next request a compaction would otherwise overtake.
type grace struct {
	mu    sync.Mutex
	views []*graceView // oldest first
	ended bool
}

type graceView struct {
	*backend.View
	released func()
}

// Compacting is called while the published view is the last before a compaction, if partial replicas are being fed.
// Their outside watchers are always a moment behind. It calls released once it has let go of that view.
func (l *Lender) Compacting(released func()) {
	time.AfterFunc(graceTime, l.grace.keep(l.pin(), released))
}

// keep takes over a view until drop is called, if there is room.
func (g *grace) keep(view *backend.View, released func()) (drop func()) {
	kept := &graceView{view, released}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.ended || len(g.views) == mostGrace {
		kept.release()
	} else {
		g.views = append(g.views, kept)
	}
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if i := slices.Index(g.views, kept); i >= 0 {
			kept.release()
			g.views = slices.Delete(g.views, i, i+1)
		}
	}
}

func (v *graceView) release() {
	v.Release()
	v.released()
}

func (g *grace) end() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, view := range g.views {
		view.release()
	}
	g.views, g.ended = nil, true
}

// pin returns the oldest view that has a revision, or else the newest.
func (g *grace) pin(revision int64, newest func() *backend.View) *backend.View {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, view := range g.views {
		if view.Mark().Floor <= revision && revision <= view.Mark().Revision {
			view.Retain()
			return view.View
		}
	}
	return newest()
}
