//go:build external

package migrationtest

import (
	"context"
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// followMixed starts three voters on the fourth release, each with its own way to etcd. It upgrades the first few, and has the very first lead.
func (m *move) followMixed(upgraded int, flags ...string) (links []*link) {
	old := clustertest.FourthRelease(m.t)
	links, builds := []*link{m.newLink(), m.newLink(), m.newLink()}, []string{old, old, old}
	m.ours = clustertest.Start(m.t, cluster.Options{
		Size: 3, Flags: flags, Command: []string{"sh", "-c", `exec "$BUILD" serve "$@"`, "sh"},
		NodeEnv:   func(index int) []string { return []string{"BUILD=" + builds[index]} },
		NodeFlags: func(index int) []string { return []string{from(links[index].url)} },
	})
	for i, n := range m.ours.Nodes()[:upgraded] {
		builds[i] = clustertest.Binary(m.t)
		m.check(n.Terminate(m.ctx))
		m.check(n.Start())
		m.check(m.ours.WaitHealthy(m.ctx))
	}
	m.lead(m.ours.Node(0))
	m.requireWritesSoon()
	return links
}

func (m *move) lead(n *cluster.Node) {
	m.t.Helper()
	m.eventually(func() error {
		leader, err := m.ours.Leader(m.ctx)
		if err != nil || leader == n {
			return err
		}
		its, err := n.Status(m.ctx)
		if err == nil {
			_, err = pb.NewMaintenanceClient(leader.Conn()).MoveLeader(m.ctx, &pb.MoveLeaderRequest{TargetID: its.Header.MemberId})
		}
		return errors.Join(errors.New("it did not lead"), err)
	})
}

// Promises: move-3.
func TestAMixedClusterRaisesNoFenceThatTheFourthReleaseCannotLift(t *testing.T) {
	quota := []string{"--quota-backend-bytes=1000000"}
	m := newMove(t, cluster.Options{Size: 1, Command: []string{"etcd-3.5"}, NodeFlags: func(int) []string { return quota }})
	m.followMixed(1)
	m.check(m.run(false, "a higher --quota-backend-bytes", "cut", "--ignore-clients"))
	quota = nil
	m.check(m.etcd.Node(0).Restart())
	m.requireWritesSoon()
	m.lead(m.ours.Node(0))
	m.cut("--ignore-clients")
}

// Promises: move-2.
func TestALeaderThatCannotReachEtcdPassesOverAVoterOfTheFourthRelease(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	links := m.followMixed(2)
	links[0].dark.Store(true)
	links[2].dark.Store(true) // which that voter cannot say
	m.requireWritesSoon()
	m.check(m.ours.WaitHealthy(m.ctx))
}

// Promises: move-2.
func TestVotersOfTheFourthReleaseAnswerNothingOnceEtcdHasGoneBack(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	m.followMixed(1)
	m.check(m.etcd.Node(0).Wipe())
	m.check(m.etcd.StartAll())
	m.soon(func(context.Context) error { return m.run(true, "follows it no more", "status") })
	old := m.client(m.etcd)
	for range 20 {
		m.ok(old.Put(m.ctx, "later", ""))
	}
	requireRefusals := func() {
		t.Helper()
		for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(100 * time.Millisecond) {
			for _, n := range m.ours.Nodes() {
				brief, cancel := context.WithTimeout(m.ctx, time.Second)
				_, read := pb.NewKVClient(n.Conn()).Range(brief, &pb.RangeRequest{Key: []byte("k/probe")})
				_, put := pb.NewKVClient(n.Conn()).Put(brief, &pb.PutRequest{Key: []byte("k/probe")})
				if cancel(); read == nil || put == nil {
					t.Fatalf("at %s, a linearizable read gave %v, and a put %v", n.Name, read, put)
				}
			}
		}
	}
	requireRefusals()
	m.ours.Node(0).Kill()
	m.ok(m.ours.Leader(m.ctx))
	requireRefusals()
}
