package raftlog

import (
	"math"

	"go.etcd.io/raft/v3/raftpb"
)

// Page is Entries for a reader that goes through much of the log. It reads the disk once, and returns all that it
// has read: about so many bytes, and at least one entry. Entries stops at an exact size, so it reads the entry that
// does not fit as well, and the next call reads that again.
func (l *Log) Page(lo, hi, bytes uint64) ([]*raftpb.Entry, error) {
	if lo >= hi {
		return nil, nil
	}
	recent := page{room: bytes}
	run, err := l.locateRun(lo, hi, &recent)
	if err != nil || len(run) == 0 {
		return recent.entries, err
	}
	out := page{room: math.MaxUint64}
	if err := run.read(lo, hi, &out); err != nil {
		return nil, l.failRead(lo, err)
	}
	return out.entries, nil
}

// locateRun is locate, but adds the spans that follow in the same segment, as far as out has room.
func (l *Log) locateRun(lo, hi uint64, out *page) (spans, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	first, err := l.locateLocked(lo, hi, out)
	if err != nil || first.segment == nil {
		return nil, err
	}
	run, saved := spans{first}, first.saved
	for _, s := range l.spans[l.spans.before(lo)+1:] {
		saved += s.saved
		complete := run[len(run)-1].last >= min(hi-1, l.stable)
		if complete || s.segment != first.segment || uint64(s.end-first.start+saved) > out.room {
			break
		}
		s.last = min(s.last, l.stable)
		run = append(run, s)
	}
	return run, nil
}
