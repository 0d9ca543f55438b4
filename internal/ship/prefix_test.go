package ship

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"filippo.io/age"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/swapline/swapline/internal/node/archive"
)

// begin starts an archive and its shipper. stop ends the shipper.
func (s *scene) begin() (stop func()) {
	s.changes()
	s.base()
	return s.start()
}

// start runs a new shipper, which knows nothing of the last.
func (s *scene) start() (stop func()) {
	options := s.Options
	options.Metrics, options.Logger = prometheus.NewRegistry(), slog.New(slog.DiscardHandler)
	s.Shipper = New(options)
	ctx, cancel := context.WithCancel(s.t.Context())
	go s.Run(ctx)
	return func() {
		cancel()
		synctest.Wait()
	}
}

// beside returns another cluster's scene with the same bucket.
func (s *scene) beside() *scene {
	other := newScene(s.t)
	other.bucket, other.To, other.cluster, other.owner = s.bucket, s.bucket, s.cluster+1, s.owner+1
	return other
}

// idle has each archive write as often as an idle store does.
func idle(d time.Duration, scenes ...*scene) {
	for range d / (30 * time.Second) {
		for _, s := range scenes {
			s.changes()
		}
		time.Sleep(30 * time.Second)
	}
}

func (s *scene) wantShipping(want bool) {
	s.t.Helper()
	if lag := s.Lag(); want != (lag < time.Minute.Seconds()) {
		s.t.Fatalf("cluster %d has a lag of %v", s.cluster, lag)
	}
}

// Promises: restore-10.
func TestAClusterShipsNothingToAPrefixThatAnotherIsUsing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		production := newScene(t)
		production.begin()
		idle(time.Minute, production)
		drill := production.beside()
		drill.begin()
		idle(5*time.Minute, production, drill)
		production.wantShipping(true)
		files := len(production.bucket.files())
		idle(time.Hour, drill) // after production is lost
		drill.wantShipping(false)
		if len(production.bucket.files()) != files {
			t.Errorf("the bucket has %q", production.bucket.files())
		}
	})
}

func TestAClusterGoesOnFromOneThatHadStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lost := newScene(t)
		stop := lost.begin()
		idle(time.Minute, lost)
		stop()
		lost.must(lost.bucket.Put(t.Context(), "", nil, 0, nil)) // an object that is only ".age"
		restored := lost.beside()
		restored.begin()
		idle(time.Minute, restored)
		restored.wantShipping(true)

		restored.cluster++ // a restore in place, where the directory stays
		restored.changes()
		restored.base()
		time.Sleep(5 * time.Second)
		if lag := restored.Lag(); lag > 6 {
			t.Errorf("after a restore in place, the lag is %v", lag)
		}
	})
}

// The later one may be a rehearsal, or the real store while the first was only cut off.
func TestBothShipIfAClusterBeganWhileOnlyTheFirstsShipperWasDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := newScene(t)
		stop := first.begin()
		idle(time.Minute, first)
		stop()
		second := first.beside()
		second.begin()
		idle(5*time.Minute, first, second)
		first.start()
		idle(2*reviewInterval, first, second)
		for _, s := range []*scene{first, second} {
			s.wantShipping(true)
			if testutil.ToFloat64(s.failures) == 0 {
				t.Errorf("cluster %d does not complain", s.cluster)
			}
		}
	})
}

// The first may have been lost, or only its archiver may have been down.
func TestAClusterThatReturnsDoesNotOustItsSuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lost := newScene(t)
		stop := lost.begin()
		idle(time.Minute, lost)
		stop()
		time.Sleep(10 * time.Second)
		restored := lost.beside()
		restored.begin()
		idle(5*time.Minute, restored)
		lost.start()
		idle(2*reviewInterval, lost, restored)
		restored.wantShipping(true)
		lost.wantShipping(true)
	})
}

func TestPruningGivesNoRehearsalThePrefix(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		production := newScene(t)
		production.begin()
		idle(time.Minute, production)
		drill := production.beside()
		shipped := []string{drill.changes(), drill.base()} // by release 6
		for _, name := range shipped {
			production.must(production.bucket.Put(t.Context(), name, nil, 0, nil))
		}
		drill.start()
		idle(5*time.Minute, production, drill)
		production.base()
		for _, name := range production.bucket.files() {
			if name < shipped[0] {
				production.must(errors.Join(os.Remove(production.path(name)), production.bucket.Delete(t.Context(), name)))
			}
		}
		idle(2*reviewInterval, production, drill)
		production.wantShipping(true)
		drill.wantShipping(false)
	})
}

// Promises: restore-14.
func TestAPrefixKeepsToOneSetOfKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		var keys [3]age.Recipient
		for i := range keys {
			key, err := age.GenerateX25519Identity()
			s.must(err)
			keys[i] = key.Recipient()
		}
		s.Keys = keys[:2]
		stop := s.begin()
		idle(time.Minute, s)
		for _, next := range []struct {
			keys  []age.Recipient
			ships bool
		}{{keys[2:], false}, {keys[:], false}, {[]age.Recipient{keys[1], keys[0]}, true}} {
			stop()
			s.Keys = next.keys
			stop = s.start()
			idle(time.Minute, s)
			s.wantShipping(next.ships)
		}
	})
}

// Promises: restore-14.
func TestAHeadThatIsDatedAheadHidesNoLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		head := fmt.Appendf(nil, `{"file":%q,"complete":%q}`, s.changes(), time.Now().Add(time.Hour).Format(time.RFC3339))
		s.must(os.WriteFile(s.path(archive.HeadName), head, 0o600))
		s.base()
		s.start()
		time.Sleep(10 * time.Minute)
		if lag := s.Lag(); !math.IsInf(lag, 1) {
			t.Errorf("ten minutes after the last file, the lag is %v", lag)
		}
	})
}
