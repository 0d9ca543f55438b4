package store

import "github.com/swapline/swapline/internal/storage/backend"

// Seal marks the storage file as complete, if the log has nothing after it. It follows a Close that succeeded.
func (s *Store) Seal() {
	if flushed := s.Backend.Flushed().Index; flushed == 0 || flushed < s.LastIndex() || s.Identity().Incomplete {
		return
	}
	if err := backend.Seal(s.Dir.Live().State()); err != nil {
		s.logger.Warn("cannot seal the storage file, so a copy of it will not restore without its log", "error", err)
	}
}
