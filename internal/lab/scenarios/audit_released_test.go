//go:build external

package scenarios

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// The first release kept no record of the files that it took, so two of its disks that agree may be one and its copy.
//
// Promises: audit-2.
func TestDisksOfTheFirstReleaseOutvoteNobodyUntilAnAuditHasConfirmedThem(t *testing.T) {
	m := startBuild(t, clustertest.FirstRelease(t), 3)
	right, alike := m.Node(0), m.Nodes()[1:]
	m.put(right, "key", "right")
	m.upgradeTogether(m.Nodes()...)
	m.awaitVersion(compat.Newest, m.Nodes()...)
	m.converged(m.Nodes()...)
	m.must(right.Terminate(m.within(patience)))
	for _, n := range alike {
		m.tamper(n, "key", "wrong")
	}
	for _, n := range m.Nodes() {
		m.must(n.StartWith([]string{auditOften}, nil))
	}
	m.awaitMetric(alike[0], differingMembers, 1)
	m.keepTheirDisks(right)
}

// Promises: audit-5.
func TestReplicaThatDiffersAmongMixedBuildsGivesNoWrongAnswer(t *testing.T) {
	m := startReleased(t, 3, auditOften)
	upgraded, old := m.Node(0), m.Nodes()[1:]
	m.put(old[0], "key", "right")
	reader := m.addReader()
	m.roll(m.current, reader)
	m.expect("key", "right", reader)
	m.tamper(reader, "key", "wrong")
	m.run(reader)
	m.disputed(reader)
	reader.Kill()

	m.roll(m.current, upgraded)
	m.converged(m.Voters()...)
	m.tamper(upgraded, "key", "wrong")
	m.run(upgraded)
	m.disputed(upgraded)
	m.expect("key", "right", old...)
	m.put(old[0], "other", "written")

	// The next to be upgraded has the majority's state, and so carries on.
	m.roll(m.current, old[0])
	m.awaitMetric(old[0], differingMembers, 1)
	m.keepTheirDisks(m.Voters()...)
	m.expect("key", "right", old...)
	m.disputed(upgraded)
}

// Promises: audit-5.
func TestReplicaOfAnEarlierReleaseThatDiffersGivesNoWrongAnswer(t *testing.T) {
	m := startReleased(t, 3, auditOften)
	old, upgraded := m.Node(0), m.Nodes()[1:]
	m.put(old, "key", "right")
	m.roll(m.current, upgraded...)
	m.converged(m.Nodes()...)
	m.tamper(old, "key", "wrong")
	m.run(old)
	m.disputed(old)
	m.must(m.wrongAnswer(old))
	m.expect("key", "right", upgraded...)
}

// Such a read replica may be a copy of that voter, or share its bug.
//
// Promises: audit-6.
func TestReadReplicaThatDiffersWithAVoterAmongMixedBuildsGivesNoWrongAnswer(t *testing.T) {
	m := startReleased(t, 3, auditOften)
	upgraded := m.Node(0)
	m.put(upgraded, "key", "right")
	reader := m.addReader()
	m.roll(m.current, reader, upgraded)
	m.converged(m.Nodes()...)
	m.tamper(reader, "key", "wrong")
	m.tamper(upgraded, "key", "wrong")
	m.run(upgraded)
	m.disputed(upgraded)
	m.run(reader)
	m.awaitAnswerOrDispute(reader)
	m.must(m.wrongAnswer(reader))
	m.disputed(reader)
	m.must(m.wrongAnswer(reader))
}

// The voters have restarted, so they have no verdict to pass on until the leader's next audit.
//
// Promises: audit-6.
func TestReadReplicaThatStartsWhileAVoterIsInDisputeWaitsForItsAudit(t *testing.T) {
	for name, upgraded := range map[string]bool{"under the last release": false, "out of that voter's reach": true} {
		t.Run(name, func(t *testing.T) {
			m := startReleased(t, 3, auditOften)
			differing, others := m.Node(0), m.Voters()[1:]
			m.put(differing, "key", "right")
			right, wrong := m.addReader(), m.addReader()
			if m.roll(m.current, right, wrong); upgraded {
				m.roll(m.current, others...)
			} else {
				m.roll(m.current, differing)
			}
			m.converged(m.Nodes()...)
			m.must(right.Terminate(m.within(patience)))
			m.tamper(wrong, "key", "wrong")
			m.tamper(differing, "key", "wrong")
			m.run(differing)
			m.disputed(differing)
			m.restartAllWith(auditSeldom, m.Voters()...)
			m.expect("key", "right", others...)
			m.disputed(differing)
			if upgraded {
				m.SetLinks([]*node{wrong}, []*node{differing}, cluster.Link{Cut: cluster.Reset})
				time.Sleep(health.ReportLifetime) // for the others to hear of the dispute
			}

			m.run(right, wrong)
			m.awaitAnswerOrDispute(wrong)
			m.must(m.wrongAnswer(wrong))
			m.expect("key", "right", right)
			m.disputed(wrong)
		})
	}
}

// The voters that agree have heard no other build. Only the cluster's version shows that an upgrade is under way.
//
// Promises: audit-5.
func TestReplicaThatDiffersKeepsItsDiskWhileTheOnlyOldVoterIsDown(t *testing.T) {
	m := startReleased(t, 3, auditOften)
	old, upgraded := m.Node(0), m.Voters()[1:]
	m.put(old, "key", "right")
	reader := m.addReader()
	m.roll(m.current, append(upgraded, reader)...)
	old.Kill()
	m.tamper(reader, "key", "wrong")
	m.run(reader)
	m.awaitLatestLog(reader, "differs from this one's")

	m.disputed(reader)
	m.expect("key", "right", upgraded...)
}

// Promises: audit-5.
func TestRunningReadReplicasAreAuditedThoughAVoterDiffersAmongMixedBuilds(t *testing.T) {
	m := startReleased(t, 3)
	upgraded := m.Node(0)
	m.put(upgraded, "key", "right")
	right, wrong := m.addReader(), m.addReader()
	m.roll(m.current, right, wrong, upgraded)
	m.converged(m.Nodes()...)
	m.tamper(wrong, "key", "wrong")
	m.tamper(upgraded, "key", "wrong")
	m.run(wrong)
	m.eventually("it answers from its own file", func() error { // at first a peer may answer for it
		if got, err := m.tryGet(wrong, "key", false); got != "wrong" {
			return errors.Join(err, fmt.Errorf("it says %q", got))
		}
		return nil
	})
	m.restartAllWith(auditOften, m.Voters()...)
	m.disputed(upgraded, wrong)
	m.awaitMetric(right, audits, 1)
	m.expect("key", "right", right)
	m.keepTheirDisks(m.Nodes()...)
}

// Promises: audit-5.
func TestWrongVoterAndItsCopyAmongMixedBuildsGiveNoWrongAnswer(t *testing.T) {
	m := startReleased(t, 3)
	wrong := m.Node(1)
	m.roll(m.current, wrong, m.Node(2))
	m.spreadAWrongFile()
	m.restartAllWith(auditOften, m.Nodes()...)
	m.awaitLog(wrong, "mixedBuilds=true")
	m.disputed(wrong, m.Node(2))
	m.must(m.wrongAnswer(wrong))
	m.keepTheirDisks(m.Nodes()...)
}

// A difference stops an upgraded replica, so every kind of state must hash as it did.
//
// Promises: audit-5.
func TestBuildsHashAlike(t *testing.T) {
	m := startReleased(t, 3, auditOften)
	upgraded, old := m.Node(0), m.Node(1)
	m.storeEveryKind(old, 1)
	m.roll(m.current, upgraded)
	for i, leader := range []*node{upgraded, old} {
		m.lead(leader)
		m.storeEveryKind(leader, int64(2+i))
		m.awaitMetric(upgraded, audits, m.metric(upgraded, audits)+2)
	}
	m.enableRootLogin(upgraded)
	m.rootToken(upgraded)
	m.rootToken(old)
	m.awaitMetric(upgraded, audits, m.metric(upgraded, audits)+2)
	m.neverDiffered(m.Nodes()...)
}

func (m *mixed) neverDiffered(nodes ...*node) {
	m.t.Helper()
	for _, n := range nodes {
		if log := n.Log(); strings.Contains(log, "differs from this one's") {
			m.t.Errorf("%s has seen another hash than its own", n.Name)
		}
	}
}

// storeEveryKind leaves compacted and live history, deletions, a lease with a key, a user and a role.
func (m *mixed) storeEveryKind(n *node, round int64) {
	m.t.Helper()
	name := fmt.Sprint("round", round)
	kv, auth := pb.NewKVClient(n.Conn()), pb.NewAuthClient(n.Conn())
	m.fill(n, "key/", 200, 100)
	m.grant(n, round, 600)
	deleteSome := func(from, to string) (revision int64) {
		m.eventually("a deletion", func() error {
			reply, err := kv.DeleteRange(m.within(patience), &pb.DeleteRangeRequest{Key: []byte(from), RangeEnd: []byte(to)})
			revision = reply.GetHeader().GetRevision()
			return err
		})
		return revision
	}
	floor := deleteSome("key/", "key0")
	m.fill(n, "key/", 100, 100)
	deleteSome("key/", "key0")
	m.fill(n, "key/", 50, 100)
	once := func(what string, repeated error, call func(context.Context) error) {
		m.eventually(what, func() error {
			if err := call(m.within(patience)); !errors.Is(err, repeated) {
				return err
			}
			return nil
		})
	}
	once("a compaction", rpctypes.ErrGRPCCompacted, func(ctx context.Context) error {
		_, err := kv.Compact(ctx, &pb.CompactionRequest{Revision: floor})
		return err
	})
	once("a new user", rpctypes.ErrGRPCUserAlreadyExist, func(ctx context.Context) error {
		_, err := auth.UserAdd(ctx, &pb.AuthUserAddRequest{Name: name, Password: name})
		return err
	})
	once("a new role", rpctypes.ErrGRPCRoleAlreadyExist, func(ctx context.Context) error {
		_, err := auth.RoleAdd(ctx, &pb.AuthRoleAddRequest{Name: name})
		return err
	})
}
