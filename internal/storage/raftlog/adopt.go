package raftlog

import "errors"

// Adopt makes a closed log that is a copy count as an original. That is only for a log under whose
// member ID nothing has been promised yet. A crash leaves each header as it was, or adopted.
func Adopt(dir string) error {
	paths, err := segmentPaths(dir)
	for _, path := range paths {
		err = errors.Join(err, adoptSegment(path))
	}
	return err
}

// adoptSegment leaves it to Open to judge a segment that cannot be read.
func adoptSegment(path string) error {
	s, err := openSegment(path, false)
	if err == nil {
		return s.file.Close()
	} else if !errors.Is(err, ErrCopied) {
		return nil
	}
	if s, err = openSegment(path, true); err != nil {
		return err
	}
	return errors.Join(s.writeHeader(), s.file.Sync(stepSegmentSync), s.file.Close())
}
