package certs

import (
	"context"
	"time"
)

// holdAfter is how long a changed revocation list may take to read before connections wait for it. With recheckEvery,
// it keeps within the promised 2 s. A list of a million entries takes less, unless the processors are full.
const holdAfter = time.Second

// Hold returns nil, unless a changed revocation list is taking too long to read. Any tracked connection
// may then be a revoked one, so none may be served until the context ends. The revoked are closed by then.
// It costs one atomic load. A nil Store holds nothing.
func (s *Store) Hold() context.Context {
	if s == nil {
		return nil
	}
	if hold := s.hold.Load(); hold != nil {
		return *hold
	}
	return nil
}

// OnHold has f called with each later hold as it begins, in place of any earlier function. A nil Store holds nothing.
func (s *Store) OnHold(f func(hold context.Context)) {
	if s != nil {
		s.onHold.Store(&f)
	}
}

// holdIfListIsLate comes before a recheck, and release after it.
func (s *Store) holdIfListIsLate() (release func()) {
	list, _ := stampOf(s.files.Revocations)
	if list == s.open.list {
		return func() {}
	}
	s.open.list = list
	hold, end := context.WithCancel(context.Background())
	begun := make(chan struct{})
	timer := time.AfterFunc(holdAfter, func() {
		s.hold.Store(&hold)
		close(begun)
		if notify := s.onHold.Load(); notify != nil {
			(*notify)(hold)
		}
		s.logger.Warn("holding connections until the new revocation list has been read", "file", s.files.Revocations)
	})
	return func() {
		if !timer.Stop() {
			<-begun
		}
		s.hold.Store(nil)
		end()
	}
}
