package store

import (
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// Version returns the highest version that the cluster is known to have reached.
// It is cheap, and says which commands may be proposed. It can be a moment ahead
// of the views, whose own version [state.ClusterVersion] gives.
func (s *Store) Version() compat.Version { return s.Identity().Version.OrFirst() }

// HearVersion takes the version of a peer of this cluster.
func (s *Store) HearVersion(v compat.Version) {
	for heard := s.heardVersion.Load(); uint32(v) > heard && !s.heardVersion.CompareAndSwap(heard, uint32(v)); {
		heard = s.heardVersion.Load()
	}
}

// VersionForClients is the version by which clients' calls are passed on. A replica takes
// them while it fetches its first file, and has only its peers' word until then.
func (s *Store) VersionForClients() compat.Version {
	if s.Applier.Applied() > 0 {
		return s.Version()
	}
	return max(s.Version(), compat.Version(s.heardVersion.Load()))
}

// NoteVersion closes the disk to builds older than v. It comes before the
// storage file holds anything of that version.
func (s *Store) NoteVersion(v compat.Version) error {
	defer s.upgradeLog()
	if v <= s.Version() {
		return nil
	}
	err := s.UpdateIdentity(func(id *datadir.Identity) { id.Version = v })
	if err == nil {
		s.logger.Info("noted the cluster's version: older builds cannot take part", "version", v)
	}
	return err
}

// upgradeLog waits for version 4, so that a replica which was upgraded too early can still go back.
func (s *Store) upgradeLog() {
	if s.Version() >= compat.Fourth {
		s.Dir.RemoveTripwire()
		s.Log.Upgrade()
	}
}

// versionRaised is shown the batch that does that, with which the file's digest may begin.
func (s *Store) versionRaised(batch backend.Reader) error {
	digest, err := state.Digest(batch)
	if err != nil {
		return err
	}
	s.history.anchor(digest)
	return s.noteVersionOf(batch)
}

// noteVersionOf is NoteVersion for a file that was opened or received.
func (s *Store) noteVersionOf(file backend.Reader) error {
	v, err := state.ClusterVersion(file)
	if err != nil {
		return err
	}
	return s.NoteVersion(v)
}
