package scenarios

import "testing"

func TestBumpedRestoresRepeatNoRevision(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	writeAfterRestoring := func(backup string) int64 {
		s.restore(n, backup, "--bump-revision=1000000000", "--mark-compacted")
		s.run(n)
		return s.put(n, "lock", "taken")
	}
	writeAfterRestoring(s.saveBackup(n))
	backup := s.saveBackup(n)
	if seen, next := writeAfterRestoring(backup), writeAfterRestoring(backup); next <= seen {
		t.Errorf("a client saw revision %d, and after the next restore another got %d", seen, next)
	}
}
