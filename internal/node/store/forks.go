package store

// A disk that has learned of a conflict between histories keeps marks of it: see package fork.

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// forks is what a disk knows of other histories.
type forks struct {
	mu wait.Mutex // orders changes of the marks
	// marks are the open ones. They hold even while they cannot be saved.
	marks atomic.Pointer[[]datadir.Mark]
	// marked has a token once a mark has been added.
	marked    wait.Signal
	seen      atomic.Bool
	reminders rate.Sometimes
}

func (f *forks) start(saved []datadir.Mark, metrics prometheus.Registerer) {
	f.marks.Store(&saved)
	f.marked = wait.NewSignal()
	f.seen.Store(len(saved) > 0)
	f.reminders.Interval = forkReminder
	metric.In(metrics).GaugeFunc("swapline_fork_seen", "1 if this replica has known of another history since it started.",
		func() float64 { return metric.Flag(f.seen.Load()) })
}

// Marks returns the open marks. The caller must not change them.
func (s *Store) Marks() []datadir.Mark { return *s.forks.marks.Load() }

// Forked reports whether there are any. The replica then refuses clients, and ends no lease.
func (s *Store) Forked() bool { return len(s.Marks()) > 0 }

// Marked wakes one goroutine after a mark has been added.
func (s *Store) Marked() <-chan struct{} { return s.forks.marked }

// AddMarks takes the marks that no choice in the file has named. They hold at once, whether or not they can be saved.
func (s *Store) AddMarks(marks ...datadir.Mark) error {
	if len(marks) == 0 { // as at nearly every beat and greeting
		return nil
	}
	return s.updateMarks(marks)
}

// ReviewMarks drops the marks that a choice in the file has named, and saves the rest if that is still to be done.
func (s *Store) ReviewMarks() error { return s.updateMarks(nil) }

// ChangeCluster gives a disk with no entries to a cluster. It drops the marks, which do not concern that one.
func (s *Store) ChangeCluster(cluster uint64) error {
	s.forks.mu.Lock()
	defer s.forks.mu.Unlock()
	err := s.UpdateIdentity(func(id *datadir.Identity) { id.Cluster, id.Marks = cluster, nil })
	if err != nil {
		return err
	}
	s.forks.marks.Store(new([]datadir.Mark))
	return nil
}

func (s *Store) updateMarks(added []datadir.Mark) error {
	s.forks.mu.Lock()
	defer s.forks.mu.Unlock()
	choice := s.LastChoice()
	before := s.Marks()
	var open []datadir.Mark
	for _, m := range slices.Concat(before, added) {
		concerns := m.Name.Cluster
		if m.Name.Term == 0 {
			m.Stops = cmp.Or(m.Stops, s.Identity().Cluster)
			concerns = m.Stops
		}
		// A mark for another cluster was on its way while the disk changed its own.
		if concerns == s.Identity().Cluster && !slices.Contains(choice.GivenUp, m.Name) && !hasMark(open, m) {
			open = append(open, m)
		}
	}
	s.forks.marks.Store(&open)
	if len(open) > 0 && !hasMark(before, open[len(open)-1]) {
		s.forks.seen.Store(true)
		s.forks.marked.Raise()
	}
	if slices.EqualFunc(open, s.Identity().Marks, sameMark) {
		return nil
	}
	return s.UpdateIdentity(func(id *datadir.Identity) { id.Marks = open })
}

// sameMark tells the two sides of a fork within one epoch apart, though they have one name.
func sameMark(a, b datadir.Mark) bool { return a.Name == b.Name && a.Foreign == b.Foreign }

func hasMark(marks []datadir.Mark, wanted datadir.Mark) bool {
	return slices.ContainsFunc(marks, func(m datadir.Mark) bool { return sameMark(m, wanted) })
}

// LastChoice returns the file's record of choices.
func (s *Store) LastChoice() state.Choice {
	view := s.Backend.Pin()
	defer view.Release()
	choice, _ := state.LastChoice(view) // the store is told of a failed read, and no mark is closed
	return choice
}

// LastCommittedChoice adds the choices in the log, up to an index that is committed. It reads all that is not yet
// applied.
func (s *Store) LastCommittedChoice(committed uint64) state.Choice {
	const pieceBytes = 4 << 20
	next := s.Applier.Applied() + 1
	choice := s.LastChoice()
	for next <= committed && !s.Partial() {
		entries, err := s.Log.Entries(next, committed+1, pieceBytes)
		if err != nil || len(entries) == 0 { // they have just been applied and trimmed
			return s.LastChoice()
		}
		for _, e := range entries {
			if logged, ok := state.Command(e.GetData()).Choice(e.GetIndex()); ok && logged.Index > choice.Index {
				choice = choice.Then(logged)
			}
		}
		next += uint64(len(entries))
	}
	return choice
}

// ReportFork says that another replica still has a history which an operator has given up.
func (s *Store) ReportFork(other string) {
	s.forks.seen.Store(true)
	s.forks.reminders.Do(func() {
		s.logger.Warn("another replica has a history that an operator has given up, so it is to quarantine its disk",
			"other", other)
	})
}
