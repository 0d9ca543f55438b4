//go:build external

package migrationtest

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/migrate"
)

// Promises: move-2.
func TestAMirrorOfAnEtcdThatHasGoneBackRefusesClientsForGood(t *testing.T) {
	for name, c := range map[string]struct{ unseen, compacted bool }{"seen": {}, "unseen": {unseen: true}, "unseen and compacted": {true, true}} {
		t.Run(name, func(t *testing.T) {
			m := newMove(t, cluster.Options{Size: 1})
			m.follow(1)
			m.ok(m.client(m.ours).Put(m.ctx, "undone", ""))
			gaveUp := func(context.Context) error { return m.run(true, "etcd has gone back", "status") }
			if c.unseen {
				m.ours.KillAll()
			}
			m.check(m.etcd.Node(0).Wipe())
			if m.check(m.etcd.StartAll()); !c.unseen {
				m.soon(gaveUp)
			}
			old := m.client(m.etcd)
			for i := range 5 {
				m.ok(old.Put(m.ctx, fmt.Sprint("later/", i), ""))
			}
			if c.compacted {
				m.ok(old.Compact(m.ctx, 6, clientv3.WithCompactPhysical()))
			}
			m.ours.KillAll()
			m.check(m.ours.StartAll())
			kv := pb.NewKVClient(m.ours.Node(0).Conn())
			m.soon(func(ctx context.Context) error {
				read, err := kv.Range(ctx, &pb.RangeRequest{Key: []byte("undone")})
				if err == nil {
					t.Fatalf("a linearizable read gave %v", read.Kvs)
				}
				return gaveUp(ctx)
			})
			if _, err := kv.Put(m.ctx, &pb.PutRequest{Key: []byte("k")}, grpc.WaitForReady(true)); !strings.Contains(fmt.Sprint(err), "etcd has gone back") {
				t.Errorf("a put gave %v", err)
			}
		})
	}
}

// Promises: move-2.
func TestReadsFindNoDamageWhileANewSnapshotIsCopied(t *testing.T) {
	m, between := newInterceptedMove(t, 1)
	old, ours := m.client(m.etcd), m.client(m.ours)
	m.ok(ours.Put(m.ctx, "again", ""))
	m.ok(ours.Delete(m.ctx, "again"))
	m.ok(ours.Put(m.ctx, "last", ""))
	watch := between.hold(isCall(pb.Watch_Watch_FullMethodName))
	m.etcd.KillAll()
	m.check(m.etcd.StartAll())
	m.await(watch)
	m.ours.Node(0).Pause()
	m.ok(old.Put(m.ctx, "again", "first"))
	m.ok(old.Put(m.ctx, "again", "second"))
	m.fill(old, "k/", 600, func() string { return strings.Repeat("x", 10_000) })
	last, err := old.Put(m.ctx, strings.Repeat("k", 40_000), "") // at which the copy stops
	m.check(err)
	m.ok(old.Compact(m.ctx, last.Header.Revision, clientv3.WithCompactPhysical()))
	search := between.hold(func(method string, request []byte) bool { // for etcd's floor
		var read pb.RangeRequest
		return method == pb.KV_Range_FullMethodName && proto.Unmarshal(request, &read) == nil && read.CountOnly && read.Revision > 0
	})
	m.ours.Node(0).Resume()
	watch.release()
	m.awaitReport(func(r migrate.Report) bool { return strings.Contains(fmt.Sprint(r.Problems), "40000 bytes") })
	search.release()
	kv := pb.NewKVClient(m.ours.Node(0).Conn())
	m.soon(func(ctx context.Context) error {
		if _, err := kv.Range(ctx, &pb.RangeRequest{Key: []byte("last"), Revision: 3, Serializable: true}); !errors.Is(err, rpctypes.ErrGRPCCompacted) {
			return errors.Join(errors.New("the mirror is not compacted"), err)
		}
		return nil
	})
	for range 100 { // in which the sweep passes
		m.ok(kv.Range(m.ctx, &pb.RangeRequest{Key: []byte("again"), Serializable: true}))
		time.Sleep(20 * time.Millisecond)
	}
}
