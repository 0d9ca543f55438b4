package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/node/backup"
)

// afterAnother returns a copy of the fixture, with the name of a base that another cluster shipped an hour earlier.
func afterAnother(t *testing.T, sameDirectory bool) (dir string, files catalog, other file) {
	original, files := fixture(t)
	dir = t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS(original)))
	other = files[1]
	other.cluster++
	other.era, other.end.Time = 0, other.end.Time.Add(-time.Hour)
	if !sameDirectory {
		other.owner++
	}
	must(t, os.WriteFile(filepath.Join(dir, other.name()), nil, 0o600))
	return dir, files, other
}

// Promises: restore-10.
func TestAClusterThatCameAfterAnotherIsRestoredOnlyByName(t *testing.T) {
	dir, files, other := afterAnother(t, false)
	last := files[len(files)-1]
	when, tooLate := Target{time: last.end.Time}, Target{time: last.end.Time.Add(time.Hour)}
	for _, until := range []string{"", "18", when.String(), tooLate.String()} {
		got, err := restore(t, dir, until)
		text := fmt.Sprint(err)
		if !strings.Contains(text, fmt.Sprintf("cluster %x came after cluster %x", last.cluster, other.cluster)) ||
			strings.Contains(text, "--until") {
			t.Errorf("until %q gave %q and %v", until, got, err)
		}
	}
	if got, err := restore(t, dir, last.name()); got != "18: a=4" {
		t.Errorf("a file's name gave %q and %v", got, err)
	}
	for cluster, restores := range map[uint64]bool{last.cluster: true, other.cluster: false, other.cluster + 1: false} {
		options := backup.Options{KeepRevision: true}
		got, err := Restore(t.Context(), Dir(dir), filepath.Join(t.TempDir(), "d"), when.In(cluster), options, new(Progress))
		if restores != (err == nil) || restores && got.Revision != 18 {
			t.Errorf("cluster %x gave %v and %v", cluster, got, err)
		}
	}
}

func TestAClusterThatWasFirstNeedsNoNameAfterAPruning(t *testing.T) {
	dir, files, other := afterAnother(t, false)
	first := claim{turn: 1, cluster: files[0].cluster, began: other.end.Time.Add(-time.Hour)}
	must(t, os.WriteFile(filepath.Join(dir, first.name()), nil, 0o600))
	if got, err := restore(t, dir, "18"); got != "18: a=4" {
		t.Errorf("got %q and %v", got, err)
	}
}

// The files are also those of a real restore, with the archive's volume from a snapshot.
func TestARehearsalOnACopyOfProductionsArchiveIsNotTakenForItsSuccessor(t *testing.T) {
	dir, _, _ := afterAnother(t, true)
	var fault error
	if got, err := restore(t, dir, "18"); err == nil {
		fault = fmt.Errorf("the restore has the rehearsal's %q", got)
	}
	knownbug.Fails(t, fault)
}
