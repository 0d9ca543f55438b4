package replica

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/status"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A member counts as unreachable after surveyLimit, and the round trips of a call on a new connection.
const (
	surveyLimit = 750 * time.Millisecond
	surveyTrips = 4
)

// Survey asks every member for its account of itself. It needs no leader.
func (r *Replica) Survey(ctx context.Context) status.Cluster {
	var cluster status.Cluster
	if id := r.store.Identity().Cluster; id != 0 {
		cluster.ID = strconv.FormatUint(id, 16)
	}
	if id := r.store.FileStoreID(); id != 0 {
		cluster.Store = id.String()
	}
	for _, a := range r.askOthers(ctx, peer.CallReport) {
		var report status.Replica
		if a.err != nil || json.Unmarshal(a.reply, &report) != nil {
			report = status.Replica{ID: strconv.FormatUint(a.from.ID, 16), Name: a.from.Name, Role: status.Unreachable}
		}
		cluster.Add(report)
	}
	cluster.Add(r.report())
	return cluster
}

type answer struct {
	from  state.Member
	reply []byte
	err   error
	at    time.Time
}

// askOthers makes the same call to all the other members that this replica knows of.
func (r *Replica) askOthers(ctx context.Context, method peer.Method) (answers []*answer) {
	var calls sync.WaitGroup
	for _, m := range r.otherMembers() {
		a := &answer{from: m}
		answers = append(answers, a)
		calls.Go(func() {
			a.reply, a.err = r.askMember(ctx, m, method, nil)
			a.at = time.Now()
		})
	}
	calls.Wait()
	return answers
}

// otherMembers returns those that have an address.
func (r *Replica) otherMembers() (others []state.Member) {
	for _, m := range r.knownMembers() {
		if m.ID != r.store.Identity().Member && len(m.PeerURLs) > 0 {
			others = append(others, m)
		}
	}
	return others
}

func (r *Replica) askMember(ctx context.Context, m state.Member, method peer.Method, body []byte) ([]byte, error) {
	to := peer.Address{URL: m.PeerURLs[0], Member: m.ID}
	ctx, cancel := context.WithTimeout(ctx, surveyLimit+surveyTrips*r.network.RoundTrip(to))
	defer cancel()
	return r.network.Call(ctx, to, method, body)
}

func (r *Replica) serveReport(context.Context, []byte) ([]byte, error) {
	return json.Marshal(r.report())
}

func (r *Replica) report() status.Replica {
	s := r.Status()
	report := status.Replica{
		ID: strconv.FormatUint(s.Member, 16), Name: s.Name, Role: s.role(), Version: r.config.Version,
		Zone: r.config.Place.Zone, LeaderPriority: r.config.Place.Priority, Partial: r.Partial(),
		ClusterVersion: r.store.Version(), NewestClusterVersion: compat.Newest, Hold: r.upgrade.Hold(),
		Term: s.Term, Applied: s.Applied, Revision: s.Revision,
		FileBytes: s.FileBytes, InUseBytes: s.InUseBytes, QuotaBytes: s.Quota, Problems: r.problems(s),
	}
	if r.archiver != nil {
		report.SetArchiveLag(r.archiver.Lag())
	}
	if report.Role == status.Leader {
		report.NoWrites = r.whyNoWrites()
	}
	if r.timers != nil {
		if left, held := r.timers.HoldLeft(); held {
			report.LeaseHoldSeconds = int64(left/time.Second) + 1
		}
	}
	if r.config.Gatherer != nil {
		report.Traffic = status.Measure(r.config.Gatherer)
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
func (r *Replica) whyNoWrites() string {
	switch {
	case !r.health.Quorate():
		return "the leader does not hear a majority"
	case r.store.Disputed():
		return "the voters' states differ"
	case r.Outdated():
		return "its version has yet to be raised"
	case len(r.quota.Alarms(pb.AlarmType_CORRUPT)) > 0:
		return "there is a CORRUPT alarm"
	case len(r.quota.Alarms(pb.AlarmType_NOSPACE)) > 0:
		return "there is a NOSPACE alarm"
	}
	return ""
}

func (r *Replica) problems(s Status) (problems []string) {
	if s.Leader == 0 {
		problems = append(problems, "knows of no leader")
	}
	if reason := r.Standstill(); reason != nil {
		problems = append(problems, reason.Error())
	}
	if r.health.Leaving() {
		problems = append(problems, "is draining or stopping")
	}
	if r.node != nil && r.node.NoCounter() {
		problems = append(problems, "keeps no counter off its data volume, so each restart counts as a reboot: set --counter-dir")
	}
	if r.store.Dir.Doubted().Exists() {
		problems = append(problems, "has set its disk aside, and is waiting to rejoin")
	} else if r.store.Disputed() {
		problems = append(problems, "differs from another voter, and no audit has settled which is right")
	} else if r.Outdated() {
		problems = append(problems, fmt.Sprint("serves nobody until a leader has raised the cluster's version to ", compat.Oldest))
	} else if !s.Ready {
		problems = append(problems, "has not caught up since it started")
	}
	for _, kind := range []pb.AlarmType{pb.AlarmType_NOSPACE, pb.AlarmType_CORRUPT} {
		for _, alarm := range r.quota.Alarms(kind) {
			if alarm.MemberID == s.Member || s.role() == status.Leader {
				problems = append(problems, fmt.Sprintf("reports a %v alarm on member %x", kind, alarm.MemberID))
			}
		}
	}
	return problems
}
