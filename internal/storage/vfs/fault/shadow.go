package fault

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

const sectorSize = 512

// shadow records what of a data directory is durable. It is itself in files, so
// it outlives the process: what one run left unsynced can be lost after the next.
//
//	names-ID/  a directory as of its last sync: a hard link for each file, and
//	           for each subdirectory a symbolic link that holds its ID
//	undo-ID    the bytes of a file that were overwritten since its last sync
//	dropped-ID/  the pages of a file that a failed sync left unwritten
type shadow struct {
	dir     string
	dataDir string
}

func (s shadow) namesPath(id string) string { return filepath.Join(s.dir, "names-"+id) }
func (s shadow) undoPath(id string) string  { return filepath.Join(s.dir, "undo-"+id) }

// An ID stays with a file or directory through renames.
func statID(fd int, path string) (string, error) {
	var stat unix.Statx_t
	err := unix.Statx(fd, path, unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &stat)
	return fmt.Sprintf("%d-%d.%d", stat.Ino, stat.Btime.Sec, stat.Btime.Nsec), err
}

func fileID(f *os.File) (string, error)  { return statID(int(f.Fd()), "") }
func pathID(path string) (string, error) { return statID(unix.AT_FDCWD, path) }

// settle records the data directory, as it is, as durable.
func (s shadow) settle() error {
	if err := errors.Join(os.RemoveAll(s.dir), os.MkdirAll(s.dir, 0o700), os.MkdirAll(s.dataDir, 0o700)); err != nil {
		return err
	}
	return filepath.WalkDir(s.dataDir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		return s.saveNames(path)
	})
}

// saveNames atomically replaces the record of dir.
func (s shadow) saveNames(dir string) error {
	id, err := pathID(dir)
	if err != nil {
		return err
	}
	tmp := s.namesPath("tmp")
	for {
		entries, err := os.ReadDir(dir)
		if err := errors.Join(err, os.RemoveAll(tmp), os.Mkdir(tmp, 0o700)); err != nil {
			return err
		}
		if err = linkAll(entries, dir, tmp); err == nil {
			break
		}
		if !errors.Is(err, fs.ErrNotExist) { // else dir has just changed: list it again
			return err
		}
	}
	if err := os.MkdirAll(s.namesPath(id), 0o700); err != nil {
		return err
	}
	if err := unix.Renameat2(unix.AT_FDCWD, tmp, unix.AT_FDCWD, s.namesPath(id), unix.RENAME_EXCHANGE); err != nil {
		return err
	}
	return os.RemoveAll(tmp)
}

func linkAll(entries []fs.DirEntry, dir, names string) error {
	for _, entry := range entries {
		if entry.Type() == fs.ModeSymlink { // nothing rests on a link, so a power cut may take it
			continue
		}
		from, to := filepath.Join(dir, entry.Name()), filepath.Join(names, entry.Name())
		id, err := pathID(from)
		switch {
		case err != nil:
		case entry.IsDir():
			err = os.Symlink(id, to)
		default:
			err = os.Link(from, to)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// undoHeader precedes Length old bytes in an undo file. The change was to
// [Offset, End). FileSize is the size before it.
type undoHeader struct{ FileSize, Offset, End, Length int64 }

type undoRecord struct {
	undoHeader
	old []byte
}

// saveBytes appends f's size, and its bytes in [from, to), to its undo file.
func (s shadow) saveBytes(id string, f *os.File, from, to int64) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	old := make([]byte, max(0, min(to, info.Size())-from))
	if _, err := f.ReadAt(old, from); err != nil {
		return err
	}
	record, err := binary.Append(nil, binary.LittleEndian, undoHeader{info.Size(), from, to, int64(len(old))})
	if err != nil {
		return err
	}
	return appendTo(s.undoPath(id), append(record, old...))
}

// undoRecords reads an undo file. A record that is cut short is of a write that never began.
func (s shadow) undoRecords(id string) (records []undoRecord, err error) {
	data, err := os.ReadFile(s.undoPath(id))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for {
		var h undoHeader
		n, short := binary.Decode(data, binary.LittleEndian, &h)
		if short != nil || int64(len(data)-n) < h.Length {
			return records, err
		}
		records, data = append(records, undoRecord{h, data[n:][:h.Length]}), data[n:][h.Length:]
	}
}

func appendTo(path string, data []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Close())
}

// revert rebuilds the data directory from the shadow. If tear is not nil, it
// picks unsynced sectors to keep.
func (s shadow) revert(tear *rand.Rand) error {
	id, err := pathID(s.dataDir)
	if err != nil {
		return err
	}
	if _, err := os.Stat(s.namesPath(id)); err != nil {
		return fmt.Errorf("%s was replaced with no call to Settle: %w", s.dataDir, err)
	}
	if err := os.RemoveAll(s.dataDir); err != nil {
		return err
	}
	if err := s.rebuild(s.dataDir, id, tear); err != nil {
		return err
	}
	return s.settle()
}

func (s shadow) rebuild(dir, id string, tear *rand.Rand) error {
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(s.namesPath(id))
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // never synced, so empty
		return err
	}
	for _, entry := range entries {
		from, to := filepath.Join(s.namesPath(id), entry.Name()), filepath.Join(dir, entry.Name())
		if entry.Type() == fs.ModeSymlink {
			var child string
			if child, err = os.Readlink(from); err == nil {
				err = s.rebuild(to, child, tear)
			}
		} else if err = os.Link(from, to); err == nil {
			err = s.undo(to, tear)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// undo takes back a file's unsynced writes.
func (s shadow) undo(path string, tear *rand.Rand) error {
	id, err := pathID(path)
	if err != nil {
		return err
	}
	records, err := s.undoRecords(id)
	dropped, droppedErr := s.droppedPages(id)
	if err := errors.Join(err, droppedErr); err != nil || len(records)+len(dropped) == 0 {
		return err
	}
	written, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	data := rewind(slices.Clone(written), records)
	for at, page := range dropped {
		copy(data[min(at, len(data)):], page)
	}
	if tear != nil {
		data = resize(data, max(len(data), len(written)))
		for at := 0; at < len(written); at += sectorSize {
			if tear.IntN(2) == 0 {
				copy(data[at:], written[at:min(at+sectorSize, len(written))])
			}
		}
	}
	return os.WriteFile(path, data, 0o600)
}

// rewind applies undo records to a file's content, the last first.
func rewind(data []byte, records []undoRecord) []byte {
	for _, r := range slices.Backward(records) {
		data = resize(data, int(r.FileSize))
		copy(data[min(r.Offset, int64(len(data))):], r.old)
	}
	return data
}

func resize(data []byte, size int) []byte {
	return append(data[:min(size, len(data))], make([]byte, max(0, size-len(data)))...)
}
