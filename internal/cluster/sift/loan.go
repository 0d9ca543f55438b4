package sift

// One view always gives the same pieces. So the view of a file is kept for a
// while after its feed has broken, and the next feed leaves out the pieces that the replica has.

import (
	"time"

	"github.com/swapline/swapline/internal/storage/backend"
)

// A loan lasts for loanTime after its transfer, and one loanShare of what that took.
const (
	loanTime  = 10 * time.Second
	loanShare = 10
)

// Unfinished says how many pieces a replica has of the file at an index.
type Unfinished struct{ Index, Pieces uint64 }

type loan struct{ view *backend.View }

// lend keeps the view of a replica's file, until some time after the call of ended.
func (s *Sifter) lend(replica uint64, view *backend.View) (ended func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	l, began := &loan{view}, time.Now()
	view.Retain()
	s.endLoan(replica)
	s.loans[replica] = l
	return func() {
		time.AfterFunc(loanTime+time.Since(began)/loanShare, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			if s.loans[replica] == l {
				s.endLoan(replica)
			}
		})
	}
}

// lent pins the view of a replica's unfinished file, or returns nil.
func (s *Sifter) lent(replica uint64, file Unfinished) *backend.View {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := s.loans[replica]
	if l == nil || l.view.Mark().Index != file.Index {
		return nil
	}
	select {
	case <-l.view.Expired():
		s.endLoan(replica)
		return nil
	default:
		l.view.Retain()
		return l.view
	}
}

// Delivered learns that a replica has swapped in the file at an index.
func (s *Sifter) Delivered(replica, index uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if l := s.loans[replica]; l != nil && l.view.Mark().Index == index {
		s.endLoan(replica)
	}
}

// Close ends every loan. No feed may be running.
func (s *Sifter) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for replica := range s.loans {
		s.endLoan(replica)
	}
}

// endLoan needs mu.
func (s *Sifter) endLoan(replica uint64) {
	if l := s.loans[replica]; l != nil {
		l.view.Release()
		l.view = nil // which its timer would keep in memory
		delete(s.loans, replica)
	}
}
