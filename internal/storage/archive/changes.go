package archive

// This file has the format of a file of changes, which docs/archive.md describes.

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"time"

	"github.com/swapline/swapline/internal/storage/apply"
	"github.com/swapline/swapline/internal/storage/vfs"
)

const (
	magic         = "SWAPARCH"
	formatVersion = 1
	headerBytes   = len(magic) + 4
	recordHead    = 5
	termBytes     = 8
	pointBytes    = 16
	// mostChangesBytes is far more than a writer puts in a file, and bounds a reader's memory.
	mostChangesBytes = 1 << 30
)

// The kinds of record.
const (
	recordEntry byte = iota + 1
	recordPoint
	recordName
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	order      = binary.BigEndian
)

func appendHeader(b []byte) []byte { return order.AppendUint32(append(b, magic...), formatVersion) }

func appendHead(b []byte, kind byte, size int) []byte {
	return order.AppendUint32(append(b, kind), uint32(size))
}

func appendEntry(b []byte, e apply.Entry) []byte {
	return append(order.AppendUint64(appendHead(b, recordEntry, termBytes+len(e.Command)), e.Term), e.Command...)
}

func appendPoint(b []byte, p Point) []byte {
	return order.AppendUint64(order.AppendUint64(appendHead(b, recordPoint, pointBytes), uint64(p.Time.UnixMilli())), uint64(p.Revision))
}

func appendName(b []byte, f file) []byte {
	return append(appendHead(b, recordName, len(f.name())), f.name()...)
}

// A stretch is some entries, and the point that they lead to. Unless that was noted, it has only a time.
type stretch struct {
	entries []apply.Entry
	point   Point
	noted   bool
}

func damaged(why string) error { return fmt.Errorf("%w: %s", vfs.ErrDamaged, why) }

// readChanges reads and checks a whole file.
func readChanges(dir string, f file) ([]stretch, error) {
	path := filepath.Join(dir, f.name())
	if size, err := sizeOf(path); err != nil {
		return nil, err
	} else if size > mostChangesBytes {
		return nil, damaged("it is too long")
	}
	data, err := vfs.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return decodeChanges(data, f)
}

func sizeOf(path string) (int64, error) {
	f, err := vfs.OpenReadOnly(path)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	return f.Size()
}

func decodeChanges(data []byte, f file) ([]stretch, error) {
	end := len(data) - crc32.Size
	if end < headerBytes || !bytes.HasPrefix(data, []byte(magic)) || crc32.Checksum(data[:end], castagnoli) != order.Uint32(data[end:]) {
		return nil, damaged("its checksum does not match its contents")
	}
	if version := order.Uint32(data[len(magic):]); version != formatVersion {
		return nil, fmt.Errorf("%w: it has format %d, so use the build that wrote it", vfs.ErrVersion, version)
	}
	var stretches []stretch
	var open stretch
	for rest, index := data[headerBytes:end], f.after; len(rest) >= recordHead; {
		kind, size := rest[0], int(order.Uint32(rest[1:]))
		if rest = rest[recordHead:]; size > len(rest) {
			break
		}
		body := rest[:size:size]
		switch rest = rest[size:]; {
		case kind == recordEntry && size >= termBytes:
			index++
			open.entries = append(open.entries, apply.Entry{Index: index, Term: order.Uint64(body), Command: body[termBytes:]})
		case kind == recordPoint && size == pointBytes:
			open.noted, open.point = true, Point{time.UnixMilli(int64(order.Uint64(body))).UTC(), index, int64(order.Uint64(body[8:]))}
			stretches, open = append(stretches, open), stretch{}
		case kind == recordName && len(rest) == 0 && string(body) == f.name() && index == f.end.Index:
			open.point.Time = f.end.Time
			return append(stretches, open), nil
		default:
			rest = nil
		}
	}
	return nil, damaged("it does not hold what its name says")
}
