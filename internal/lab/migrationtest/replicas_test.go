//go:build external

package migrationtest

import (
	"context"
	"crypto/rand"
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/migrate"
)

// Promises: move-2.
func TestAVoterThatMissedTheCutStartsWithoutTheSettings(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	settings := []string{from(m.etcd.Endpoints()...)}
	m.ours = clustertest.Start(t, cluster.Options{Size: 3, NodeFlags: func(int) []string { return settings }})
	m.check(m.ours.Node(2).Terminate(m.ctx))
	m.requireWritesSoon()
	m.cut("--ignore-clients")
	m.etcd.KillAll()
	settings = nil
	for range 2 { // the others may have the cut only in their logs
		m.check(m.ours.StartAll())
		m.check(m.ours.WaitHealthy(m.ctx))
		m.requireKey(m.client(m.ours), "k/probe")
		m.ours.KillAll()
	}
}

// startWithReadReplicas starts one voter. The replicas that are added have no settings of the migration.
func (m *move) startWithReadReplicas(options cluster.Options) {
	options.Size, options.NodeFlags = 1, func(index int) []string {
		if index > 0 {
			return nil
		}
		return []string{from(m.etcd.Endpoints()...)}
	}
	m.ours = clustertest.New(m.t, options)
	m.check(m.ours.StartAll())
}

func TestAReadReplicaTakesNoWriteBeforeEtcdHasAnswered(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	m.etcd.KillAll()
	m.startWithReadReplicas(cluster.Options{})
	reader, err := m.ours.AddReadReplica()
	m.check(err)
	m.soon(func(ctx context.Context) error {
		if _, err := pb.NewKVClient(reader.Conn()).Put(ctx, &pb.PutRequest{Key: []byte("k")}); !errors.Is(err, migrate.ErrCopying) {
			return errors.Join(errors.New("the put was not refused for the copy"), err)
		}
		return nil
	})
	m.check(m.etcd.StartAll())
	m.check(m.ours.WaitHealthy(m.ctx))
}

// Promises: move-2, lease-2.
func TestAReadReplicaThatHasNoFileYetDoesNotGoRoundEtcd(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	m.fill(m.client(m.etcd), "k/", 50_000, rand.Text)
	m.startWithReadReplicas(cluster.Options{Proxy: true, Flags: []string{"--snapshot-count=20", "--snapshot-catchup-entries=10"}})
	m.check(m.ours.WaitHealthy(m.ctx))
	ours := m.client(m.ours)
	for range 200 {
		m.ok(ours.Put(m.ctx, "k/trims the log", ""))
	}
	reader, err := m.ours.AddReadReplica()
	m.check(err)
	m.check(reader.Wipe())
	m.ours.SetLink(m.ours.Node(0), reader, cluster.Link{BytesPerSecond: 500_000})
	m.check(reader.Start())
	kv, leases := pb.NewKVClient(reader.Conn()), pb.NewLeaseClient(reader.Conn())
	answered := func(err error) bool {
		if t.Helper(); status.Code(err) != codes.Unavailable && status.Code(err) != codes.ResourceExhausted { // its link is full
			m.check(err)
		}
		return err == nil
	}
	m.eventually(func() error {
		granted, err := ours.Grant(m.ctx, 1000)
		m.check(err)
		if left, err := leases.LeaseTimeToLive(m.ctx, &pb.LeaseTimeToLiveRequest{ID: int64(granted.ID)}); answered(err) && left.TTL <= 0 {
			t.Fatalf("a live lease has a TTL of %d", left.TTL)
		}
		_, err = kv.Put(m.ctx, &pb.PutRequest{Key: []byte("k")})
		answered(err)
		return err
	})
}
