package datadir_test

import (
	"context"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store/storetest"
)

func replicasDir(t *testing.T) *datadir.Dir {
	dir, err := datadir.Open(t.TempDir())
	storetest.Must(t, err)
	t.Cleanup(func() { _ = dir.Close() })
	storetest.Must(t, os.MkdirAll(string(dir.Live()), 0o700))
	storetest.Must(t, dir.Live().SaveIdentity(datadir.Identity{Member: 1}))
	return dir
}

func resumeWithin(limit time.Duration, dir *datadir.Dir) error {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	return datadir.Resume(ctx, dir.Path())
}

func TestOneResumeIsNotTakenForTheAnswerToAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := replicasDir(t)
		var commands sync.WaitGroup
		for range 2 {
			commands.Go(func() {
				if resumeWithin(time.Second, dir) == nil {
					t.Error("a command reported success, though no replica runs")
				}
			})
			time.Sleep(70 * time.Millisecond)
		}
		commands.Wait()
	})
}

func TestOnlyARequestFromAfterTheWaitBeganIsTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, outcome := replicasDir(t), make(chan error, 1)
		go func() { outcome <- resumeWithin(time.Minute, dir) }()
		synctest.Wait()
		take := dir.ResumeRequests()
		storetest.Equal(t, "took the earlier request", take(), false)
		time.Sleep(time.Second)
		synctest.Wait()
		storetest.Equal(t, "took the renewed request", take(), true)
		storetest.Must(t, <-outcome)
		storetest.Equal(t, "took it twice", take(), false)
	})
}
