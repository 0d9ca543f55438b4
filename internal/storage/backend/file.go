package backend

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"
	"unsafe"

	"go.etcd.io/bbolt"

	"github.com/swapline/swapline/internal/storage/vfs"
)

const (
	// pageSize is part of the format.
	pageSize = 16 << 10

	// rootSize covers the two meta pages.
	rootSize = int(firstDataPage) * pageSize

	// growStep is how far ahead bbolt extends a file, with a hole.
	growStep = 4 << 20
)

// A file is one open state file.
type file struct {
	path   string
	number uint64 // its generation, once it has that name
	db     *bbolt.DB
	raw    *os.File // bbolt's descriptor, for reading
	mapped []byte   // bbolt's map
	cache  *pageCache
	// onFailure, if set, hears of damage or an I/O error that a reader meets.
	onFailure func(error)
	// scrubbed belongs to the file's writer.
	scrubbed partialDigest

	pinned sync.WaitGroup // counts bases
	mu     sync.Mutex
	bases  map[*base]struct{}
}

// createFile makes a blank state file at a path that is not in use.
func createFile(step vfs.Step, path string, mapSize int64) (*file, *base, error) {
	// Created through package vfs, which then knows of the directory entry.
	empty, err := vfs.Create(step, path)
	if err != nil {
		return nil, nil, err
	}
	if err := empty.Close(); err != nil {
		return nil, nil, err
	}
	var f *file
	err = vfs.Do(step, func() (err error) {
		if f, err = mapFile(path, mapSize, false); err != nil {
			return err
		}
		return f.db.Update(func(tx *bbolt.Tx) error {
			for b := range headerBucket + 1 {
				if _, err := tx.CreateBucket(b.name()); err != nil {
					return err
				}
			}
			return storeHeader(tx, header{Version: formatVersion})
		})
	})
	return withNewest(f, err)
}

// openFile opens a state file that exists, and returns its newest commit. It
// reads little, whatever the file's size.
func openFile(path string, mapSize int64, readOnly bool) (*file, *base, error) {
	if err := checkLayout(path); err != nil {
		return nil, nil, err
	}
	return withNewest(mapFile(path, mapSize, readOnly))
}

func withNewest(f *file, err error) (*file, *base, error) {
	var b *base
	if err == nil {
		b, err = f.newest()
	}
	if err != nil && f != nil {
		return nil, nil, errors.Join(err, f.db.Close())
	}
	return f, b, err
}

// checkLayout checks the pages that bbolt.Open reads.
func checkLayout(path string) error {
	raw, err := os.Open(path)
	if err != nil {
		return err
	}
	defer raw.Close()
	m, err := readMeta(raw)
	if err == nil {
		_, err = readFreelist(raw, m)
	}
	return err
}

func mapFile(path string, mapSize int64, readOnly bool) (*file, error) {
	if info, err := os.Stat(path); err == nil {
		mapSize = max(mapSize, 2*info.Size())
	}
	f := &file{path: path, bases: map[*base]struct{}{}}
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{
		ReadOnly:        readOnly,
		PreLoadFreelist: true,
		Timeout:         time.Second,
		PageSize:        pageSize,
		FreelistType:    bbolt.FreelistMapType,
		InitialMmapSize: int(mapSize),
		MaxSize:         int(mapSize) - 2*growStep,
		OpenFile: func(name string, flag int, mode os.FileMode) (raw *os.File, err error) {
			f.raw, err = os.OpenFile(name, flag, mode)
			return f.raw, err
		},
	})
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	db.AllocSize = growStep
	f.db = db
	// The map is not Go's memory and never moves.
	f.mapped = unsafe.Slice((*byte)(unsafe.Add(nil, db.Info().Data)), mapSize)
	f.cache = newPageCache(f.raw, f.mapped)
	return f, nil
}

// newest pins the file's last commit. Only the file's writer may call it.
func (f *file) newest() (*base, error) {
	m, err := readMeta(f.raw)
	if err != nil {
		return nil, err
	}
	b := &base{file: f}
	if b.tree, err = loadTree(f.mapped, m, f.cache); err != nil {
		return nil, err
	}
	stats := f.db.Stats()
	b.inUse = m.size() - int64(stats.FreePageN+stats.PendingPageN)*pageSize
	b.held = int64(stats.PendingPageN) * pageSize
	if b.tx, err = f.db.Begin(false); err != nil {
		return nil, err
	}
	b.life, b.end = context.WithCancel(context.Background())
	b.retain()
	f.pinned.Add(1)
	f.mu.Lock()
	f.bases[b] = struct{}{}
	f.mu.Unlock()
	return b, nil
}

// report passes on *err if it is damage or a failed read. A fault in the map is
// damage only if the file turns out to be cut short.
func (f *file) report(err *error) {
	if *err == nil {
		return
	}
	if errors.Is(*err, errUnreadable) {
		if _, cause := readMeta(f.raw); errors.Is(cause, vfs.ErrDamaged) {
			*err = cause
		}
	}
	if f.onFailure != nil && (errors.Is(*err, vfs.ErrDamaged) || errors.Is(*err, errUnreadable)) {
		f.onFailure(*err)
	}
}
