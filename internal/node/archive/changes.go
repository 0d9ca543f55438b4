package archive

// This file has the format of a file of changes, which docs/reference/archive-format.md describes.

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/storage/vfs"
)

const (
	magic         = "SWAPARCH"
	formatVersion = 2
	headerBytes   = len(magic) + 4
	recordHead    = 5
	entryHead     = 9 // its term and type
	pointBytes    = 16
	// mostChangesBytes is far more than a writer puts in a file, and bounds a reader's memory.
	mostChangesBytes = 1 << 30
)

// The kinds of record.
const (
	recordEntry byte = iota + 1
	recordPoint
	recordName
	recordHistory
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	order      = binary.BigEndian
)

func appendHeader(b []byte, start epoch.History) []byte {
	history := start.Append(nil)
	return append(appendHead(order.AppendUint32(append(b, magic...), formatVersion), recordHistory, len(history)), history...)
}

func appendHead(b []byte, kind byte, size int) []byte {
	return order.AppendUint32(append(b, kind), uint32(size))
}

func appendEntry(b []byte, e *raftpb.Entry) []byte {
	b = order.AppendUint64(appendHead(b, recordEntry, entryHead+len(e.GetData())), e.GetTerm())
	return append(append(b, byte(e.GetType())), e.GetData()...)
}

func appendPoint(b []byte, p Point) []byte {
	return order.AppendUint64(order.AppendUint64(appendHead(b, recordPoint, pointBytes), uint64(p.Time.UnixMilli())), uint64(p.Revision))
}

func appendName(b []byte, f file) []byte {
	return append(appendHead(b, recordName, len(f.name())), f.name()...)
}

// A stretch is some entries, and the point that they lead to. Unless that was noted, it has only a time.
type stretch struct {
	entries []*raftpb.Entry
	point   Point
	noted   bool
}

// changes are what one file holds.
type changes struct {
	// start is the history that the entries follow.
	start     epoch.History
	stretches []stretch
}

// historyAt returns the history up to an index within the file.
func (c *changes) historyAt(index uint64) epoch.History {
	h := c.start
	for _, s := range c.stretches {
		h = extend(h, s.entries[:min(uint64(len(s.entries)), index-h.Last)])
	}
	return h
}

// An outline is what a plan keeps of a file.
type outline struct {
	// start and end are the histories before and after its entries.
	start, end epoch.History
	// outrunsName is set if a restore to the time in its name would leave some of them out.
	outrunsName bool
	skips       []skip
	// inJob, which is all that a base has, is set if it was taken during a large write.
	inJob bool
}

func (c *changes) outline(f file) outline {
	outruns := slices.ContainsFunc(c.stretches, func(s stretch) bool {
		return len(s.entries) > 0 && (!s.noted || s.point.Time.After(f.end.Time))
	})
	return outline{start: c.start, end: c.historyAt(f.end.Index), outrunsName: outruns, skips: c.skips()}
}

// extend returns a history after the committed entries that follow it.
func extend(h epoch.History, entries []*raftpb.Entry) epoch.History {
	next := datadir.Extend(h, entries)
	next.Committed, next.Digests = next.Last, datadir.Digest(h.Digests.Only(h.Last), entries).Only(next.Last)
	return next.Recent()
}

func damaged(why string) error { return fmt.Errorf("%w: %s", vfs.ErrDamaged, why) }

var errMisnamed = damaged("it does not hold what its name says")

func readChanges(dir string, f file) (*changes, error) {
	return fetchChanges(context.Background(), Dir(dir), f)
}

// fetchChanges reads and checks a whole file.
func fetchChanges(ctx context.Context, from Source, f file) (*changes, error) {
	data, err := from.Read(ctx, f.name(), mostChangesBytes)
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

func decodeChanges(data []byte, f file) (*changes, error) {
	end := len(data) - crc32.Size
	if end < headerBytes || !bytes.HasPrefix(data, []byte(magic)) || crc32.Checksum(data[:end], castagnoli) != order.Uint32(data[end:]) {
		return nil, damaged("its checksum does not match its contents")
	}
	if version := order.Uint32(data[len(magic):]); version != formatVersion {
		return nil, fmt.Errorf("%w: it has format %d, so use the build that wrote it", vfs.ErrVersion, version)
	}
	var c *changes
	var open stretch
	for rest, index := data[headerBytes:end], f.after; len(rest) >= recordHead; {
		kind, size := rest[0], int(order.Uint32(rest[1:]))
		if rest = rest[recordHead:]; size > len(rest) {
			break
		}
		body := rest[:size:size]
		switch rest = rest[size:]; {
		case c == nil:
			start, err := epoch.Decode(body)
			if c = (&changes{start: start}); kind != recordHistory || err != nil || start.Last != index {
				rest = nil
			}
		case kind == recordEntry && size >= entryHead:
			index++
			open.entries = append(open.entries, &raftpb.Entry{
				Index: new(index), Term: new(order.Uint64(body)), Type: new(raftpb.EntryType(body[entryHead-1])), Data: body[entryHead:],
			})
		case kind == recordPoint && size == pointBytes:
			open.noted, open.point = true, Point{time.UnixMilli(int64(order.Uint64(body))).UTC(), index, int64(order.Uint64(body[8:]))}
			c.stretches, open = append(c.stretches, open), stretch{}
		case kind == recordName && len(rest) == 0 && string(body) == f.name() && index == f.end.Index:
			open.point.Time = f.end.Time
			c.stretches = append(c.stretches, open)
			return c, nil
		default:
			rest = nil
		}
	}
	return nil, errMisnamed
}
