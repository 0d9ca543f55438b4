package archive

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestARevisionIsNotRestoredFromABaseTakenAfterIt(t *testing.T) {
	at := func(k kind, second int64, after, through uint64, revision int64) file {
		return file{kind: k, cluster: 1, after: after, end: Point{time.Unix(second, 0), through, revision}}
	}
	files := catalog{at(kindBase, 1, 0, 10, 4), at(kindChanges, 2, 10, 11, 5), at(kindChanges, 3, 11, 20, 5), at(kindBase, 4, 0, 20, 5)}
	five := Target{revision: 5}
	if links, reaches := files.cover(five); !reaches || !slices.Equal(links, chain(files[:2])) {
		t.Errorf("it is restored from %v", links)
	}
	pruned := &reading{files: files[3:]}
	links, _ := pruned.files.cover(five)
	for _, err := range []error{pruned.requireClear(t.Context(), five, links), pruned.offer("it is old", links)} {
		if err == nil || !strings.Contains(err.Error(), "--until 1970-01-01T00:00:04Z") || strings.Contains(err.Error(), "--until 5") {
			t.Errorf("with only the later base, got %v", err)
		}
	}
}

func TestAFreshCopyNeedsAPoint(t *testing.T) {
	dir, _ := fixture(t)
	if got, err := restore(t, dir, ""); got != "18: a=4" {
		t.Errorf("the original gave %q and %v", got, err)
	}
	time.Sleep(20 * time.Millisecond) // birth times go by the kernel's ticks
	copied := t.TempDir()
	entries, err := os.ReadDir(dir)
	must(t, err)
	for _, e := range entries { // no copy is more like the original
		must(t, os.Link(filepath.Join(dir, e.Name()), filepath.Join(copied, e.Name())))
	}
	if got, err := restore(t, copied, ""); err == nil || !strings.HasSuffix(err.Error(), "pass --until 18") {
		t.Errorf("its copy gave %q and %v", got, err)
	}
}

func TestAMissingBaseIsNotPassedWhenItIsThePoint(t *testing.T) {
	dir, files := fixture(t)
	base := files[2]
	base.kind, base.after, base.end.Index = kindBase, 0, base.end.Index-1
	if got, err := restore(t, dir, base.name()); got != "2: a=1" {
		t.Errorf("got %q and %v", got, err)
	}
}
