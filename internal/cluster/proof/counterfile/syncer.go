package counterfile

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/wait"
)

// syncPause parts two syncs. With their own time, it is how far a lasting counter may trail when the power fails.
const syncPause = 500 * time.Millisecond

// A syncer takes each write of the lasting counter to its device, whether or not another follows.
// No acknowledgement waits for it.
type syncer struct {
	// sync makes a file or a directory durable.
	sync func(path string) error
	wake wait.Signal

	mu sync.Mutex
	// unsynced has the files that were written, and whether each is new in its directory.
	unsynced map[string]bool
	failure  error
}

func newSyncer() *syncer {
	return &syncer{sync: syncPath, wake: wait.NewSignal(), unsynced: map[string]bool{}}
}

// note takes the outcome of a write. It returns at once.
func (s *syncer) note(path string, created bool, err error) {
	s.mu.Lock()
	s.unsynced[path] = s.unsynced[path] || created
	if err != nil {
		s.failure = err
	}
	s.mu.Unlock()
	s.wake.Raise()
}

// run syncs until ctx ends, and then once more. It calls rewrite after a failure, since
// Linux takes a page that it could not write for a clean one.
func (s *syncer) run(ctx context.Context, rewrite func(), logger *slog.Logger) {
	for failing, stopping := false, false; !stopping; {
		select {
		case <-s.wake:
		case <-ctx.Done():
			stopping = true
		}
		err := s.syncAll()
		if err != nil && !failing {
			logger.Warn("cannot keep the lasting counter, so a rollback may go unnoticed after a reboot", "error", err)
		}
		failing = err != nil
		if wait.Sleep(ctx, syncPause) && failing {
			rewrite()
		}
	}
}

func (s *syncer) syncAll() error {
	s.mu.Lock()
	files, err := s.unsynced, s.failure
	s.unsynced, s.failure = map[string]bool{}, nil
	s.mu.Unlock()
	for path, created := range files {
		syncErr := s.sync(path)
		if dir := filepath.Dir(path); syncErr == nil && created { // that directory may be new too
			syncErr = errors.Join(s.sync(dir), s.sync(filepath.Dir(dir)))
		}
		if syncErr != nil && !errors.Is(syncErr, os.ErrNotExist) {
			s.note(path, created, nil)
		}
		err = errors.Join(err, syncErr)
	}
	return err
}

func syncPath(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
