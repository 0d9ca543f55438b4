package btree

import (
	"sync"
	"syscall"
)

// An allocator gives out a file's space to the goroutines of a commit, and to a Merge beside them.
type allocator struct {
	// inPlace is set during a step that must not make the file longer, and that nothing runs beside.
	inPlace bool

	// mu guards the rest, but for space.retired, which is the writer's alone. It is never held across I/O.
	mu      sync.Mutex
	space   space
	length  int64
	written Written
	extents uint64 // how many have been given a number
}

func (a *allocator) numberExtent() uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.extents++
	return a.extents
}

// reserve takes the hole that the next extent should be cut to fit, so that no other is. Its size is zero if any will do.
func (a *allocator) reserve() run {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.space.takeSmallHole()
}

// free gives back what has been reserved or allocated.
func (a *allocator) free(r run) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.space.free(r)
}

// allocate finds room for size bytes, in exchange for what was reserved.
func (a *allocator) allocate(size int, reserved run) (run, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.space.free(reserved)
	r := a.space.allocate(size)
	if a.inPlace && r.end() > a.length {
		a.space.free(r)
		return run{}, syscall.ENOSPC
	}
	return r, nil
}

// writeTo puts whole blocks into free space, in exchange for what was reserved.
func (a *allocator) writeTo(device Device, part Part, blocks []byte, reserved run) (offset int64, err error) {
	r, err := a.allocate(len(blocks), reserved)
	if err != nil {
		return 0, err
	}
	if err := device.WriteAt(part.step(), blocks, r.offset); err != nil {
		a.free(r)
		return 0, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.length = max(a.length, r.end())
	a.written[part] += r.size
	return r.offset, nil
}

func (a *allocator) fileLength() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.length
}

func (a *allocator) writtenSoFar() Written {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.written
}
