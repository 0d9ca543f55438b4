package fault

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
)

// After a failed sync, Linux keeps the pages in its cache and marks them clean.
// They can be read, and a later sync succeeds, but they never reach the disk unless
// they are written again. The shadow keeps what the disk has of each such page.

const cachePageSize = 4096

func (s shadow) droppedPath(id string) string { return filepath.Join(s.dir, "dropped-"+id) }

func (s shadow) droppedPagePath(id string, at int64) string {
	return filepath.Join(s.droppedPath(id), strconv.FormatInt(at, 10))
}

// forEachDirtyPage visits the offset of each page of f that a record has changed.
func forEachDirtyPage(f *os.File, records []undoRecord, visit func(at int64) error) error {
	info, err := f.Stat()
	for _, r := range records {
		for at := r.Offset - r.Offset%cachePageSize; err == nil && at < min(r.End, info.Size()); at += cachePageSize {
			err = visit(at)
		}
	}
	return err
}

// syncFailed turns f's unsynced writes into dropped pages.
func (s shadow) syncFailed(id string, f *os.File) error {
	records, err := s.undoRecords(id)
	if err != nil || len(records) == 0 {
		return err
	}
	cached, err := io.ReadAll(io.NewSectionReader(f, 0, 1<<62))
	if err := errors.Join(err, os.MkdirAll(s.droppedPath(id), 0o700)); err != nil {
		return err
	}
	size := len(cached)
	onDisk := resize(rewind(cached, records), size+cachePageSize)
	err = forEachDirtyPage(f, records, func(at int64) error {
		if _, err := os.Stat(s.droppedPagePath(id, at)); err == nil {
			return nil // the disk still has what it had at an earlier failure
		}
		return os.WriteFile(s.droppedPagePath(id, at), onDisk[at:][:cachePageSize], 0o600)
	})
	return errors.Join(err, os.Remove(s.undoPath(id)))
}

// synced counts f's unsynced writes as durable, with the dropped pages that they touched.
func (s shadow) synced(id string, f *os.File) error {
	if _, err := os.Stat(s.droppedPath(id)); err == nil {
		records, err := s.undoRecords(id)
		if err == nil {
			err = forEachDirtyPage(f, records, func(at int64) error { return os.RemoveAll(s.droppedPagePath(id, at)) })
		}
		if err != nil {
			return err
		}
	}
	return os.RemoveAll(s.undoPath(id))
}

// droppedPages returns what the disk has of a file's dropped pages, by offset.
func (s shadow) droppedPages(id string) (map[int][]byte, error) {
	entries, err := os.ReadDir(s.droppedPath(id))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	pages := map[int][]byte{}
	for _, entry := range entries {
		at, parseErr := strconv.Atoi(entry.Name())
		page, readErr := os.ReadFile(filepath.Join(s.droppedPath(id), entry.Name()))
		pages[at], err = page, errors.Join(err, parseErr, readErr)
	}
	return pages, err
}
