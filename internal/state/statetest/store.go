// Package statetest runs the state machine on a real file without consensus, for
// tests of what is built on top of it.
package statetest

import (
	"context"
	"log/slog"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A Store plays the applier. It is safe for concurrent use.
type Store struct {
	*backend.Handle
	// Published, if set, hears of each batch before the next is applied.
	Published func(*backend.View, state.Effects)

	t        testing.TB
	mu       sync.Mutex
	index    uint64
	handover state.Handover
}

// New founds a store at the newest cluster version in a temporary directory, and closes it with the test.
func New(t testing.TB) *Store {
	t.Helper()
	return NewAt(t, compat.Newest)
}

// NewAt is New for a test of an older version's rules.
func NewAt(t testing.TB, version compat.Version) *Store {
	t.Helper()
	handle, err := backend.Open(backend.Options{
		Dir: t.TempDir(), Quota: 1 << 30, Sweep: state.Sweep, MayUpgrade: state.MayUpgradeFile,
		Fail:   func(err error) { t.Errorf("backend failed: %v", err) },
		Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := handle.Close(); err != nil {
			t.Error(err)
		}
	})
	batch := handle.Begin()
	if err := state.Found(batch, 1, []state.Member{{ID: 1, Name: "only"}}); err != nil {
		t.Fatal(err)
	}
	if err := state.SetClusterVersion(batch, version); err != nil {
		t.Fatal(err)
	}
	if err := state.BeginRecords(batch, 0); err != nil {
		t.Fatal(err)
	}
	s := &Store{Handle: handle, t: t, index: batch.Mark().Index}
	batch.Publish()
	return s
}

// Apply publishes the commands as one batch, and returns the last one's result.
// That is unfinished only if it began a job.
func (s *Store) Apply(commands ...state.Command) (result state.Result) {
	s.mu.Lock()
	defer s.mu.Unlock()
	<-s.Room()
	batch := s.Begin()
	var effects state.Effects
	for i, command := range commands {
		s.index++
		var err error
		if result, err = state.Apply(batch, s.index, 1, command, i == len(commands)-1, &effects); err != nil {
			s.t.Errorf("apply entry %d: %v", s.index, err)
		}
	}
	batch.Publish()
	view := s.Pin()
	defer view.Release()
	s.handover.Published(view, &effects, []state.Result{result})
	if s.Published != nil {
		s.Published(view, effects)
	}
	if result.BeganJob() {
		return result
	}
	return result.Finish(context.Background())
}

// Do applies the server's own requests as one batch. The last must succeed.
func (s *Store) Do(requests ...proto.Message) state.Result {
	s.t.Helper()
	commands := make([]state.Command, len(requests))
	for i, request := range requests {
		var err error
		if commands[i], err = state.Internal(request); err != nil {
			s.t.Errorf("encode %T: %v", request, err)
		}
	}
	result := s.Apply(commands...)
	if result.Err != nil {
		s.t.Errorf("%T: %v", requests[len(requests)-1], result.Err)
	}
	return result
}

// Revision returns the published revision.
func (s *Store) Revision() int64 {
	view := s.Pin()
	defer view.Release()
	return view.Mark().Revision
}
