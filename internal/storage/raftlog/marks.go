package raftlog

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// marks is a small file that says how much log there must be. It exposes losses
// at either end, which the segments alone would pass off as a trim or a torn
// write. A mark may be out of date or unreadable; then it proves less.
type marks struct {
	file *vfs.File
}

// mark is the offset of a uint64 and its checksum. Each has a sector to itself.
type mark int64

const (
	// markSynced is the number of a batch that is durable. It is written after
	// each sync, and reaches the disk with the kernel's next write-back.
	markSynced mark = 0

	// markOldest is the number of the oldest segment that is needed. It is
	// synced before older ones are removed.
	markOldest mark = sectorSize

	marksName = "marks"
	markSize  = 12
)

func openMarks(dir string) (*marks, error) {
	path := filepath.Join(dir, marksName)
	file, err := vfs.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		blank := make([]byte, 2*sectorSize)
		copy(blank[markOldest:], encodeMark(1))
		if segments, err := segmentPaths(dir); err != nil {
			return nil, err
		} else if len(segments) > 0 {
			clear(blank) // which of them must exist is no longer known
		}
		if err := vfs.WriteFile(stepMarksCreate, path, blank); err != nil {
			return nil, err
		}
		file, err = vfs.Open(path)
	}
	if err != nil {
		return nil, err
	}
	return &marks{file}, nil
}

func encodeMark(value uint64) []byte {
	p := le.AppendUint64(make([]byte, 0, markSize), value)
	return le.AppendUint32(p, checksum(p))
}

// get returns a mark's value, or 0 if it has none.
func (m *marks) get(which mark) (uint64, error) {
	p := make([]byte, markSize)
	if _, err := m.file.ReadAt(p, int64(which)); err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	if le.Uint32(p[8:]) != checksum(p[:8]) {
		return 0, nil
	}
	return le.Uint64(p), nil
}

func (m *marks) set(step vfs.Step, which mark, value uint64) error {
	return m.file.WriteAt(step, encodeMark(value), int64(which))
}

// keepFrom durably disowns the segments before the one with this number.
func (m *marks) keepFrom(oldest uint64) error {
	if err := m.set(stepTrimMark, markOldest, oldest); err != nil {
		return err
	}
	return m.file.Sync(stepTrimSync)
}

func (m *marks) close() error {
	return errors.Join(m.file.Sync(stepMarksClose), m.file.Close())
}
