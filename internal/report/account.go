package report

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/replace"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/node/archive"
	"github.com/swapline/swapline/internal/serve/leasing"
	"github.com/swapline/swapline/internal/status"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/upkeep"
)

// An Account is what one replica tells a [Surveyor] of itself.
type Account struct {
	Self         *Self
	Version      string
	Place        health.Place
	Health       *health.Judge
	Quota        *upkeep.Quota
	Upgrade      *upkeep.Upgrade
	Replacements *replace.Agent
	// Archiver is nil without an archive, and Expiry on a read replica.
	Archiver *archive.Archiver
	Expiry   *leasing.Expiry
	// Gatherer measures the traffic. Optional.
	Gatherer prometheus.Gatherer
}

// Serve answers [peer.CallReport].
func (a *Account) Serve(context.Context, []byte) ([]byte, error) {
	return json.Marshal(a.report())
}

func (a *Account) report() status.Replica {
	s := a.Self.Status()
	report := status.Replica{
		ID: strconv.FormatUint(s.Member, 16), Name: s.Name, Role: s.role(), Version: a.Version,
		Zone: a.Place.Zone, LeaderPriority: a.Place.Priority, Partial: a.Self.Store.Partial(),
		Spare:          a.Replacements.IsSpare(),
		ClusterVersion: a.Self.Store.Version(), NewestClusterVersion: compat.Newest, Hold: a.Upgrade.Hold(),
		Term: s.Term, Applied: s.Applied, Revision: s.Revision,
		FileBytes: s.FileBytes, InUseBytes: s.InUseBytes, QuotaBytes: s.Quota, Problems: a.problems(s),
	}
	if a.Archiver != nil {
		report.SetArchiveLag(a.Archiver.Lag())
	}
	if report.Role == status.Leader {
		report.NoWrites = a.whyNoWrites()
	}
	if a.Expiry != nil {
		if hold, left := a.Expiry.Timers.Hold(); hold.Held() {
			report.LeaseHoldSeconds, report.SilentMachines = int64(left/time.Second)+1, hold.Silent
		}
	}
	if a.Gatherer != nil {
		report.Measure(a.Gatherer)
	}
	if t := s.Transfer; t.Active {
		report.Transfer = &status.Transfer{Phase: t.Phase, Started: t.Started, ReceivedBytes: t.Received, TotalBytes: t.Total}
	}
	for _, e := range s.Swaps {
		if e.Kind == backend.Installed {
			staged := e.Time.Add(-e.Commit - e.Publish)
			report.Swaps = append(report.Swaps,
				status.Swap{Index: e.Index, Bytes: e.Bytes, Started: staged.Add(-e.Build - e.Verify), Staged: staged, Published: e.Time})
		}
	}
	return report
}

func (s Status) role() status.Role {
	switch {
	case s.ReadReplica:
		return status.ReadReplica
	case s.Cluster == 0 || s.Applied == 0 && s.Leader == 0:
		return status.Joining
	case s.Learner:
		return status.Learner
	case s.Leader == s.Member:
		return status.Leader
	}
	return status.Follower
}

// whyNoWrites is for a leader.
func (a *Account) whyNoWrites() string {
	switch {
	case !a.Health.Quorate():
		return "the leader does not hear a majority"
	case a.Self.Store.Forked():
		return "replicas have different histories"
	case a.Self.Store.Disputed():
		return "the voters' states differ"
	case a.Self.Outdated():
		return "its version has yet to be raised"
	case len(a.Quota.Alarms(pb.AlarmType_CORRUPT)) > 0:
		return "there is a CORRUPT alarm"
	case len(a.Quota.Alarms(pb.AlarmType_NOSPACE)) > 0:
		return "there is a NOSPACE alarm"
	}
	return ""
}

func (a *Account) problems(s Status) (problems []string) {
	if s.Leader == 0 {
		problems = append(problems, "knows of no leader")
	}
	if reason := a.Self.Standstill(); reason != nil {
		problems = append(problems, reason.Error())
	}
	if reason := a.Self.Obstacle(); reason != nil {
		problems = append(problems, reason.Error())
	}
	if news := a.Replacements.News(); news != "" {
		problems = append(problems, news)
	}
	if a.Health.Leaving() {
		problems = append(problems, "is draining or stopping")
	}
	if a.Self.Node != nil && a.Self.Node.NoCounter() {
		problems = append(problems, "keeps no counter in memory, so each restart counts as a reboot: set RUNTIME_DIRECTORY")
	}
	if a.Self.Store.Dir.Doubted().Exists() {
		problems = append(problems, "has quarantined its disk, and is waiting to rejoin")
	} else if a.Self.Store.Disputed() {
		problems = append(problems, "differs from another voter, and no audit has settled which is right")
	} else if a.Self.Outdated() {
		problems = append(problems, fmt.Sprint("serves nobody until a leader has raised the cluster's version to ", compat.Oldest))
	} else if !s.Ready && !a.Self.Store.Forked() {
		problems = append(problems, "has not caught up since it started")
	}
	for _, kind := range []pb.AlarmType{pb.AlarmType_NOSPACE, pb.AlarmType_CORRUPT} {
		for _, alarm := range a.Quota.Alarms(kind) {
			if alarm.MemberID == s.Member || s.role() == status.Leader {
				problems = append(problems, fmt.Sprintf("reports a %v alarm on member %x", kind, alarm.MemberID))
			}
		}
	}
	return problems
}
