package watch

// Move ends the stream as [Hub.MoveAll] does, and returns at once.
func (s *Stream) Move(reason error) {
	s.hub.inbox.post(func() {
		if _, open := s.hub.streams[s]; open {
			s.sendAway(reason)
		}
	})
}

// MoveIfCurrent is Move, unless the client would resume from the past, which a compaction may overtake.
func (s *Stream) MoveIfCurrent(reason error) {
	s.hub.inbox.post(func() {
		for _, w := range s.watchers {
			if !w.current() {
				return
			}
		}
		if _, open := s.hub.streams[s]; open {
			s.sendAway(reason)
		}
	})
}
