package counterfile

import (
	"context"
	"errors"
	"maps"
	"os"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/cluster/proof"
	"github.com/swapline/swapline/internal/wait"
)

// rootWritePause is how far the copy may trail a busy log when the process is killed.
const rootWritePause = 10 * time.Millisecond

// A rootCopy is the lasting counter on the root disk. Nobody chose that disk for the store, and it may be slow
// or frozen. So a goroutine of its own writes it, and no acknowledgement waits for that. A copy that
// trails is still right: the log has reached every value that it ever holds.
type rootCopy struct {
	dir  string
	wake wait.Signal

	mu      sync.Mutex
	unsaved map[proof.Key]uint64
}

func newRootCopy(dir string) *rootCopy {
	return &rootCopy{dir: dir, wake: wait.NewSignal(), unsaved: map[proof.Key]uint64{}}
}

// set returns at once.
func (r *rootCopy) set(key proof.Key, value uint64) {
	r.mu.Lock()
	r.unsaved[key] = value
	r.mu.Unlock()
	r.wake.Raise()
}

// run saves what is set until ctx ends, and then once more. It tells the syncer of each save, or of its failure.
func (r *rootCopy) run(ctx context.Context, syncs *syncer) {
	for stopping := false; !stopping; wait.Sleep(ctx, rootWritePause) {
		select {
		case <-r.wake:
		case <-ctx.Done():
			stopping = true
		}
		r.mu.Lock()
		values := maps.Clone(r.unsaved)
		r.mu.Unlock()
		for key, value := range values {
			created, err := r.save(key, value)
			if err == nil {
				r.forget(key, value)
			}
			syncs.note(counterPath(r.dir, key), created, err)
		}
	}
}

// forget drops a value that has been saved, unless another has been set since.
func (r *rootCopy) forget(key proof.Key, saved uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.unsaved[key] == saved {
		delete(r.unsaved, key)
	}
}

// save opens the file each time, so that it is made again if a cleaner has deleted it.
func (r *rootCopy) save(key proof.Key, value uint64) (created bool, _ error) {
	path := counterPath(r.dir, key)
	if err := claim(r.dir); err != nil {
		return false, err
	}
	if _, err := os.Stat(path); err != nil {
		created = true
		sweep(r.dir, path)
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return false, err
	}
	_, err = f.WriteAt(record{value: value}.encode(), 0)
	return created, errors.Join(err, f.Close())
}
