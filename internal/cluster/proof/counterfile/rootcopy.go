package counterfile

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/cluster/proof"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// rootWritePause is how far the copy may trail a busy log when the process is killed.
	rootWritePause = 10 * time.Millisecond
	// rootSyncPause is how far it may trail when the power fails.
	rootSyncPause = time.Second
)

// A rootCopy is the lasting counter on the root disk. Nobody chose that disk for the store, and it may be slow
// or frozen. So a goroutine of its own writes it, and no acknowledgement waits for that. A copy that
// trails is still right: the log has reached every value that it ever holds.
type rootCopy struct {
	dir  string
	wake chan struct{}
	// syncedAt belongs to run.
	syncedAt time.Time

	mu      sync.Mutex
	unsaved map[proof.Key]uint64
}

func newRootCopy(dir string) *rootCopy {
	return &rootCopy{dir: dir, wake: make(chan struct{}, 1), unsaved: map[proof.Key]uint64{}}
}

// read returns zero if there is no copy.
func (r *rootCopy) read(key proof.Key) uint64 {
	saved, _ := readRecordIn(r.dir, key)
	return saved.value
}

// set returns at once.
func (r *rootCopy) set(key proof.Key, value uint64) {
	r.mu.Lock()
	r.unsaved[key] = value
	r.mu.Unlock()
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

// run saves what is set until ctx ends, and then once more.
func (r *rootCopy) run(ctx context.Context, logger *slog.Logger) {
	failing := false
	for stopping := false; !stopping; wait.Sleep(ctx, rootWritePause) {
		select {
		case <-r.wake:
		case <-ctx.Done():
			stopping = true
		}
		err := r.saveAll()
		if err != nil && !failing {
			logger.Warn("cannot keep the lasting counter, so a rollback may go unnoticed after a reboot", "error", err)
		}
		failing = err != nil
	}
}

func (r *rootCopy) saveAll() (err error) {
	r.mu.Lock()
	values := maps.Clone(r.unsaved)
	clear(r.unsaved)
	r.mu.Unlock()
	syncDue := time.Since(r.syncedAt) >= rootSyncPause
	if syncDue {
		r.syncedAt = time.Now()
	}
	for key, value := range values {
		err = errors.Join(err, r.save(key, value, syncDue))
	}
	return err
}

// save opens the file each time, so that it is made again if a cleaner has deleted it.
func (r *rootCopy) save(key proof.Key, value uint64, andSync bool) error {
	path := counterPath(r.dir, key)
	if err := claim(r.dir); err != nil {
		return err
	}
	if _, err := os.Stat(path); err != nil {
		sweep(r.dir, path)
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	err = record{value: value}.writeTo(f)
	if err == nil && andSync {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}
