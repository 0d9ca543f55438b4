//go:build external

package migrationtest

import (
	"context"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// etcd keeps its ID, and uses its revisions again. Only the first differs.
//
// Promises: move-2.
func TestAMirrorNoticesARestoredEtcdWhoseLastChangesAreTheSame(t *testing.T) {
	for name, c := range map[string]struct{ paused, compacted bool }{"restarted": {}, "paused": {paused: true}, "compacted": {compacted: true}} {
		t.Run(name, func(t *testing.T) {
			m := newMove(t, cluster.Options{Size: 1})
			write := func(value string, more int) {
				old := m.client(m.etcd)
				m.ok(old.Put(m.ctx, "key", value))
				for i := range more {
					m.ok(old.Put(m.ctx, strings.Repeat("same", i+1), ""))
				}
			}
			write("one", 40)
			m.follow(1)
			n := m.ours.Node(0)
			if n.Pause(); !c.paused {
				n.Kill()
			}
			m.check(m.etcd.Node(0).Wipe())
			m.check(m.etcd.StartAll())
			if write("two", 41); c.compacted { // where a watch can still go on
				m.ok(m.client(m.etcd).Compact(m.ctx, 43, clientv3.WithCompactPhysical()))
			}
			n.Resume()
			m.check(m.ours.StartAll())
			m.soon(func(ctx context.Context) error {
				if read, err := pb.NewKVClient(n.Conn()).Range(ctx, &pb.RangeRequest{Key: []byte("key")}); err == nil {
					t.Fatalf("a linearizable read gave %v", read.Kvs)
				}
				return m.run(true, "etcd has gone back", "status")
			})
		})
	}
}

// Promises: move-2.
func TestARevisionThatChangesAKeyTwiceIsNotTakenForARestore(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	m.follow(1)
	old, ours := m.client(m.etcd), m.client(m.ours)
	m.ok(ours.Put(m.ctx, "z/a", "first"))
	m.ok(ours.Txn(m.ctx).Then(clientv3.OpDelete("z/", clientv3.WithFromKey()), clientv3.OpPut("z/a", "second")).Commit())
	m.ok(ours.Txn(m.ctx).Then(clientv3.OpPut("z/b", ""), clientv3.OpDelete("z/b", clientv3.WithFromKey())).Commit())
	for _, needsSnapshot := range []bool{false, true} {
		if m.ours.KillAll(); needsSnapshot {
			last, err := old.Put(m.ctx, "missed", "")
			m.check(err)
			m.ok(old.Compact(m.ctx, last.Header.Revision))
		}
		m.check(m.ours.StartAll())
		m.requireWritesSoon()
	}
	m.cut()
}

func TestANewLeaderComparesNoKeysWithAnEtcdThatHasNotRestarted(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	m.follow(3)
	comparisons := func() (count int) {
		for _, n := range m.ours.Nodes() {
			count += strings.Count(n.Log(), "compared every key")
		}
		return count
	}
	time.Sleep(12 * time.Second) // in which each voter looks at etcd twice
	before := comparisons()
	leader, err := m.ours.Leader(m.ctx)
	m.check(err)
	leader.Kill()
	if m.requireWritesSoon(); comparisons() != before {
		t.Error("the new leader compared every key")
	}
	m.check(m.etcd.Node(0).Restart())
	if m.requireWritesSoon(); comparisons() == before {
		t.Error("no key was compared after etcd's restart")
	}
}

// Promises: move-1.
func TestThePasswordsOfARestoredEtcdAreCopiedThoughItCountsAsManyChanges(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	addRoot := func(password string) {
		old := m.client(m.etcd)
		m.ok(old.UserAdd(m.ctx, "root", password))
		m.ok(old.UserGrantRole(m.ctx, "root", "root"))
	}
	addRoot("undone")
	m.follow(1)
	m.ours.KillAll()
	m.check(m.etcd.Node(0).Wipe())
	m.check(m.etcd.StartAll())
	addRoot("current")
	m.check(m.ours.StartAll())
	m.requireWritesSoon()
	m.cut("--ignore-clients")
	ours := m.client(m.ours)
	m.ok(ours.AuthEnable(m.ctx))
	m.ok(ours.Authenticate(m.ctx, "root", "current"))
}
