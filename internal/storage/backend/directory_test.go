package backend

import (
	"errors"
	"io/fs"
	"testing"
)

func TestErrorsNameTheLiveFileAndNotItsStagedName(t *testing.T) {
	r := newReplica(t)
	expectNamed := func() {
		t.Helper()
		want, err := NewestFile(r.dir)
		check(t, err)
		live := r.view.Load().generation.file.device
		_, unread := live.ReadAt(make([]byte, bulkSize), -1)
		for _, err := range []error{unread, live.WriteAt("test", []byte{0}, -1), live.Truncate("test", -1)} {
			if failure, ok := errors.AsType[*fs.PathError](err); !ok || failure.Path != want {
				t.Errorf("got %v, want an error about %s", err, want)
			}
		}
	}
	expectNamed() // the first file is staged too
	r.install(r.stage(snapshotAt(t, 1000, 400)))
	expectNamed()
}
