package ship

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"filippo.io/age"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/node/archive"
)

// A fakeBucket has names only, in the order of their arrival.
type fakeBucket struct {
	mu    sync.Mutex
	names []string
	// claims has the names that say whose the prefix is.
	claims []string
	// refused is a part of each name that it will not take, or empty.
	refused string
}

func (b *fakeBucket) Names(context.Context) ([]string, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Concat(b.claims, b.names), nil
}

func (b *fakeBucket) Put(_ context.Context, name string, _ io.Reader, _ int64, _ []age.Recipient) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.refused != "" && strings.Contains(name, b.refused) {
		return errors.New("an outage")
	}
	if name != archive.HeadName && strings.HasPrefix(name, "0-") {
		b.claims = append(b.claims, name)
	} else if name != archive.HeadName {
		b.names = append(b.names, name)
	}
	return nil
}

func (b *fakeBucket) Delete(_ context.Context, name string) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.names = slices.DeleteFunc(b.names, func(other string) bool { return other == name })
	return nil
}

func (b *fakeBucket) files() []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.names)
}

func (b *fakeBucket) refuse(part string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.refused = part
}

// A scene plays the archiver, with empty files.
type scene struct {
	*Shipper
	t                     *testing.T
	bucket                *fakeBucket
	index, cluster, owner int
}

func newScene(t *testing.T) *scene {
	s := &scene{t: t, bucket: new(fakeBucket), cluster: 1, owner: 7}
	s.Shipper = New(Options{
		From: archive.Dir(t.TempDir()), To: s.bucket, Retention: time.Hour,
		Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	return s
}

func (s *scene) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *scene) path(name string) string { return filepath.Join(string(s.From), name) }

func (s *scene) write(after int, kind string) string {
	time.Sleep(time.Millisecond)
	at := time.Now().UTC().Format("20060102T150405.000Z")
	name := fmt.Sprintf("%s-%016x-%d-%d-r%[4]d-%016x-e1.%s", at, s.cluster, after, s.index, s.owner, kind)
	s.must(os.WriteFile(s.path(name), nil, 0o600))
	return name
}

func (s *scene) base() string { return s.write(0, "db") }

func (s *scene) changes() string {
	s.index++
	name := s.write(s.index-1, "changes")
	head := fmt.Appendf(nil, `{"file":%q,"complete":%q}`, name, time.Now().Format(time.RFC3339Nano))
	s.must(os.WriteFile(s.path(archive.HeadName), head, 0o600))
	return name
}

// expect lets ten seconds pass.
func (s *scene) expect(lag float64, files ...string) {
	s.t.Helper()
	time.Sleep(10 * time.Second)
	if got := s.bucket.files(); !slices.Equal(got, files) {
		s.t.Fatalf("the bucket has %q, want %q", got, files)
	}
	if got := math.Round(s.Lag()); got != lag {
		s.t.Fatalf("the lag is %v, want %v", got, lag)
	}
}

// Promises: restore-14.
func TestFilesArriveInOrderAndTheLagCountsOnlyWhatCanBeRestored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.bucket.refuse(".db")
		go s.Run(t.Context())
		first, base, second := s.changes(), s.base(), s.changes()
		s.expect(math.Inf(1), first, second)
		s.bucket.refuse("")
		s.expect(20, first, second, base)

		third, fourth := s.changes(), s.changes()
		s.bucket.refuse(third)
		later := s.base()
		s.expect(30, first, second, base)
		s.bucket.refuse("")
		s.expect(20, first, second, base, third, fourth, later)

		s.must(os.Remove(s.path(s.changes()))) // as if it was pruned during an outage
		afterGap := s.changes()
		s.expect(30, first, second, base, third, fourth, later, afterGap)
		mending := s.base()
		s.expect(20, first, second, base, third, fourth, later, afterGap, mending)
	})
}

func TestPruningKeepsWhatTheRetentionNeedsAndWhatIsAnothers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		old := []string{s.changes(), s.base(), s.changes()}
		foreign := strings.Replace(old[1], "7-e1", "8-e1", 1)
		s.bucket.names = []string{foreign}
		go s.Run(t.Context())
		time.Sleep(time.Minute)
		s.bucket.refuse(".db")
		last, base := s.changes(), s.base()
		time.Sleep(time.Minute)
		for _, name := range append(old, last) {
			s.must(os.Remove(s.path(name)))
		}
		next := s.changes()
		time.Sleep(2 * time.Hour)
		s.expect(7210, foreign, old[2], old[1], last, next) // the bucket has no later base

		s.bucket.refuse("")
		time.Sleep(2 * reviewInterval)
		s.expect(8420, foreign, next, base)

		s.must(s.bucket.Delete(t.Context(), next))
		time.Sleep(reviewInterval)
		s.expect(9030, foreign, base, next)
	})
}
