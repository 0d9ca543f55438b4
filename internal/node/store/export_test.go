package store

import "time"

// RequireContinuation is the check that ends a Fetch.
var RequireContinuation = (*Store).requireContinuation

// MostHeld is the limit on a hold.
var MostHeld = (&trimmer{leastHeld: leastHeld}).mostHeld

// ShrinkLeastHeld stands in for a log of gigabytes, and has the next Trim measure again.
func (s *Store) ShrinkLeastHeld() { s.trimmer.leastHeld, s.trimmer.measured = 1, time.Time{} }

// Retain has the log keep so many bytes whatever its file's size, and has the next Trim measure again.
func (s *Store) Retain(bytes int64) {
	s.trimmer.minRetained, s.trimmer.maxRetained, s.trimmer.measured = bytes, bytes, time.Time{}
}
