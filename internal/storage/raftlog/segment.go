package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// ErrCopied reports a segment that is not the file it was created as. The log
// has been copied or restored, so it may have forgotten entries or votes.
var ErrCopied = errors.New("the log is a copy of the original files")

const (
	segmentMagic = "swplnlog"
	// What follows a segment's last batch is zero in the first format. In the second it is whatever the file held before.
	formatBlank  = 1
	formatReused = 2

	segmentSuffix = ".log"
	summarySuffix = ".summary"
	freedSuffix   = ".free"

	// pageSize is the page cache's unit.
	pageSize = 4096

	// sectorSize is the most that a disk is trusted to write atomically.
	sectorSize = 512

	// firstFrame is where frames start. The sector before it holds a
	// segmentHeader, zeros, and in its last four bytes a checksum.
	firstFrame = sectorSize
)

// segmentHeader opens a segment. Every format version keeps Magic, Version and
// the checksum in place, which tells a newer format from a flipped bit.
type segmentHeader struct {
	Magic    [len(segmentMagic)]byte
	Version  uint32
	Salt     uint32
	Number   uint64
	Identity vfs.Identity
}

// segment is one file of the log. It stays open for as long as it exists.
type segment struct {
	file   *vfs.File
	path   string
	number uint64
	salt   uint32
	size   int64 // when it was opened or created; batches may run past it
	reused bool
	// summary belongs to the writer until the segment is sealed, and then to the keeper.
	summary summary
}

// pathWith returns the path of a file that goes with the segment.
func (s *segment) pathWith(suffix string) string {
	return strings.TrimSuffix(s.path, segmentSuffix) + suffix
}

func segmentPath(dir string, number uint64) string {
	return filepath.Join(dir, fmt.Sprintf("%012d%s", number, segmentSuffix))
}

// Owns reports whether a log makes a file with this name.
func Owns(name string) bool {
	return isSegment(name) || isCompanion(name) || name == spareName || name == marksName || name == marksName+".tmp"
}

// isCompanion reports whether a name is that of a summary, whole or not, or of a freed file.
func isCompanion(name string) bool {
	return slices.ContainsFunc([]string{summarySuffix, summarySuffix + ".tmp", freedSuffix}, func(suffix string) bool {
		number, ok := strings.CutSuffix(name, suffix)
		return ok && isSegment(number+segmentSuffix)
	})
}

func isSegment(name string) bool {
	number, _ := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 64)
	return name == segmentPath("", number)
}

// writeHeader records the file's identity. It does not sync.
func (s *segment) writeHeader() error {
	identity, err := s.file.Identity()
	if err != nil {
		return err
	}
	header := segmentHeader{Version: formatBlank, Salt: s.salt, Number: s.number, Identity: identity}
	if s.reused {
		header.Version = formatReused
	}
	copy(header.Magic[:], segmentMagic)
	sector := make([]byte, firstFrame)
	if _, err := binary.Encode(sector, le, header); err != nil {
		return err
	}
	le.PutUint32(sector[firstFrame-4:], checksum(sector[:firstFrame-4]))
	return s.file.WriteAt(stepSegmentHeader, sector, 0)
}

// openSegment opens a segment and checks its header.
func openSegment(path string, allowCopy bool) (*segment, error) {
	file, err := vfs.Open(path)
	if err != nil {
		return nil, err
	}
	s := &segment{file: file, path: path}
	if err := s.readHeader(allowCopy); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return s, nil
}

func (s *segment) readHeader(allowCopy bool) error {
	sector := make([]byte, firstFrame)
	if err := s.readAt(sector, 0); err != nil {
		return err
	}
	var header segmentHeader
	if _, err := binary.Decode(sector, le, &header); err != nil {
		return err
	}
	identity, err := s.file.Identity()
	switch {
	case err != nil:
		return err
	case le.Uint32(sector[firstFrame-4:]) != checksum(sector[:firstFrame-4]) || string(header.Magic[:]) != segmentMagic:
		return fmt.Errorf("%s: header: %w", s.path, vfs.ErrDamaged)
	case header.Version != formatBlank && header.Version != formatReused:
		return fmt.Errorf("%s: version %d, want up to %d: %w", s.path, header.Version, formatReused, vfs.ErrVersion)
	case segmentPath(filepath.Dir(s.path), header.Number) != s.path:
		return fmt.Errorf("%s: holds segment %d: %w", s.path, header.Number, vfs.ErrDamaged)
	case !header.Identity.SameFile(identity) && !allowCopy:
		return fmt.Errorf("%s: %w", s.path, ErrCopied)
	}
	s.number, s.salt, s.reused = header.Number, header.Salt, header.Version == formatReused
	s.size, err = s.file.Size()
	return err
}

// write puts frames at the segment's end. It may use the memory after them.
func (s *segment) write(frames []byte, at int64) error {
	if s.reused { // whole pages, or the kernel would first read the rest of an old one from the disk
		return s.file.WriteAt(stepWrite, append(frames, zeros[:-(at+int64(len(frames)))&(pageSize-1)]...), at)
	}
	// The pieces are as small as zeros, and for the same reason. Each ends on a page, since
	// a crash between two must leave a blank sector in the frame, or that would look damaged.
	for len(frames) > 0 {
		size := min(len(frames), len(zeros)-int(at%pageSize))
		if err := s.file.WriteAt(stepWrite, frames[:size], at); err != nil {
			return err
		}
		frames, at = frames[size:], at+int64(size)
	}
	return nil
}

// readAt reads bytes that must be there.
func (s *segment) readAt(p []byte, at int64) error { return s.readFrom(s.file, p, at) }

func (s *segment) readFrom(file io.ReaderAt, p []byte, at int64) error {
	_, err := file.ReadAt(p, at)
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%s: ends before byte %d: %w", s.path, at+int64(len(p)), vfs.ErrDamaged)
	}
	return err
}
