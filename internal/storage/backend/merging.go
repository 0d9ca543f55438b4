package backend

import (
	"context"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/storage/btree"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// A merging is the cleaner's copying, which runs beside the flusher.
type merging struct {
	*btree.Merge
	copied chan struct{} // closed when it has ended
}

// startMerging copies on another goroutine, which gives way to requests. If the file cannot be opened a second time, it copies before it returns.
func (f *file) startMerging(ctx context.Context, merge *btree.Merge) *merging {
	m := &merging{merge, make(chan struct{})}
	again := f.openAgain()
	if again == nil {
		m.Copy(f.device, ctx.Err)
		close(m.copied)
		return m
	}
	go func() {
		defer close(m.copied)
		defer again.Close() // all that counts has been synced
		turn := cores.Turn{Rank: cores.Upkeep}
		device := mergeDevice{newDevice(again, vfs.BackgroundDelay), f.device.backlog}
		m.Copy(device, func() error { turn.Stride(); return ctx.Err() })
	}()
	return m
}

func (m *merging) done() bool { return isClosed(m.copied) }

// A mergeDevice is the file, opened again for a merge.
type mergeDevice struct {
	*device
	flushed *backlog
}

// Sync waits for a lag to end, since it would otherwise queue all of the flusher's backlog at once.
func (d mergeDevice) Sync(step vfs.Step) error {
	<-d.flushed.short()
	if _, err := d.flushed.size(); err != nil {
		return err
	}
	return d.device.Sync(step)
}

// openAgain returns nil if there is no descriptor to spare, or if the path no longer leads to this file.
func (f *file) openAgain() *vfs.File {
	own, err := f.device.Identity()
	if err != nil {
		return nil
	}
	again, err := vfs.Open(f.path)
	if err != nil {
		return nil
	}
	if found, err := again.Identity(); err != nil || found != own {
		_ = again.Close()
		return nil
	}
	return again
}
