package raftlog

import (
	"errors"
	"io/fs"
	"testing"
)

func TestErrorsNameASegmentAndNotItsTemporaryName(t *testing.T) {
	s, err := createSegment(t.Context(), t.TempDir(), 1, order{bytes: int64(len(zeros))})
	must(t, err)
	must(t, s.file.Close())
	_, err = s.file.ReadAt(make([]byte, 1), 0)
	if failure, ok := errors.AsType[*fs.PathError](err); !ok || failure.Path != s.path {
		t.Errorf("got %v, want an error about %s", err, s.path)
	}
}
