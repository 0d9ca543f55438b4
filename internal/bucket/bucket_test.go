package bucket

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/swapline/swapline/internal/node/archive"
	"github.com/swapline/swapline/internal/storage/vfs"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func credentialsIn(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "credentials")
	must(0, os.WriteFile(path, []byte(text), 0o600))
	return path
}

const plainCredentials = "[default]\naws_access_key_id = id\naws_secret_access_key = se#cret\n"

func mock(t *testing.T, serve http.HandlerFunc) *Bucket {
	server := httptest.NewServer(serve)
	t.Cleanup(server.Close)
	options := Options{Endpoint: server.URL, Region: "here", CredentialsFile: credentialsIn(t, plainCredentials)}
	return must(Open("s3://bucket/prefix", options))
}

func TestNoOtherHostIsEverAsked(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		t.Errorf("another host got %s", r.URL)
	}))
	defer other.Close()
	b := mock(t, func(w http.ResponseWriter, r *http.Request) {
		http.Redirect(w, r, other.URL, http.StatusTemporaryRedirect)
	})
	if _, err := b.Names(t.Context()); err == nil {
		t.Error("a redirect passed for a list")
	}
	own := newTransport(b.client.EndpointURL())
	if _, err := own.RoundTrip(must(http.NewRequest(http.MethodGet, other.URL, nil))); err == nil { //nolint:bodyclose
		t.Error("the transport took a request for another host")
	}
	if own.plain.(*http.Transport).Proxy != nil {
		t.Error("the transport may use a proxy")
	}
}

func TestOnlyPlainCredentialsAreTaken(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	marker := filepath.Join(t.TempDir(), "ran")
	for _, path := range []string{
		"", credentialsIn(t, "[default]\ncredential_process = touch "+marker), credentialsIn(t, "hunter2"),
	} {
		if _, err := openCredentials(path); err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%q gave %v", path, err)
		}
	}
	if _, err := os.Stat(marker); err == nil {
		t.Error("a program was run")
	}
	if got := must(credentialsFile(credentialsIn(t, plainCredentials)).Retrieve()); got.SecretAccessKey != "se#cret" {
		t.Errorf("the secret is %q", got.SecretAccessKey)
	}
}

func TestABadPlaceOrEndpointIsRefused(t *testing.T) {
	path := credentialsIn(t, plainCredentials)
	for _, pair := range [][2]string{
		{"s3://", "http://127.0.0.1:1"}, {"bucket/x", "http://127.0.0.1:1"}, {"s3://bucket", ""},
		{"s3://bucket", "127.0.0.1:1"}, {"s3://bucket", "http://127.0.0.1:1/bucket"},
		{"s3://bucket", "http://a:b@127.0.0.1:1"},
	} {
		if _, err := Open(pair[0], Options{Endpoint: pair[1], CredentialsFile: path}); err == nil {
			t.Errorf("%q was accepted", pair)
		}
	}
}

// cutWriter breaks its connection after so many bytes.
type cutWriter struct {
	http.ResponseWriter
	left int
}

func (w *cutWriter) Write(p []byte) (int, error) {
	w.left -= len(p)
	if w.left < 0 {
		panic(http.ErrAbortHandler)
	}
	return w.ResponseWriter.Write(p)
}

func TestAReadTellsAnOutageFromAMissingOrDamagedFile(t *testing.T) {
	key, plain := must(age.GenerateX25519Identity()), make([]byte, 300<<10)
	must(rand.Read(plain))
	whole := must(io.ReadAll(must(age.EncryptReader(bytes.NewReader(plain), key.Recipient()))))
	flipped := bytes.Clone(whole)
	flipped[len(flipped)/2] ^= 1
	stranger := must(age.GenerateX25519Identity()).Recipient()
	locked := must(io.ReadAll(must(age.EncryptReader(bytes.NewReader(plain), stranger))))
	objects := map[string][]byte{
		"whole": whole, "flipped": flipped, "short": whole[:len(whole)-1], "locked": locked, "empty": {},
	}
	var asked atomic.Int32
	b := mock(t, func(w http.ResponseWriter, r *http.Request) {
		name := strings.TrimSuffix(filepath.Base(r.URL.Path), suffix)
		w.Header().Set("ETag", `"tag"`)
		switch object, found := objects[name]; {
		case name == "forbidden":
			w.WriteHeader(http.StatusForbidden)
		case !found:
			w.WriteHeader(http.StatusNotFound)
		case name == "whole":
			asked.Add(1)
			http.ServeContent(&cutWriter{w, 200 << 10}, r, "", time.Now(), bytes.NewReader(object))
		default:
			http.ServeContent(w, r, "", time.Now(), bytes.NewReader(object))
		}
	})
	source := must(b.Source([]age.Identity{key}, t.TempDir()))
	source.listed = true
	if got, err := source.Read(t.Context(), "whole", 1<<20); !bytes.Equal(got, plain) || asked.Load() != 2 {
		t.Errorf("over a connection that broke, %d requests gave %d bytes and %v", asked.Load(), len(got), err)
	}
	for name, want := range map[string]error{
		"flipped": vfs.ErrDamaged, "short": vfs.ErrDamaged, "empty": vfs.ErrDamaged, "missing": fs.ErrNotExist,
		"locked": archive.ErrLocked, "forbidden": archive.ErrUnavailable,
	} {
		if _, err := source.Local(t.Context(), name); !errors.Is(err, want) {
			t.Errorf("%s gave %v, want %v", name, err, want)
		}
	}
	if left := must(os.ReadDir(source.dir)); len(left) > 0 {
		t.Errorf("it left %v", left)
	}
}
