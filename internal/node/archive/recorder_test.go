package archive

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/follow"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

var errCutOff = errors.New("cut off")

func openOnANewStore(t *testing.T, dir string) (*Archiver, storetest.Disk) {
	disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	a, err := Open(Options{
		Dir: dir, Retention: time.Hour, Store: disk.Store, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
		Ready: func() bool { return true }, Committed: func() (uint64, error) { return 1, nil },
	})
	must(t, err)
	t.Cleanup(func() { must(t, a.Close()) })
	return a, disk
}

func TestAFileIsNotDatedPastWhatItIsKnownToHold(t *testing.T) {
	a, _ := openOnANewStore(t, t.TempDir())
	record := func() Point {
		r := &recorder{Archiver: a}
		must(t, r.resume())
		must(t, r.recordFile(t.Context()))
		return r.head.newest.end
	}
	current := record()
	a.Committed = func() (uint64, error) { return 0, errCutOff }
	missed := current.Time.Add(20 * time.Millisecond)
	time.Sleep(time.Until(missed))
	if end := record(); !end.Time.Before(missed) {
		t.Errorf("a replica that was cut off after %v wrote a file up to %v", current, end)
	}
}

func TestSilenceMakesNoGap(t *testing.T) {
	a, disk := openOnANewStore(t, t.TempDir())
	r, silences := &recorder{Archiver: a}, 0
	must(t, r.resume())
	must(t, disk.Swap(t.Context(), disk.Stage(t, 20, 1, state.Member{ID: 1})))
	a.Recall = func(context.Context, epoch.History, func([]*raftpb.Entry) bool) error {
		if silences > recallTries {
			return follow.ErrAllTrimmed
		}
		silences++
		return errCutOff
	}
	if err := r.catchUp(t.Context()); !errors.Is(err, errNoEntries) || silences <= recallTries {
		t.Errorf("it ended with %v after %d silences, before any replica had answered", err, silences)
	}
}

func TestAFailingDirectoryIsOpenedOnceItWorks(t *testing.T) {
	dir := t.TempDir()
	obstacle := filepath.Join(dir, idName) // which fails for root too, as a mode would not
	must(t, os.Mkdir(obstacle, 0o700))
	a, _ := openOnANewStore(t, dir)
	var running sync.WaitGroup
	running.Go(func() { a.Run(t.Context()) })
	t.Cleanup(running.Wait)
	must(t, os.Remove(obstacle))
	for began := time.Now(); math.IsInf(a.Lag(), 1); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the archive did not begin")
		}
	}
}

func TestADirectoryThatHangsDoesNotHoldUpTheStart(t *testing.T) {
	dir := t.TempDir()
	must(t, syscall.Mkfifo(filepath.Join(dir, idName), 0o600))
	a, _ := openOnANewStore(t, dir)
	writer, err := os.OpenFile(filepath.Join(dir, idName), os.O_RDWR, 0) // which ends the hang
	must(t, err)
	<-a.tried
	must(t, writer.Close())
}
