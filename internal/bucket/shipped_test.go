package bucket

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/swapline/swapline/internal/history"
	"github.com/swapline/swapline/internal/node/archive"
	"github.com/swapline/swapline/internal/node/backup"
)

// sample has the objects that release 6 shipped, and sample.key a key that was made for them alone.
// Its revisions are a=1 (2), b=2 (3), a=3 (4) and b deleted (5). It has bases at revisions 1, 3, 3 and 5.
const sample = "testdata/release6"

// sampleSource serves a copy of the sample as a storage would. fetching is called at each request for an object.
func sampleSource(t *testing.T, fetching func(*Source)) (source *Source, dir string) {
	dir = t.TempDir()
	must(0, os.CopyFS(dir, os.DirFS(sample)))
	b := mock(t, func(w http.ResponseWriter, r *http.Request) {
		if !r.URL.Query().Has("list-type") {
			fetching(source)
			http.ServeFile(w, r, filepath.Join(dir, path.Base(r.URL.Path)))
			return
		}
		var listed string
		for _, e := range must(os.ReadDir(dir)) {
			listed += fmt.Sprintf("<Contents><Key>prefix/%s</Key></Contents>", e.Name())
		}
		fmt.Fprintf(w, "<ListBucketResult>%s</ListBucketResult>", listed)
	})
	keys := must(age.ParseIdentities(bytes.NewReader(must(os.ReadFile(sample + ".key")))))
	source = must(b.Source(keys, t.TempDir()))
	return source, dir
}

func restore(t *testing.T, from *Source, until string) (int64, error) {
	target, opts := must(archive.ParseTarget(until)), backup.Options{KeepRevision: true}
	restored, err := archive.Restore(t.Context(), from, t.TempDir(), target, opts, new(archive.Progress))
	return restored.Revision, err
}

// Promises: restore-14.
func TestWhatRelease6ShippedOpensWhole(t *testing.T) {
	source, _ := sampleSource(t, func(*Source) {})
	status, err := archive.Inspect(t.Context(), source, new(archive.Progress))
	if err != nil || len(status.Spans) != 1 || status.Spans[0].To.Revision != 5 || len(status.Doubts) > 0 {
		t.Errorf("its status is %+v and %v", status, err)
	}
	for until, want := range map[string]int64{"2": 2, "3": 3, "4": 4, "5": 5, "2027-01-10T17:43:35Z": 3} {
		if got, err := restore(t, source, until); got != want {
			t.Errorf("until %s gave revision %d and %v, want %d", until, got, err, want)
		}
	}
	var changes []string
	must(history.FromArchive(t.Context(), source, t.TempDir(), history.Filter{}, func(c *history.Change) error {
		changes = append(changes, fmt.Sprintf("%s %s=%s", c.Action, []byte(c.Key), []byte(c.Value)))
		return nil
	}, new(archive.Progress)))
	if got := strings.Join(changes, ", "); got != "put a=1, put b=2, put a=3, delete b=" {
		t.Errorf("its changes are %s", got)
	}
}

// Promises: restore-10.
func TestADamagedHeaderIsToldFromAWrongKey(t *testing.T) {
	source, dir := sampleSource(t, func(*Source) {})
	stranger := must(age.GenerateX25519Identity())
	// One wrong bit in its header makes a file look like this one.
	locked := must(io.ReadAll(must(age.EncryptReader(strings.NewReader("x"), stranger.Recipient()))))
	for _, victim := range append(must(filepath.Glob(dir+"/*-r3-*.db.age")), dir+"/0-newest.age") {
		must(0, os.WriteFile(victim, locked, 0o600))
	}
	if got, err := restore(t, source, "4"); got != 4 {
		t.Errorf("got revision %d and %v", got, err)
	}
	source.keys = []age.Identity{must(age.GenerateX25519Identity())}
	if _, err := restore(t, source, "4"); !errors.Is(err, archive.ErrUnavailable) {
		t.Errorf("a wrong key gave %v", err)
	}
}

func TestACheckHoldsOneBaseAtATime(t *testing.T) {
	var counting sync.Mutex
	var most int
	source, _ := sampleSource(t, func(s *Source) {
		time.Sleep(20 * time.Millisecond) // so that downloads overlap if they may
		counting.Lock()
		defer counting.Unlock()
		most = max(most, len(must(os.ReadDir(s.dir))))
	})
	must(archive.Inspect(t.Context(), source, new(archive.Progress)))
	if most != 1 {
		t.Errorf("it held %d bases at once", most)
	}
}

// Promises: restore-14.
func TestAFileIsStoredOnlyOnceItIsListed(t *testing.T) {
	key := []age.Recipient{must(age.GenerateX25519Identity()).Recipient()}
	for listing, stored := range map[string]bool{
		"": false, "<ListBucketResult></ListBucketResult>": false,
		"<ListBucketResult><Contents><Key>prefix/f.age</Key><Size>0</Size></Contents></ListBucketResult>":   false,
		"<ListBucketResult><Contents><Key>prefix/f.age</Key><Size>201</Size></Contents></ListBucketResult>": true,
	} {
		b := mock(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet {
				fmt.Fprint(w, listing)
			}
		})
		if err := b.Put(t.Context(), "f", strings.NewReader("x"), 1, key); stored != (err == nil) {
			t.Errorf("a storage that lists %q gave %v", listing, err)
		}
	}
}
