package consensus

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.etcd.io/raft/v3"
)

// metrics have the names that etcd's dashboard and alerts use.
type metrics struct {
	leaderChanges, proposalsFailed                   prometheus.Counter
	isLeader, isLearner, committed, pending, termNow prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) metrics {
	with := promauto.With(registerer)
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	gauge := func(name, help string) prometheus.Gauge {
		return with.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	return metrics{
		leaderChanges:   counter("etcd_server_leader_changes_seen_total", "Terms in which this member has seen a leader."),
		proposalsFailed: counter("etcd_server_proposals_failed_total", "Proposals whose outcome was not known in time."),
		isLeader:        gauge("etcd_server_is_leader", "1 on the leader."),
		isLearner:       gauge("etcd_server_is_learner", "1 on a member that does not vote."),
		committed:       gauge("etcd_server_proposals_committed_total", "The commit index."),
		pending:         gauge("etcd_server_proposals_pending", "Proposals that are not yet committed."),
		termNow:         gauge("swapline_raft_term", "The raft term."),
	}
}

func (m metrics) observe(status raft.BasicStatus, pending int, learner bool) {
	flag := func(g prometheus.Gauge, on bool) {
		if on {
			g.Set(1)
		} else {
			g.Set(0)
		}
	}
	flag(m.isLeader, status.RaftState == raft.StateLeader)
	flag(m.isLearner, learner)
	m.committed.Set(float64(status.GetCommit()))
	m.pending.Set(float64(pending))
	m.termNow.Set(float64(status.GetTerm()))
}
