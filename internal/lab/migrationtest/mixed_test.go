//go:build external

package migrationtest

import (
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// followMixed starts three voters on the last release, each with its own way to etcd.
// It upgrades the first few, and has the very first lead.
func (m *move) followMixed(upgraded int, flags ...string) (links []*link) {
	old := clustertest.FifthRelease(m.t)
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

// Promises: move-2.
func TestALeaderThatCannotReachEtcdPassesOverAVoterOfTheLastRelease(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	links := m.followMixed(2)
	links[0].dark.Store(true)
	links[2].dark.Store(true)
	m.requireWritesSoon()
	m.check(m.ours.WaitHealthy(m.ctx))
}
