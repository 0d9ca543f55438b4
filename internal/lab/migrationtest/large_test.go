//go:build external

package migrationtest

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/migrate"
)

// etcd makes the writes that take it past its quota, and answers them as it does those that it refuses.
//
// Promises: write-2, move-2.
func TestAWriteThatFillsEtcdIsNotCalledRefused(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1, Flags: []string{"--quota-backend-bytes=2000000", "--backend-batch-limit=1"}})
	m.follow(1)
	c := m.client(m.ours)
	refused := make([]string, 64)
	var writers sync.WaitGroup
	for w := range refused {
		writers.Go(func() {
			for i := 0; refused[w] == "" && m.ctx.Err() == nil; i++ {
				key := fmt.Sprint("k/", w, "/", i)
				if _, err := c.Put(m.ctx, key, strings.Repeat("x", 100_000)); errors.Is(err, rpctypes.ErrNoSpace) {
					refused[w] = key
				}
			}
		})
	}
	writers.Wait()
	m.check(m.ctx.Err())
	for _, key := range refused {
		got, err := m.client(m.etcd).Get(m.ctx, key, clientv3.WithCountOnly())
		if m.check(err); got.Count > 0 {
			t.Errorf("the put of %s was refused for lack of space, and applied", key)
		}
	}
}

// A quota holds the copy within a revision, and etcd's answer to the backup's question is from before that revision.
func TestNoBackupIsGivenOfHalfARevision(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1, Flags: []string{"--max-request-bytes=80000000"}})
	between, old := m.intercept(1, "--quota-backend-bytes=10000000"), m.senderOfLargeWrites()
	before, err := old.Get(m.ctx, "absent")
	m.check(err)
	var puts []clientv3.Op
	for i := range 100 {
		puts = append(puts, clientv3.OpPut(fmt.Sprint("k/", i), strings.Repeat(kilobyte(), 400)))
	}
	m.ok(old.Txn(m.ctx).Then(puts...).Commit())
	m.awaitReport(func(r migrate.Report) bool { return strings.Contains(fmt.Sprint(r.Problems), "--quota-backend-bytes") })
	m.eventually(func() error {
		between.answer(isCall(pb.KV_Range_FullMethodName), (*pb.RangeResponse)(before)).release()
		err := m.ours.Node(0).SaveBackup(m.ctx, filepath.Join(t.TempDir(), "backup.db"))
		if err == nil {
			t.Fatal("a backup was saved that no restore takes")
		} else if strings.Contains(err.Error(), "in the middle of copying") {
			return nil
		}
		return err
	})
}

func TestAValueThatNoEntryCanHoldStopsTheCopyWithItsReason(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1, Flags: []string{"--max-request-bytes=80000000"}})
	m.follow(3)
	old := m.senderOfLargeWrites()
	m.ok(old.Put(m.ctx, "huge", strings.Repeat("x", 70<<20)))
	m.awaitReport(func(r migrate.Report) bool { return strings.Contains(fmt.Sprint(r.Problems), "copying keys") })
	m.check(m.run(true, "the value written at revision 2 has 73400320 bytes", "status"))
	if m.run(true, "Clients can move over", "status") == nil {
		t.Error("the status invites clients while the copy is stuck")
	}
	m.ok(old.Delete(m.ctx, "huge"))
	last, err := old.Put(m.ctx, "k/after", "")
	m.check(err)
	m.ok(old.Compact(m.ctx, last.Header.Revision, clientv3.WithCompactPhysical()))
	m.awaitReport(func(r migrate.Report) bool { return r.Revision == last.Header.Revision })
}

func (m *move) senderOfLargeWrites() *clientv3.Client {
	return clustertest.Client(m.t, clientv3.Config{Endpoints: m.etcd.Endpoints(), MaxCallSendMsgSize: 80_000_000})
}

// etcd would take them, and no later change of its users could then be copied.
func TestANameThatCannotBeCopiedIsNotPassedOn(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	m.follow(1)
	ours, long := m.client(m.ours), strings.Repeat("n", 32_500)
	_, role := ours.RoleAdd(m.ctx, long)
	_, user := ours.UserAdd(m.ctx, long, "password")
	for _, err := range []error{role, user} {
		if !strings.Contains(fmt.Sprint(err), "a name of 32500 bytes") {
			t.Errorf("adding it gave %.100v", err)
		}
	}
	m.ok(m.client(m.etcd).RoleAdd(m.ctx, long+"n"))
	m.soon(func(context.Context) error { return m.run(true, "a name of 32501 bytes", "status") })
}
