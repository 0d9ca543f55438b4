package raftnode

import (
	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3"

	"github.com/swapline/swapline/internal/metric"
)

// metrics have the names that etcd's dashboard and alerts use.
type metrics struct {
	leaderChanges, proposalsFailed                   prometheus.Counter
	isLeader, isLearner, committed, pending, termNow prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) metrics {
	declare := metric.In(registerer)
	return metrics{
		leaderChanges:   declare.Counter("etcd_server_leader_changes_seen_total", "Terms in which this member has seen a leader."),
		proposalsFailed: declare.Counter("etcd_server_proposals_failed_total", "Proposals whose outcome was not known in time."),
		isLeader:        declare.Gauge("etcd_server_is_leader", "1 on the leader."),
		isLearner:       declare.Gauge("etcd_server_is_learner", "1 on a member that does not vote."),
		committed:       declare.Gauge("etcd_server_proposals_committed_total", "The commit index."),
		pending:         declare.Gauge("etcd_server_proposals_pending", "Proposals that are not yet committed."),
		termNow:         declare.Gauge("swapline_raft_term", "The raft term."),
	}
}

func (m metrics) observe(status raft.BasicStatus, pending int, learner bool) {
	m.isLeader.Set(metric.Flag(status.RaftState == raft.StateLeader))
	m.isLearner.Set(metric.Flag(learner))
	m.committed.Set(float64(status.GetCommit()))
	m.pending.Set(float64(pending))
	m.termNow.Set(float64(status.GetTerm()))
}
