// Package config holds the settings of `swapline serve`: their names, where
// they come from and what makes them valid.
//
// A setting comes from the first of these that has it: a flag, a SWAPLINE_*
// variable, the YAML file, an ETCD_* variable, its default. No setting is ignored in silence, and
// every error names the setting and the fix.
package config

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strconv"
	"time"

	"github.com/swapline/swapline/internal/state"
)

const (
	// defaultQuota is twice the file that the store is designed for.
	defaultQuota = 16 << 30
	// With one of the two snapshot settings given, the other takes etcd's default.
	defaultSnapshotCount, defaultCatchupEntries = 10_000, 5_000
	// minHeartbeats per election timeout lets a few be lost without an election.
	minHeartbeats = 5
	// maxHeartbeatInterval, in milliseconds, also paces what members tell each
	// other outside raft. They take a few seconds' silence for a broken link.
	maxHeartbeatInterval = 1000
	// minInterval catches a duration that was given without its unit.
	minInterval = 100 * time.Millisecond
	// defaultInterval stands in for an interval of zero, which is how etcd's settings ask for the default.
	defaultInterval = 10 * time.Minute
)

// Settings are the flags of `swapline serve`. They have etcd's names wherever
// they mean the same. Validate fills in the defaults that depend on other settings.
type Settings struct {
	ConfigFile string `placeholder:"FILE" help:"Read settings from this YAML file. Flags and SWAPLINE_* variables win over it."`
	// EtcdOnly has NAME=VALUE for each flag that only etcd has: see Respell.
	EtcdOnly []string `hidden:"" sep:"none"`
	// Notices are for the settings that only etcd has.
	Notices []Notice `kong:"-"`

	Member     `embed:"" group:"Member"`
	Membership `embed:"" group:"Cluster"`
	Clients    `embed:"" group:"Clients"`
	Storage    `embed:"" group:"Storage"`
	Backup     `embed:"" group:"Continuous backup"`
	Security   `embed:"" group:"Security"`
	Insight    `embed:"" group:"Logs and profiles"`
}

// Clients says what a replica takes from its clients. Replicas may differ in all of it.
type Clients struct {
	MaxRequestBytes   int           `default:"1572864" help:"The largest write, up to 10 MiB."`
	MaxTxnOps         int           `default:"128" help:"The most comparisons, and the most operations in each branch, of a transaction. Up to 32768."`
	LeaseHold         time.Duration `placeholder:"DURATION" help:"When most machines that were renewing leases, and at least 100, fall silent together, let no lease expire for this long. The leader's setting counts (default: never)."`
	EnableGRPCGateway bool          `name:"enable-grpc-gateway" default:"true" help:"Serve the JSON gateway under /v3/. Turn it off with =false."`
	CORS              []string      `name:"cors" placeholder:"ORIGIN" help:"Origins of web pages that may use the gateway, or * (default: none)."`
	HostWhitelist     []string      `placeholder:"HOST" help:"Host names under which the gateway answers without TLS (default: any)."`
}

func (c *Clients) checkLimits() (err error) {
	if c.MaxRequestBytes < 1 || c.MaxRequestBytes > state.MostRequestBytes {
		err = fmt.Errorf("--max-request-bytes is %d: make it from 1 to %d", c.MaxRequestBytes, state.MostRequestBytes)
	}
	if c.MaxTxnOps < 1 || c.MaxTxnOps > state.MostTxnOps {
		err = errors.Join(err, fmt.Errorf("--max-txn-ops is %d: make it from 1 to %d", c.MaxTxnOps, state.MostTxnOps))
	}
	if mistake := state.CheckHold(c.LeaseHold); c.LeaseHold != 0 && mistake != nil {
		err = errors.Join(err, fmt.Errorf("--lease-hold: %w", mistake))
	}
	return err
}

// Storage says how much is kept.
type Storage struct {
	QuotaBackendBytes       int64         `placeholder:"BYTES" help:"The most of the file that may be in use. Old history goes first, and then writes are refused (default: 16 GiB)."`
	AutoCompactionMode      string        `default:"periodic" enum:"periodic,revision" help:"Whether the retention is a time (periodic) or a count (revision)."`
	AutoCompactionRetention string        `placeholder:"AMOUNT" help:"History to keep, if it fits the quota: a time such as 30m (a bare number is hours), or a count of revisions (default: all that fits). 0 keeps all, even if writes stop."`
	SnapshotCount           uint64        `placeholder:"N" help:"Trim the log every N entries (default: keep the log by size)."`
	SnapshotCatchupEntries  *uint64       `placeholder:"N" help:"Entries left after such a trim. A replica further behind needs a snapshot."`
	CorruptCheckTime        time.Duration `default:"10m" help:"How often replicas compare hashes of their state."`

	CompactRevisions int64         `kong:"-"`
	CompactPeriod    time.Duration `kong:"-"`
	// KeepAllHistory is set by a retention of zero, and not by its absence.
	KeepAllHistory bool `kong:"-"`
}

// Insight says what the replica reveals about itself.
type Insight struct {
	LogLevel    string `default:"info" enum:"debug,info,warn,error,dpanic,panic,fatal" help:"One of debug, info, warn and error. Higher levels of etcd count as error."`
	LogFormat   string `default:"console" enum:"console,json" help:"Either console or json. Logs go to standard error."`
	EnablePprof bool   `help:"Serve Go's profiles at /debug/pprof/, to anyone who can reach a client or metrics URL."`
}

// Validate completes the settings and reports every mistake in them. Kong may call it twice.
func (s *Settings) Validate() error {
	if err := s.Member.complete(); err != nil {
		return err
	}
	return errors.Join(s.Membership.complete(&s.Member), s.checkLimits(), s.Storage.complete(), s.checkArchive(s.DataDir, len(s.Follow) > 0), s.checkTLS(&s.Member))
}

func (s *Storage) complete() error {
	if s.QuotaBackendBytes < 0 {
		return errors.New("--quota-backend-bytes is negative: the quota cannot be turned off, so give a size in bytes")
	}
	if s.QuotaBackendBytes == 0 {
		s.QuotaBackendBytes = defaultQuota
	}
	return errors.Join(completeInterval("corrupt-check-time", &s.CorruptCheckTime), s.parseRetention())
}

// LogTrim says after how many entries the log is trimmed, and how many stay.
// Zero for the first means that the log is kept by size.
func (s *Storage) LogTrim() (every, keep uint64) {
	if s.SnapshotCatchupEntries == nil {
		return s.SnapshotCount, defaultCatchupEntries
	}
	return cmp.Or(s.SnapshotCount, defaultSnapshotCount), *s.SnapshotCatchupEntries
}

func (s *Storage) parseRetention() error {
	text := s.AutoCompactionRetention
	if text == "" {
		return nil
	}
	count, err := strconv.ParseUint(text, 10, 63)
	if s.AutoCompactionMode == "revision" {
		if err != nil {
			return fmt.Errorf("--auto-compaction-retention %q is not a count of revisions: give a whole number, or set --auto-compaction-mode periodic", text)
		}
		s.CompactRevisions, s.KeepAllHistory = int64(count), count == 0
		return nil
	}
	if err == nil {
		text += "h"
	}
	if s.CompactPeriod, err = time.ParseDuration(text); err != nil || s.CompactPeriod < 0 {
		return fmt.Errorf("--auto-compaction-retention %q is not a time: give one such as 30m or 12h, or set --auto-compaction-mode revision", s.AutoCompactionRetention)
	}
	s.KeepAllHistory = s.CompactPeriod == 0
	return nil
}

func completeInterval(flag string, interval *time.Duration) error {
	if *interval = cmp.Or(*interval, defaultInterval); *interval < minInterval {
		return fmt.Errorf("--%s is %v: give at least %v, with its unit, such as 10m", flag, *interval, minInterval)
	}
	return nil
}

// Logger returns a logger that writes to standard error.
func (i Insight) Logger(to io.Writer) *slog.Logger {
	level := slog.LevelError
	_ = level.UnmarshalText([]byte(i.LogLevel)) // the names that slog lacks are all above that
	options := &slog.HandlerOptions{Level: level}
	if i.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(to, options))
	}
	return slog.New(slog.NewTextHandler(to, options))
}
