package rpc

import (
	"maps"
	"slices"
)

// Methods returns the full names of those that are registered, in order.
func (s *Server) Methods() []string { return slices.Sorted(maps.Keys(s.methods)) }
