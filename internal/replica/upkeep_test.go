package replica_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/storage/backend"
)

// rig is a cluster of real processes, and shorthand for using it.
type rig struct {
	*testing.T
	*cluster.Cluster
	ctx context.Context
}

func start(t *testing.T, size int, flags ...string) rig {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return rig{t, clustertest.Start(t, cluster.Options{Size: size, Flags: flags}), ctx}
}

func (r rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r rig) eventually(try func() error) {
	r.Helper()
	r.must(cluster.Poll(r.ctx, try))
}

func (r rig) put(n *cluster.Node, key, value string) error {
	_, err := pb.NewKVClient(n.Conn()).Put(r.ctx, &pb.PutRequest{Key: []byte(key), Value: []byte(value)})
	return err
}

// get returns the first answer that a node gives.
func (r rig) get(n *cluster.Node, key string) (value string) {
	r.Helper()
	r.eventually(func() error {
		reply, err := pb.NewKVClient(n.Conn()).Range(r.ctx, &pb.RangeRequest{Key: []byte(key)})
		if len(reply.GetKvs()) > 0 {
			value = string(reply.Kvs[0].Value)
		}
		return err
	})
	return value
}

func (r rig) status(n *cluster.Node) (status *pb.StatusResponse) {
	r.Helper()
	r.eventually(func() (err error) {
		status, err = n.Status(r.ctx)
		return err
	})
	return status
}

func (r rig) accept(n *cluster.Node) {
	r.Helper()
	if output, err := exec.Command(clustertest.Binary(r.T), "accept", "--data-dir", n.DataDir).CombinedOutput(); err != nil {
		r.Fatalf("accept on %s: %v\n%s", n.Name, err, output)
	}
}

func TestAcceptedDisksFoundAClusterFromTheMostAdvanced(t *testing.T) {
	r := start(t, 3)
	stale, copied, wiped := r.Node(0), r.Node(1), r.Node(2)
	r.must(r.put(stale, "key", "old"))
	oldCluster := r.status(stale).Header.ClusterId
	r.must(stale.Terminate(r.ctx))
	r.eventually(func() error { return r.put(copied, "key", "saved") })
	r.KillAll()

	// The only disk with the write is a copy, which sets itself aside when started.
	r.must(errors.Join(wiped.Wipe(), os.Rename(copied.DataDir, copied.DataDir+".original")))
	r.must(os.CopyFS(copied.DataDir, os.DirFS(copied.DataDir+".original")))
	r.must(r.StartAll())
	r.eventually(func() error {
		if !strings.Contains(copied.Log(), "swapline accept") {
			return errors.New("the waiting replica has not named the command")
		}
		return nil
	})
	r.KillAll()
	for _, n := range r.Nodes() {
		r.accept(n)
	}
	r.must(r.StartAll())
	for _, n := range r.Nodes() {
		if got := r.get(n, "key"); got != "saved" || r.status(n).Header.ClusterId == oldCluster {
			t.Errorf("%s answers %q, want the saved write under a new cluster ID", n.Name, got)
		}
	}
}

func TestTheSpaceAlarmComesAndGoesByItself(t *testing.T) {
	r := start(t, 1, "--quota-backend-bytes=16777216", "--auto-compaction-retention=0")
	n, value := r.Node(0), strings.Repeat("v", 256<<10)
	r.eventually(func() error {
		for range 16 {
			if errors.Is(r.put(n, "key", value), rpctypes.ErrGRPCNoSpace) {
				return nil
			}
		}
		return errors.New("writes are still taken")
	})
	_, err := pb.NewKVClient(n.Conn()).Compact(r.ctx, &pb.CompactionRequest{Revision: r.status(n).Header.Revision, Physical: true})
	r.must(err)
	r.eventually(func() error { return r.put(n, "key", "there is room") })
}

func TestAutoCompactionKeepsWhatWasAskedFor(t *testing.T) {
	const period = 2 * time.Second
	r := start(t, 1, fmt.Sprint("--auto-compaction-retention=", period))
	began := time.Now()
	for i := range 30 {
		r.must(r.put(r.Node(0), "key", fmt.Sprint(i)))
	}
	readAt := func(revision int64) error {
		_, err := pb.NewKVClient(r.Node(0).Conn()).Range(r.ctx, &pb.RangeRequest{Key: []byte("key"), Revision: revision})
		return err
	}
	r.eventually(func() error {
		if err := readAt(30); !errors.Is(err, rpctypes.ErrGRPCCompacted) {
			return fmt.Errorf("revision 30 of 31 is not compacted: %w", err)
		}
		return nil
	})
	if age := time.Since(began); age < period {
		t.Errorf("it was kept for %v", age)
	}
	r.must(readAt(31))
}

func TestAReplicaThatCannotProveItsStateGivesNoBackup(t *testing.T) {
	r := start(t, 3)
	left := r.Node(0)
	r.must(r.put(left, "key", "old"))
	r.get(left, "key")
	for _, n := range r.Others(left) { // for all that it knows, they carry on without it
		n.Kill()
	}
	stream, err := pb.NewMaintenanceClient(left.Conn()).Snapshot(r.ctx, &pb.SnapshotRequest{})
	r.must(err)
	if _, err := stream.Recv(); status.Code(err) != codes.Unavailable {
		t.Errorf("the backup began with %v, want Unavailable", err)
	}
}

func TestAcceptingOnlyDamagedDisksFoundsNoEmptyCluster(t *testing.T) {
	r := start(t, 1)
	n := r.Node(0)
	r.must(r.put(n, "key", "the only copy"))
	r.must(n.Terminate(r.ctx))
	path, err := backend.NewestFile(filepath.Join(n.DataDir, "replica", "state"))
	r.must(err)
	file, err := os.ReadFile(path)
	r.must(err)
	r.must(os.WriteFile(path, bytes.ReplaceAll(file, []byte("only copy"), []byte("0nly copy")), 0o600))
	r.accept(n)

	r.must(n.Start())
	r.eventually(func() error {
		if r.put(n, "key", "new") == nil {
			t.Fatal("an empty cluster took the place of the damaged one")
		}
		if !strings.Contains(n.Log(), "restore a backup") {
			return errors.New("the replica has not said what to do")
		}
		return nil
	})
	if _, err := backend.NewestFile(filepath.Join(n.DataDir, "doubted", "state")); err != nil {
		t.Errorf("the damaged file is gone: %v", err)
	}
}
