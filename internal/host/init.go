package host

import (
	"path/filepath"

	"github.com/swapline/swapline/internal/node/seed"
	"github.com/swapline/swapline/internal/state"
)

// storeOf returns the ID of a replica's store.
func (l Layout) storeOf(r Replica) state.StoreID { return l.FirstStore + state.StoreID(r.Cluster) }

// Init prepares each first voter on this host to found its store.
func (s Share) Init() error {
	all, err := s.prepare()
	if err != nil {
		return err
	}
	for cluster := range s.Clusters {
		if first := all[cluster*Voters]; first.Host == s.Index {
			if err := seed.Init(filepath.Join(s.Dir, first.Name), s.storeOf(first)); err != nil {
				return err
			}
		}
	}
	return nil
}
