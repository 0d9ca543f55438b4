package archive

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// archiveAgain writes the entries of some files into one more, an hour later, with this key in place of l1. It returns the new time of the first file's end.
func archiveAgain(t *testing.T, dir string, files catalog, owner uint64, key string) (first time.Time) {
	again := files[len(files)-1]
	again.after, again.owner, again.end.Time = files[0].after, owner, again.end.Time.Add(time.Hour)
	var data []byte
	for _, f := range files {
		content, err := readChanges(dir, f)
		must(t, err)
		if data == nil {
			data, first = appendHeader(nil, content.start), f.end.Time.Add(time.Hour)
		}
		for _, s := range content.stretches {
			for _, e := range s.entries {
				e.Data = bytes.Replace(e.Data, []byte("\x02l1"), []byte("\x02"+key), 1)
				data = appendEntry(data, e)
			}
			if s.point.Time = s.point.Time.Add(time.Hour); s.noted {
				data = appendPoint(data, s.point)
			}
		}
	}
	must(t, os.WriteFile(filepath.Join(dir, again.name()), sealed(appendName(data, again)), 0o600))
	return first
}

// Promises: restore-12.
func TestARevisionOfTwoReplicasIsRefusedOnlyIfTheirHistoriesDiffer(t *testing.T) {
	for key, refused := range map[string]bool{"l1": false, "l7": true} {
		dir, files := fixture(t)
		archiveAgain(t, dir, files[3:4], 1, key)
		archiveAgain(t, dir, files[4:6], 1, key)
		if got, err := restore(t, dir, "11"); refused != (err != nil) || refused && !strings.Contains(err.Error(), "two histories each have") {
			t.Errorf("with %s: got %q and %v", key, got, err)
		}
		if got, err := restore(t, dir, "5"); got != "5: a=3" {
			t.Errorf("before %s: got %q and %v", key, got, err)
		}
	}
}

// The later history's file begins where the two still agree, and passes the earlier one's end.
//
// Promises: restore-12.
func TestATimeOfOneHistoryRestoresNoStateOfAnother(t *testing.T) {
	dir, files := fixture(t)
	when := archiveAgain(t, dir, files[4:], files[0].owner, "l7")
	if got, err := restore(t, dir, Target{time: when}.String()); err == nil || !strings.Contains(err.Error(), errForeign.Error()) {
		t.Errorf("got %q and %v", got, err)
	}
}
