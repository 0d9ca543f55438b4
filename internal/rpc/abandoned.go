package rpc

import "time"

// Abandoned reports whether the call has ended or is past its deadline. It costs less than going through Context.
func (s *Stream) Abandoned() bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	return s.ended || !s.deadline.IsZero() && time.Until(s.deadline) <= 0
}
