package raftlog

// Scrub reads about so many bytes of entries from the disk, past the kernel's cache, from the one at index on. It returns
// where to go on, which is zero at the log's end. Damage is returned, and not passed to [Options.Fail].
func (l *Log) Scrub(index uint64, bytes int64) (next uint64, _ error) {
	for bytes > 0 {
		s, first := l.spanFrom(index)
		if s.segment == nil {
			return 0, nil
		}
		index, bytes = s.last+1, bytes-(s.end-s.start)
		if err := s.scrub(); err != nil {
			if now, _ := l.spanFrom(first); now.segment == s.segment && now.start == s.start { // or it was freed meanwhile
				return index, err
			}
		}
	}
	return index, nil
}

// spanFrom returns the first entry on disk at or after index, and its span. That is zero if there is none.
func (l *Log) spanFrom(index uint64) (_ span, first uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if first = max(index, l.trimmed+1); first > l.stable {
		return span{}, first
	}
	return l.spans.holding(first), first
}

func (s span) scrub() error {
	disk := s.segment.file.Uncached(s.segment.path)
	defer disk.Close()
	data := make([]byte, s.end-s.start)
	if err := s.segment.readFrom(disk, data, s.start); err != nil {
		return err
	}
	return s.decode(data, 0, 0, new(page))
}
