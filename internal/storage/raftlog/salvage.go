package raftlog

import (
	"errors"
	"io/fs"
	"iter"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// Salvage yields, in runs, the entries of a closed log that follow (index, term)
// with no gap. It passes over damage elsewhere, and changes nothing.
//
// Every frame names the entry that it follows, and two entries with one index and
// term have the same entries before them. So what it yields is a leader's log,
// whichever frames are lost.
func Salvage(dir string, index, term uint64) iter.Seq2[[]*raftpb.Entry, error] {
	return func(yield func([]*raftpb.Entry, error) bool) {
		c := newChain(index, term)
		defer c.close()
		err := c.scanAll(dir, c.add)
		for next := index + 1; err == nil && next <= c.last; {
			out := page{room: math.MaxUint64}
			if err = (spans{c.spans.holding(next)}).read(next, c.last+1, &out); err == nil && !yield(out.entries, nil) {
				return
			}
			next += uint64(len(out.entries))
		}
		if err != nil {
			yield(nil, err)
		}
	}
}

// chain is the entries found so far that follow start.
type chain struct {
	start    position
	last     uint64
	commit   uint64 // as of the last frame
	terms    terms
	spans    spans
	segments []*segment
	reader   replay
}

func newChain(index, term uint64) *chain {
	return &chain{start: position{index, term}, last: index, terms: terms{{index, term}}}
}

func (c *chain) close() {
	for _, s := range c.segments {
		_ = s.file.Close() // it was only read
	}
}

// scanAll passes on every intact frame, oldest first.
func (c *chain) scanAll(dir string, take func(*segment, *frame)) error {
	paths, err := segmentPaths(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, path := range paths {
		s, err := openSegment(path, true)
		if errors.Is(err, vfs.ErrDamaged) {
			continue // its frames cannot be checked without the salt
		} else if err != nil {
			return err
		}
		c.segments = append(c.segments, s)
		if err := c.scan(s, take); err != nil {
			return err
		}
	}
	return nil
}

// scan passes on a segment's intact frames. After a bad one, it tries each byte as the start of the next.
func (c *chain) scan(s *segment, take func(*segment, *frame)) error {
	for at := int64(firstFrame); at+frameHeaderSize <= s.size; {
		data, err := c.reader.frameAt(s, at)
		if err != nil {
			return err
		}
		if f, ok := s.decodeFrame(data, at); ok {
			take(s, new(f)) // or every byte that is tried would allocate
			at = f.end
		} else {
			at++
		}
	}
	return nil
}

func (c *chain) holds(p position) bool {
	return p.index >= c.start.index && p.index <= c.last && c.terms.at(p.index) == p.term
}

func (c *chain) add(s *segment, f *frame) {
	end := f.prev.index + f.count
	switch {
	case f.prev.index < c.start.index:
		c.last, c.terms, c.spans = c.start.index, terms{c.start}, nil // the frame replaced them
		if end <= c.start.index || f.term != c.start.term {
			return
		}
	case !c.holds(f.prev):
		return
	}
	c.terms.cut(max(f.prev.index, c.start.index))
	if f.count > 0 {
		c.terms.add(f.prev.index+1, f.term)
	}
	c.spans.add(s, f)
	c.last, c.commit = end, f.state.commit
}
