package wait

import "sync/atomic"

// Progress is a worker's state at one moment. A worker that is busy at two
// moments, with no more done at the second, has been on one step in between.
type Progress struct {
	Done uint64
	Busy bool
}

// Steps counts the steps of one worker, so that another goroutine can tell how
// long they take. It reads no clock.
type Steps struct{ edges atomic.Uint64 }

// Begin starts a step, which End must finish before the next begins.
func (s *Steps) Begin() { s.edges.Add(1) }

// End finishes a step.
func (s *Steps) End() { s.edges.Add(1) }

// Progress may be called on any goroutine.
func (s *Steps) Progress() Progress {
	edges := s.edges.Load()
	return Progress{Done: edges / 2, Busy: edges%2 == 1}
}
