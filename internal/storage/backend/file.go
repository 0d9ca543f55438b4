package backend

import (
	"context"
	"errors"
	"sync"

	"github.com/swapline/swapline/internal/storage/btree"
	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/wait"
)

// A file is one open state file.
type file struct {
	path   string
	number uint64 // its generation, once it has that name
	device *device
	engine *btree.File // for the file's one writer
	// onFailure, if set, hears of damage or an I/O error that a reader meets.
	onFailure func(error)

	// unpinned is raised when a commit loses its last pin, so that the room which it held can be freed.
	unpinned wait.Signal

	pinned  sync.WaitGroup // counts bases
	mu      sync.Mutex
	bases   map[*base]struct{}
	commits uint64
}

// startEngine is btree.Create or btree.Open.
type startEngine func(btree.Device, *btree.Cache) (*btree.File, *btree.Snapshot, error)

// newFile starts the engine on an open file, and returns its last commit. After an error, raw is closed.
func newFile(raw *vfs.File, cache *btree.Cache, start startEngine) (*base, error) {
	f := &file{path: raw.Name(), device: newDevice(raw, vfs.FlushDelay), bases: map[*base]struct{}{}}
	f.unpinned = wait.NewSignal()
	engine, last, err := start(f.device, cache)
	if err != nil {
		return nil, errors.Join(err, raw.Close())
	}
	f.engine = engine
	return f.pin(last), nil
}

// createFile makes a blank state file under a temporary name. It ends with discard, or with a generation's name.
func (h *Handle) createFile(step vfs.Step) (*base, error) {
	path := h.temporaryPath()
	raw, err := vfs.Create(step, path)
	var b *base
	if err == nil {
		b, err = newFile(raw, h.cache, btree.Create)
	}
	if err != nil {
		h.remove(path)
		return nil, err
	}
	h.track(b.file)
	return b, nil
}

// openFile opens a state file that exists. It reads little, whatever the file's size.
func (h *Handle) openFile(path string) (*base, error) {
	raw, err := vfs.Open(path)
	if err != nil {
		return nil, err
	}
	b, err := newFile(raw, h.cache, h.limits.openEngine)
	if err == nil {
		h.track(b.file)
	}
	return b, err
}

// pin takes over a snapshot of the file.
func (f *file) pin(s *btree.Snapshot) *base {
	cache := pageCache{f.device.File}
	b := &base{file: f, snapshot: s, inMemory: s.Through(cache), resident: s.Through(inParts{cache}), mark: markOf(s.Label()), usage: s.Usage()}
	b.durable = b.mark
	b.life, b.end = context.WithCancel(context.Background())
	b.retain()
	f.pinned.Add(1)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.commits++
	b.number, f.bases[b] = f.commits, struct{}{}
	return b
}

// commit stores a batch, and replaces the caller's reference to the last commit with one to the new.
func (f *file) commit(last **base, batch *btree.Batch) error {
	return f.commitIf(last, batch, func() bool { return true })
}

// commitIf is commit, but leaves a draft unless ready says otherwise once the batch is written.
func (f *file) commitIf(last **base, batch *btree.Batch, ready func() bool) error {
	snapshot, err := f.engine.CommitIf(batch, ready)
	if err != nil {
		return err
	}
	next := f.pin(snapshot)
	if snapshot.IsDraft() {
		next.drafts, next.durable = (*last).drafts+1, (*last).durable
	}
	(*last).release()
	*last = next
	return nil
}

// report passes on the error of a read, if there is one, and returns it.
func (f *file) report(err error) error {
	if err != nil && f.onFailure != nil {
		f.onFailure(err)
	}
	return err
}

// close waits for the file's last pin, and closes it.
func (f *file) close() error {
	f.pinned.Wait()
	f.engine.Forget()
	return f.device.Close()
}
