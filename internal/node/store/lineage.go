package store

import (
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
)

// Lineage returns that of the disk's cluster. It is zero until the disk has a file of that cluster.
func (s *Store) Lineage() state.Lineage {
	view := s.Backend.Pin()
	defer view.Release()
	lineage, _ := state.LineageOf(view) // the store is told of a failed read
	if lineage.Name.Cluster != s.Identity().Cluster {
		return state.Lineage{}
	}
	return lineage
}

// WriteLineage is for the founding of a cluster. Nothing may have been enqueued.
func (s *Store) WriteLineage(cluster uint64, founding *datadir.Founding) error {
	b := s.Backend.Begin()
	defer b.Publish()
	return state.FoundLineage(b, cluster, founding.Version, founding.Replaces)
}
