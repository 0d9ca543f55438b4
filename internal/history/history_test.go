package history

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/node/archive"
)

// fixture has these revisions: a=1 (2), b=2 (3), a=3 (4), b deleted (5), l1 to l6 put (6-11) and expired (12-17), a=4.
const fixture = "../node/archive/testdata/format2"

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func list(t *testing.T, dir string, filter Filter) (string, archive.Walked) {
	t.Helper()
	var found []string
	scratch := t.TempDir()
	walked, err := FromArchive(t.Context(), archive.Dir(dir), scratch, filter, func(c *Change) error {
		found = append(found, fmt.Sprint(c.Revision, " ", c.Action, c.details()))
		return nil
	}, new(archive.Progress))
	must(t, err)
	if left, _ := os.ReadDir(scratch); len(left) > 0 {
		t.Errorf("it left %v", left)
	}
	return strings.Join(found, "; "), walked
}

func TestAReleasedArchiveIsListedByPrefixRevisionAndTime(t *testing.T) {
	at := func(second int) Bound { return Bound{Time: time.Date(2027, 1, 8, 16, 55, second, 0, time.UTC)} }
	a := []byte("a")
	for want, filter := range map[string]Filter{
		`2 put a "1"; 4 put a "3"  was "1"; 18 put a "4"  was "3"`: {Prefix: a},
		`4 put a "3"  was "1"; 5 delete b  was "2"`:                {Since: Bound{Revision: 4}, Until: Bound{Revision: 5}},
		`4 put a "3"  was "1"`:                                     {Prefix: a, Since: at(48), Until: at(53)},
		``:                                                         {By: "nobody"},
	} {
		if got, _ := list(t, fixture, filter); got != want {
			t.Errorf("%+v gave %s, want %s", filter, got, want)
		}
	}
	if got, _ := list(t, fixture, Filter{Prefix: []byte("l3")}); !strings.HasSuffix(got, `l3  was "x"  (lease expired)`) {
		t.Errorf("a key whose lease expired has %s", got)
	}
}

func TestADamagedOrMissingFileEndsTheSearchAndIsSaidTo(t *testing.T) {
	for damaged, harm := range []func(string) error{os.Remove, func(path string) error { return os.Truncate(path, 50) }} {
		dir := t.TempDir()
		must(t, os.CopyFS(dir, os.DirFS(fixture)))
		victims, err := filepath.Glob(filepath.Join(dir, "*-r11-*"))
		must(t, err)
		must(t, harm(victims[0]))
		got, walked := list(t, dir, Filter{Prefix: []byte("a")})
		if got != `2 put a "1"; 4 put a "3"  was "1"` || walked.Legs[0].To.Revision != 5 || len(walked.Damaged) != damaged {
			t.Errorf("got %s and %+v", got, walked)
		}
	}
}

func TestNoKeyValueOrNameCanForgeALine(t *testing.T) {
	change := Change{Revision: 7, By: "-", Action: Put, Key: Text("k\n8 root"), Value: Text("\xff\n"), Previous: Text{}}
	var text, object strings.Builder
	must(t, TextLines(&text)(&change))
	must(t, JSONLines(&object)(&change))
	if want := `7  -  "-"  put "k\n8 root" "\xff\n"  was ""` + "\n"; text.String() != want {
		t.Errorf("got %s, want %s", &text, want)
	}
	want := `{"revision":7,"by":"-","action":"put","key":"k\n8 root","value":{"base64":"/wo="},"previous":""}` + "\n"
	if object.String() != want {
		t.Errorf("got %s, want %s", &object, want)
	}
}
