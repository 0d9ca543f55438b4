package backup

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// One backup is restored three times, the last with etcd's usual flags, and then the
// disks are accepted. Each time, a client comes back with the last revision that it saw.
//
// Promises: restore-8.
func TestNoRevisionRepeatsInANewCluster(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	c := clustertest.Start(t, cluster.Options{Size: 3})
	put := func() (revision int64) {
		check(t, cluster.Poll(ctx, func() error {
			reply, err := pb.NewKVClient(c.Node(0).Conn()).Put(ctx, &pb.PutRequest{Key: []byte("k")})
			revision = reply.GetHeader().GetRevision()
			return err
		}))
		return revision
	}
	put()
	path := filepath.Join(t.TempDir(), "backup.db")
	check(t, c.Node(0).SaveBackup(ctx, path))
	restore := []string{"snapshot", "restore", path}
	for _, command := range [][]string{restore, restore, append(restore, "--bump-revision=1000000000", "--mark-compacted"), {"accept"}} {
		put()
		seen := put()
		c.KillAll()
		for _, n := range c.Nodes() {
			if command[0] != "accept" {
				check(t, n.Wipe())
			}
			run(t, clustertest.Binary(t), append(command, "--data-dir", n.DataDir)...)
		}
		check(t, errors.Join(c.StartAll(), c.WaitHealthy(ctx)))
		if next := put(); next <= seen {
			t.Errorf("%s: revision %d came after %d", command, next, seen)
		}
		for _, n := range c.Nodes() {
			wantWatchCompacted(ctx, t, n, seen+1)
		}
	}
}

func wantWatchCompacted(ctx context.Context, t *testing.T, n *cluster.Node, from int64) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewWatchClient(n.Conn()).Watch(ctx)
	check(t, err)
	create := &pb.WatchCreateRequest{Key: []byte("k"), StartRevision: from}
	check(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
	for reply := (&pb.WatchResponse{}); reply.CompactRevision == 0; {
		reply, err = stream.Recv()
		if check(t, err); len(reply.Events) > 0 {
			t.Fatalf("%s resumed a watch from revision %d of the old cluster", n.Name, from)
		}
	}
}
