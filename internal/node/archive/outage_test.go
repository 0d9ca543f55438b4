package archive

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/backup"
)

// rewrite replaces a file with one that has the same entries and another date.
// It keeps the points only if it is told how far to move them.
func rewrite(t *testing.T, dir string, f file, date time.Time, points ...time.Duration) {
	content, err := readChanges(dir, f)
	must(t, errors.Join(err, os.Remove(filepath.Join(dir, f.name()))))
	data := appendHeader(nil, content.start)
	for _, s := range content.stretches {
		for _, e := range s.entries {
			data = appendEntry(data, e)
		}
		if s.noted && len(points) > 0 {
			s.point.Time = s.point.Time.Add(points[0])
			data = appendPoint(data, s.point)
		}
	}
	f.end.Time = date
	must(t, os.WriteFile(filepath.Join(dir, f.name()), sealed(appendName(data, f)), 0o600))
}

// A backlog's full files have no point, and the date of the last file before the outage.
func TestABacklogIsNotDatedBeforeItsWrites(t *testing.T) {
	dir, files := fixture(t)
	for i, f := range files[3:5] {
		rewrite(t, dir, f, files[2].end.Time.Add(time.Duration(i+1)*time.Millisecond))
	}
	made := files[4].end.Time
	none := func(Point) bool { return false }
	walk := Walk{Source: Dir(dir), Scratch: t.TempDir(), Early: none, Late: none, Progress: new(Progress)}
	var checked int
	walk.Follow = replayWith(func(entries []apply.Entry, seen time.Time) {
		if index := entries[0].Index; files[3].after < index && index <= files[4].end.Index {
			checked++
			if seen.Before(made) || seen.After(files[5].end.Time) {
				t.Errorf("entry %d is dated %v, want the next point after %v", index, seen, made)
			}
		}
	})
	if _, err := walk.Run(t.Context()); err != nil || checked != 2 {
		t.Errorf("%d files of the backlog were replayed: %v", checked, err)
	}
	got, err := Restore(t.Context(), Dir(dir), t.TempDir(), Target{revision: 8}, backup.Options{}, new(Progress))
	if got.Time.Before(made) {
		t.Errorf("a restore says %v and %v", got, err)
	}
}

// Promises: restore-10.
func TestAReplicaThatIsCutOffTakesNoBaseForItsAge(t *testing.T) {
	a, _ := openOnANewStore(t, t.TempDir())
	r, k := &recorder{Archiver: a}, &baseKeeper{Archiver: a}
	must(t, r.resume())
	must(t, r.recordFile(t.Context()))
	for i, committed := range []error{nil, errCutOff, nil} {
		a.Committed = func() (uint64, error) { return 1, committed }
		due := time.Now().Add(-a.Retention)
		k.based = due
		must(t, k.review(t.Context()))
		if took := k.based != due; took != (committed == nil) {
			t.Errorf("in review %d, with the cluster's answer %v, it took a base: %v", i, committed, took)
		}
	}
}

func TestAnArchiverClosesAndOpensAgainWhileItsDiskHangs(t *testing.T) {
	first, disk := openOnANewStore(t, t.TempDir())
	last := file{kind: kindChanges, cluster: disk.Identity().Cluster, owner: first.owner, era: 1}
	last.end.Time = first.now()
	hung := filepath.Join(first.Dir, last.name()) // which the recorder reads at its start
	must(t, syscall.Mkfifo(hung, 0o600))
	release := func() {
		writer, err := os.OpenFile(hung, os.O_RDWR, 0)
		must(t, errors.Join(err, os.Remove(hung), writer.Close()))
	}
	ctx, stop := context.WithCancel(t.Context())
	first.Ready = func() bool { stop(); return true } // so that it is under way
	ended := make(chan struct{})
	go func() { first.Run(ctx); close(ended) }()
	select {
	case <-ended:
	case <-time.After(time.Minute):
		release()
		t.Fatal("it waits for its disk")
	}
	must(t, first.Close())

	options := first.Options
	options.Metrics = prometheus.NewRegistry()
	second, err := Open(options)
	release()
	must(t, err)
	<-second.tried
	if second.owner != first.owner {
		t.Error("the next archiver did not get the directory once its disk answered")
	}
	must(t, second.Close())
	first.lock = nil // for the clean-up, which closes it again
}
