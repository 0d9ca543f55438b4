package raftlog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// marks is a small file that says how much log there must be. It exposes losses
// at either end, which the segments alone would pass off as a trim or a torn
// write. It is made before the first segment, so its own loss is damage too.
//
// A failed write-back is reported once to each descriptor, so the writer and the keeper have one each.
type marks struct {
	file *vfs.File
}

// markSlot is the offset of a uint64 and its checksum. Each has a sector to itself.
type markSlot int64

const (
	// markSynced is the number of a batch that is durable. It is written after
	// the batch's sync, and before anyone hears of that.
	markSynced markSlot = 0

	// markOldest is the number of the oldest segment that is needed. It is
	// synced before older ones are removed.
	markOldest markSlot = sectorSize

	marksName = "marks"
	markSize  = 12
)

func openMarks(dir string) (*marks, error) {
	path := filepath.Join(dir, marksName)
	file, err := vfs.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		if segments, err := segmentPaths(dir); err != nil {
			return nil, err
		} else if len(segments) > 0 {
			return nil, fmt.Errorf("%s is missing: %w", path, vfs.ErrDamaged)
		}
		first := make([]byte, 2*sectorSize)
		copy(first[markOldest:], encodeMark(1))
		if err := vfs.WriteFile(stepMarksCreate, path, first); err != nil {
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

// read returns both marks. One of them may be blank, which gives 0: a new log
// has no batch, and earlier releases made a lost file anew without its oldest segment.
func (m *marks) read() (synced, oldest uint64, err error) {
	p := make([]byte, markOldest+markSize)
	if _, err = m.file.ReadAt(p, 0); err != nil && !errors.Is(err, io.EOF) {
		return 0, 0, err
	}
	synced, syncedOK := decodeMark(p[markSynced:][:markSize])
	oldest, oldestOK := decodeMark(p[markOldest:])
	if err != nil || !syncedOK || !oldestOK || synced == 0 && oldest == 0 {
		return 0, 0, fmt.Errorf("%s is unreadable: %w", m.file.Name(), vfs.ErrDamaged)
	}
	return synced, oldest, nil
}

func decodeMark(p []byte) (value uint64, ok bool) {
	return le.Uint64(p), isZero(p) || le.Uint32(p[8:]) == checksum(p[:8])
}

func (m *marks) set(step vfs.Step, which markSlot, value uint64) error {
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
