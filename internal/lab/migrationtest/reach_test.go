//go:build external

package migrationtest

import (
	"context"
	"fmt"
	"io"
	"net"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/migrate"
)

// A link leads to etcd's first member.
type link struct {
	url string
	// dark drops all that etcd sends, and bytesPerSecond slows it unless it is zero. carried counts it.
	dark                    atomic.Bool
	bytesPerSecond, carried atomic.Int64
}

func (m *move) newLink() *link {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	m.check(err)
	m.t.Cleanup(func() { _ = listener.Close() })
	l := &link{url: "http://" + listener.Addr().String()}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go l.carry(near, strings.TrimPrefix(m.etcd.Node(0).ClientURL, "http://"))
		}
	}()
	return l
}

func (l *link) carry(near net.Conn, to string) {
	defer near.Close()
	far, err := net.Dial("tcp", to)
	if err != nil {
		return
	}
	go func() { _, _ = io.Copy(far, near); _ = far.Close() }()
	for piece := make([]byte, 32<<10); ; {
		n, err := far.Read(piece)
		if err != nil {
			return
		}
		if rate := l.bytesPerSecond.Load(); rate > 0 {
			time.Sleep(time.Duration(n) * time.Second / time.Duration(rate))
		}
		if l.carried.Add(int64(n)); !l.dark.Load() {
			_, _ = near.Write(piece[:n]) // the other direction ends both
		}
	}
}

// requireWritesSoon also waits for a read. A write that set out before a gap was noticed is answered
// while the new copy is still being made, and a cut is refused until that has ended.
func (m *move) requireWritesSoon() {
	m.t.Helper()
	ours := m.client(m.ours)
	m.soon(func(ctx context.Context) error { _, err := ours.Put(ctx, "k/probe", ""); return err })
	m.soon(func(ctx context.Context) error { _, err := ours.Get(ctx, "k/probe"); return err })
}

// Promises: move-2.
func TestALeaderThatCannotReachEtcdGivesWayToAVoterThatCan(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	links := []*link{m.newLink(), m.newLink(), m.newLink()}
	m.ours = clustertest.Start(t, cluster.Options{Size: 3, NodeFlags: func(index int) []string { return []string{from(links[index].url)} }})
	followers, err := m.ours.Followers(m.ctx)
	m.check(err)
	for i, n := range m.ours.Nodes() {
		links[i].dark.Store(n != followers[1])
	}
	m.requireWritesSoon()
}

// Promises: move-2.
func TestPriorityBringsNoVoterTheLeadUntilItReachesEtcd(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	link := m.newLink()
	m.ours = clustertest.Start(t, cluster.Options{Size: 3, NodeFlags: func(index int) []string {
		if index == 0 {
			return []string{from(link.url), "--leader-priority=1"}
		}
		return []string{from(m.etcd.Endpoints()...)}
	}})
	preferred := m.ours.Node(0)
	awaitLeading := func(want bool) {
		m.eventually(func() error {
			leader, err := m.ours.Leader(m.ctx)
			if err == nil && (leader == preferred) != want {
				err = fmt.Errorf("%s leads", leader.Name)
			}
			return err
		})
	}
	handOvers := func() (n int) {
		for _, node := range m.ours.Nodes() {
			n += strings.Count(node.Log(), "handing the lead to a preferred voter")
		}
		return n
	}
	requireNoHandOver := func(when string) {
		before := handOvers()
		if time.Sleep(5 * time.Second); handOvers() != before {
			t.Fatal("the voter was handed the lead", when)
		}
	}
	awaitLeading(true)
	link.dark.Store(true)
	awaitLeading(false)
	requireNoHandOver("after it had given way")
	m.check(preferred.Restart())
	requireNoHandOver("after its restart")
	link.dark.Store(false)
	awaitLeading(true)
	m.requireWritesSoon()
	m.cut()
}

// Promises: move-2.
func TestALearnerOfEtcdIsPassedOver(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	voter, peers, clients := m.etcd.Node(0), "http://"+clustertest.FreeAddress(t), "http://"+clustertest.FreeAddress(t)
	m.ok(m.client(m.etcd).MemberAddAsLearner(m.ctx, []string{peers}))
	learner := exec.CommandContext(m.ctx, "etcd", "--name=learner", "--data-dir="+t.TempDir(), "--listen-peer-urls="+peers, "--initial-advertise-peer-urls="+peers,
		"--listen-client-urls="+clients, "--advertise-client-urls="+clients, "--initial-cluster-state=existing", "--initial-cluster=learner="+peers+","+voter.Name+"="+voter.PeerURL)
	exited, err := cluster.StartChild(learner, nil)
	m.check(err)
	t.Cleanup(func() { t.Log("the learner has ended:", <-exited) })
	old := m.client(m.etcd)
	m.soon(func(ctx context.Context) error { _, err := old.Status(ctx, clients); return err })
	m.ours = clustertest.New(t, cluster.Options{Size: 1, Flags: []string{from(clients, voter.ClientURL)}})
	m.check(m.ours.StartAll())
	m.requireWritesSoon()
	m.cut()
}

// Promises: move-2.
func TestACopyClosesAGapThatItsLinkTakesLongToCarry(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	old, link := m.client(m.etcd), m.newLink()
	m.follow(1, from(link.url))
	m.ours.KillAll()
	const seconds, rate = 33, 256 << 10
	for i := range seconds {
		m.ok(old.Put(m.ctx, fmt.Sprint("k/", i), strings.Repeat("x", rate)))
	}
	link.bytesPerSecond.Store(rate)
	m.check(m.ours.StartAll())
	m.awaitReport(func(r migrate.Report) bool {
		if link.carried.Load() > 2*seconds*rate {
			t.Fatal("the link has carried the gap twice over")
		}
		return r.Revision > seconds
	})
}

// Promises: lease-7.
func TestAnEndedLeaseHoldsUpNoOtherWhileTheCopyIsBehind(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	m.follow(1)
	old, ours := m.client(m.etcd), m.client(m.ours)
	ended, kept := m.hold(ours, "k/ended"), m.hold(ours, "k/kept")
	m.ok(old.Put(m.ctx, strings.Repeat("k", 40_000), "")) // at which the copy stops
	m.ok(old.Revoke(m.ctx, ended))
	answers, err := ours.KeepAlive(m.ctx, kept)
	m.check(err)
	for began := time.Now(); time.Since(began) < (heldTTL+2)*time.Second; {
		if <-answers == nil {
			left, err := old.TimeToLive(m.ctx, kept)
			t.Fatalf("the client has given up the other lease after %v. etcd has %v (%v), and whether the replica runs is %v", time.Since(began), left, err, m.ours.Node(0).Running())
		}
	}
}
