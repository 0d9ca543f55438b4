// Package ship keeps a copy of an archive's directory in a bucket, so that a backup outlives its machine.
//
// It is a process of its own, which only reads the directory. So an outage of the storage cannot slow a replica, and
// the storage's credentials are not in a process that faces clients. It keeps no state of its own.
//
// Invariants:
//
//  1. Files of changes arrive in order, and a base only after the changes that lead to it.
//  2. The lag counts only what a restore from the bucket can reach.
//  3. A file is deleted only once the bucket has a later base that is older than the retention.
//  4. Nothing is shipped to a prefix that another cluster is using, or that has other keys.
package ship

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"filippo.io/age"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/node/archive"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// lookInterval is half the time in which an archiver closes a file.
	lookInterval = time.Second
	// reviewInterval is how often the bucket is listed and pruned. That also finds files which were taken from it.
	reviewInterval = 10 * time.Minute
	// A base that has failed is tried again after basePause, since each try sends all of it.
	basePause         = 5 * time.Second
	complaintInterval = time.Minute
	// A shipper that is refused its prefix pauses so many times as long as it took to list that.
	listingPauses = 10
	deleters      = 8
)

// A Destination is a [bucket.Bucket].
type Destination interface {
	Names(ctx context.Context) ([]string, error)
	Put(ctx context.Context, name string, file io.Reader, size int64, to []age.Recipient) error
	Delete(ctx context.Context, name string) error
}

// Options configures a Shipper.
type Options struct {
	From archive.Dir
	To   Destination
	Keys []age.Recipient
	// Retention is how far back a restore from the bucket must be able to go. With zero, nothing is deleted.
	Retention time.Duration
	Logger    *slog.Logger
	Metrics   prometheus.Registerer
}

// A Shipper copies one directory.
type Shipper struct {
	Options
	// complete is a time, on the monotonic clock, by which every acknowledged write is in the bucket, or nil.
	complete   atomic.Pointer[time.Time]
	failures   prometheus.Counter
	sent       prometheus.Counter
	complaints rate.Sometimes
	waiting    rate.Sometimes

	// Bases and deletions take long, so they run beside the changes.
	background sync.WaitGroup
	pruning    atomic.Bool

	// keysNamed is set once the bucket says that it has these keys. The rest is for the time before: see inherited.go.
	keysNamed, vouching atomic.Bool
	vouched             sync.Map // the names that this process has sent

	// The rest belongs to Run.
	copy     *archive.Copy
	ages     archive.Ages
	reviewed time.Time
	head     []byte // as the bucket has it
	// counted is the last head's time that the lag was given.
	counted time.Time
	// arrived is nil unless a base is on its way. It then gets the base's name, or "" after a failure.
	arrived chan string
}

// New declares the metrics.
func New(o Options) *Shipper {
	s := &Shipper{Options: o, complaints: rate.Sometimes{Interval: complaintInterval}}
	declare := metric.In(o.Metrics)
	declare.GaugeFunc("swapline_shipping_lag_seconds",
		"Writes acknowledged longer ago than this can be restored from the bucket. Infinite until that is known.", s.Lag)
	s.failures = declare.Counter("swapline_shipping_failures_total", "Tries to ship or to prune that have failed.")
	s.sent = declare.Counter("swapline_shipping_bytes_total", "Bytes of the files that have been shipped.")
	return s
}

// Lag returns the age in seconds from which every acknowledged write can be restored from the bucket.
func (s *Shipper) Lag() float64 {
	complete := s.complete.Load()
	if complete == nil {
		return math.Inf(1)
	}
	return time.Since(*complete).Seconds()
}

// Run ships until ctx ends. It tries again after any failure.
func (s *Shipper) Run(ctx context.Context) {
	defer s.background.Wait()
	for {
		began := time.Now()
		s.complain(ctx, s.catchUp(ctx))
		pause := lookInterval
		if s.copy == nil { // the next try lists the whole bucket again
			pause = min(max(pause, listingPauses*time.Since(began)), complaintInterval)
		}
		if !wait.Sleep(ctx, pause) {
			return
		}
	}
}

func (s *Shipper) complain(ctx context.Context, err error) {
	if errors.Is(err, archive.ErrTooSoon) {
		s.waiting.Do(func() { s.Logger.Info("waiting to ship", "reason", err) })
	} else if err != nil && ctx.Err() == nil {
		s.failures.Inc()
		s.complaints.Do(func() { s.Logger.Error("cannot ship the archive, and will keep trying", "error", err) })
	}
}

// catchUp ships the changes that the directory has now.
func (s *Shipper) catchUp(ctx context.Context) error {
	if s.copy == nil || time.Since(s.reviewed) >= reviewInterval {
		if err := s.review(ctx); err != nil {
			return err
		}
	}
	s.collectBase()
	backlog, err := s.copy.Lacks(ctx, s.From)
	if err != nil {
		return err
	}
	if !s.copy.Admits(backlog) {
		s.reviewed = time.Time{}
		return nil
	}
	for _, name := range backlog.Changes {
		if err := s.send(ctx, name); err != nil {
			return err
		}
		s.copy.Add(name)
	}
	if len(backlog.Bases) > 0 && s.arrived == nil {
		s.beginBase(ctx, backlog.Bases[len(backlog.Bases)-1])
	}
	if !bytes.Equal(backlog.Head, s.head) {
		head := bytes.NewReader(backlog.Head)
		if err := s.To.Put(ctx, archive.HeadName, head, head.Size(), s.Keys); err != nil {
			return err
		}
		s.head = backlog.Head
	}
	if s.keysNamed.Load() {
		s.count(s.copy.Complete(backlog))
	} else {
		s.vouch(ctx, backlog)
	}
	return nil
}

// count has the lag go by a head's time.
// It reads the wall clock once for each, or one that was set back would hide a lag.
func (s *Shipper) count(complete time.Time) {
	now := time.Now()
	if age := now.Sub(complete); !complete.IsZero() && !complete.Equal(s.counted) {
		s.counted = complete
		if age > -lookInterval { // or the clock has been set back since
			s.complete.Store(new(now.Add(-max(age, 0))))
		}
	}
}

func (s *Shipper) send(ctx context.Context, name string) error { return s.sendAs(ctx, name, name) }

func (s *Shipper) sendAs(ctx context.Context, name, object string) error {
	file, err := os.Open(filepath.Join(string(s.From), name))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s was pruned before it could be shipped, so the bucket has a gap", name)
	}
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if err := s.To.Put(ctx, object, file, info.Size(), s.Keys); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	s.sent.Add(float64(info.Size()))
	if !s.keysNamed.Load() {
		s.vouched.Store(name, true)
	}
	return nil
}

// beginBase is given the newest that the bucket lacks, with which the present can be restored soonest.
func (s *Shipper) beginBase(ctx context.Context, name string) {
	arrived := make(chan string, 1)
	s.arrived = arrived
	s.background.Go(func() {
		if err := s.send(ctx, name); err != nil {
			s.complain(ctx, err)
			wait.Sleep(ctx, basePause)
			arrived <- ""
			return
		}
		s.Logger.Info("shipped a base", "file", name)
		arrived <- name
	})
}

func (s *Shipper) collectBase() {
	select {
	case name := <-s.arrived:
		s.copy.Add(name)
		s.arrived = nil
	default:
	}
}

// review learns what the bucket has, and begins to delete what has expired.
func (s *Shipper) review(ctx context.Context) error {
	names, err := s.To.Names(ctx)
	if err != nil {
		return err
	}
	found := archive.NewCopy(names)
	if err := s.claim(ctx, found, names); err != nil {
		s.copy = nil
		return err
	}
	s.copy, s.reviewed, s.head = found, time.Now(), nil
	if s.Retention == 0 || s.pruning.Load() {
		return nil
	}
	expired, err := s.copy.Expired(ctx, s.From, s.Retention, &s.ages)
	if err != nil || len(expired) == 0 {
		return err
	}
	s.pruning.Store(true)
	s.background.Go(func() {
		defer s.pruning.Store(false)
		s.complain(ctx, s.prune(ctx, expired))
	})
	return nil
}

func (s *Shipper) prune(ctx context.Context, expired []string) error {
	deletions, ctx := errgroup.WithContext(ctx)
	deletions.SetLimit(deleters)
	for _, name := range expired {
		deletions.Go(func() error { return s.To.Delete(ctx, name) })
	}
	if err := deletions.Wait(); err != nil {
		return fmt.Errorf("pruning: %w", err)
	}
	s.Logger.Info("pruned the bucket", "files", len(expired))
	return nil
}
