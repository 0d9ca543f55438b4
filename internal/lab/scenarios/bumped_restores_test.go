//go:build faults || external

package scenarios

import "testing"

func TestBumpedRestoresRepeatNoRevision(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	writeAfterRestoring := func(backup string) int64 {
		s.restore(n, backup, "--bump-revision=1000000000", "--mark-compacted", "--ahead-of-clock")
		s.run(n)
		return s.put(n, "lock", "taken")
	}
	writeAfterRestoring(s.saveBackup(n))
	backup := s.saveBackup(n)
	if seen, next := writeAfterRestoring(backup), writeAfterRestoring(backup); next <= seen {
		t.Errorf("a client saw revision %d, and after the next restore another got %d", seen, next)
	}
}

// The backup's revision is a time, so a bump of a few seconds passes the clock.
//
// Promises: restore-8.
func TestBumpStartsNoClusterAheadOfTheClock(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	first := s.saveBackup(n)
	s.restore(n, first)
	s.run(n)
	saved, young := s.put(n, "lock", "taken"), s.saveBackup(n)
	s.failToRestore(n, "--ahead-of-clock", young, "--bump-revision=5000000000", "--mark-compacted")

	s.restore(n, young, "--bump-revision=4000000", "--mark-compacted")
	s.run(n)
	seen := s.put(n, "lock", "taken")
	s.restore(n, first)
	s.run(n)
	if next := s.put(n, "lock", "taken"); seen < saved+4000000 || next <= seen {
		t.Errorf("the revision went from %d to %d with the bump, and then to %d", saved, seen, next)
	}
}

// The backup has no trace of the cluster that started years ahead.
//
// Promises: restore-8.
func TestRestoreStartsAboveWhatAReadReplicaHas(t *testing.T) {
	s := start(t, 1)
	n, reader := s.Node(0), s.addOutpost()
	backup := s.saveBackup(n)
	s.restore(n, backup, "--bump-revision=4000000000000000", "--mark-compacted", "--ahead-of-clock")
	s.run(n)
	seen := s.put(n, "lock", "taken")
	s.converged(n, reader)
	s.restore(n, backup)
	s.run(n)
	if next := s.put(n, "lock", "taken"); next <= seen {
		t.Errorf("a client saw revision %d, and after the next restore another got %d", seen, next)
	}
}
