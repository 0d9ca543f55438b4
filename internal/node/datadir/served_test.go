package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestLastServedGoesByTheRecordOrElseByTheLog(t *testing.T) {
	path := t.TempDir()
	expectAfter := func(change func(*Dir) error, want time.Time) {
		t.Helper()
		dir, err := Open(path)
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(change(dir), dir.Close()); err != nil {
			t.Fatal(err)
		}
		dir, err = Open(path)
		if err != nil {
			t.Fatal(err)
		}
		if got := dir.LastServed(); !got.Equal(want) {
			t.Errorf("it last served at %v, want %v", got, want)
		}
		if err := dir.Close(); err != nil {
			t.Fatal(err)
		}
	}
	written := time.Now().Add(-time.Minute).Truncate(time.Second)
	served := written.Add(-time.Minute)
	expectAfter(func(*Dir) error { return nil }, time.Time{})
	expectAfter(func(d *Dir) error {
		segment := filepath.Join(d.Live().Log(), "segment")
		return errors.Join(
			os.MkdirAll(d.Live().Log(), 0o700), os.WriteFile(segment, nil, 0o600), os.Chtimes(segment, written, written),
		)
	}, written)
	expectAfter(func(d *Dir) error { return d.NoteServed(served) }, served)
}
