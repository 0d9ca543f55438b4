//go:build faults || external

package scenarios

import (
	"bytes"
	"context"
	"os"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/storage/backend"
)

// For all that it knows, the others have compacted a value that its operator wants gone.
func TestReplicaThatIsCutOffReportsNoFinishedDefragmentation(t *testing.T) {
	s := start(t, 3)
	left := s.Node(0)
	s.put(left, "key", "secret")
	defragment := func() error {
		_, err := pb.NewMaintenanceClient(left.Conn()).Defragment(s.within(patience), &pb.DefragmentRequest{})
		return err
	}
	s.eventually("it defragments while it is current", defragment)
	for _, n := range s.Others(left) {
		n.Kill()
	}
	if err := defragment(); status.Code(err) != codes.Unavailable {
		t.Errorf("got %v, want Unavailable", err)
	}
}

func TestLaggingReplicaReportsNoDefragmentationThatLeavesAValue(t *testing.T) {
	const secret = "a value that must go"
	f := startFetching(t, func(f fetching) {
		f.put(f.leader, "secret", secret)
		f.expect("secret", secret, f.behind)
	}, func(f fetching) {
		revision := f.put(f.leader, "secret", "")
		_, err := pb.NewKVClient(f.leader.Conn()).Compact(f.within(patience), &pb.CompactionRequest{Revision: revision})
		f.must(err)
	})
	defragment := func(ctx context.Context) error {
		if _, err := pb.NewMaintenanceClient(f.behind.Conn()).Defragment(ctx, &pb.DefragmentRequest{}); err != nil {
			return err
		}
		path, err := backend.NewestFile(liveDisk(f.behind).State())
		f.must(err)
		file, err := os.ReadFile(path)
		if f.must(err); bytes.Contains(file, []byte(secret)) {
			t.Fatal("the defragmentation succeeded, and left the compacted value in the file")
		}
		return nil
	}
	_ = defragment(f.within(2 * time.Second)) // it may wait for the file, or fail
	f.finish()
	f.eventually("it defragments the new file", func() error { return defragment(f.within(patience)) })
}
