package bucket

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/swapline/swapline/internal/node/archive"
)

// Promises: restore-14.
func TestAFileOpensWithTheKeyOfEitherCopy(t *testing.T) {
	keys, objects := map[string]age.Identity{}, map[string][]byte{}
	for _, name := range []string{"file", archive.SecondCopy("file")} {
		key := must(age.GenerateX25519Identity())
		keys[name] = key
		objects[name] = must(io.ReadAll(must(age.EncryptReader(strings.NewReader("text"), key.Recipient()))))
	}
	b := mock(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"tag"`)
		if object, found := objects[strings.TrimSuffix(filepath.Base(r.URL.Path), suffix)]; found {
			http.ServeContent(w, r, "", time.Now(), bytes.NewReader(object))
			return
		}
		listing := "<ListBucketResult>"
		for name := range objects {
			listing += "<Contents><Key>prefix/" + name + suffix + "</Key></Contents>"
		}
		_, _ = io.WriteString(w, listing+"</ListBucketResult>")
	})
	read := func(key age.Identity) ([]byte, error) {
		source := must(b.Source([]age.Identity{key}, t.TempDir()))
		must(source.Names(t.Context()))
		return source.Read(t.Context(), "file", 1<<10)
	}
	for name, key := range keys {
		if got, err := read(key); string(got) != "text" {
			t.Errorf("the key of %s gave %q and %v", name, got, err)
		}
	}
	if _, err := read(must(age.GenerateX25519Identity())); !errors.Is(err, archive.ErrLocked) {
		t.Errorf("another key gave %v", err)
	}
}
