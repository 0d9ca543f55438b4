//go:build faults || external

package scenarios

import (
	"context"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/revert"
)

const passingKey = "/app/passing"

// passesAKey creates and deletes passingKey just ahead of its first transaction.
type passesAKey struct {
	grpc.ClientConnInterface
	deletedAt atomic.Int64
}

func (c *passesAKey) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	if kv := pb.NewKVClient(c.ClientConnInterface); method == admin.ExtendedTxnPath && c.deletedAt.Load() == 0 {
		if _, err := kv.Put(ctx, &pb.PutRequest{Key: []byte(passingKey)}); err != nil {
			return err
		}
		deleted, err := kv.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte(passingKey)})
		if err != nil {
			return err
		}
		c.deletedAt.Store(deleted.Header.Revision)
	}
	return c.ClientConnInterface.Invoke(ctx, method, request, reply, options...)
}

// revertBehindAPassingKey returns the revision of that key's last deletion by its client, and the keys that the revert skipped.
func (s *stage) revertBehindAPassingKey(n *node) (deletedAt int64, skipped string) {
	s.put(n, "/app/other", "old")
	good := s.put(n, passingKey, "old")
	s.succeeds(pb.NewKVClient(n.Conn()).DeleteRange(s.within(patience), &pb.DeleteRangeRequest{Key: []byte("/app/"), RangeEnd: []byte("/app0")}))
	conn := &passesAKey{ClientConnInterface: n.Conn()}
	plan := revert.Plan{Prefix: []byte("/app/"), To: good, Seen: good + 1, Present: good + 1, Write: true}
	s.must(plan.Run(s.within(patience), conn, func(c revert.Change) error {
		if c.Skip == revert.ChangedMeanwhile {
			skipped += string(c.Key())
		}
		return nil
	}))
	return conn.deletedAt.Load(), skipped
}

// Promises: restore-9.
func TestRevertKeepsADeletionThatComesJustAheadOfItsWrite(t *testing.T) {
	s := start(t, 1)
	if _, skipped := s.revertBehindAPassingKey(s.Node(0)); skipped != passingKey {
		t.Errorf("it skipped %q, want %q", skipped, passingKey)
	}
	s.expect(passingKey, "", s.Node(0))
	s.expect("/app/other", "old", s.Node(0))
}

// Promises: restore-9.
func TestRevertNeverShowsAKeyThatWasDeletedJustAheadOfItsWrite(t *testing.T) {
	s := start(t, 1)
	deletedAt, _ := s.revertBehindAPassingKey(s.Node(0))
	reply, err := pb.NewKVClient(s.Node(0).Conn()).Range(s.within(patience), &pb.RangeRequest{Key: []byte(passingKey), Revision: deletedAt + 1})
	s.must(err)
	if reply.Count > 0 {
		t.Error("the revert's transaction put the key back")
	}
}

// Promises: restore-9.
func TestRevertKeepsADeletionAheadOfAWriteWhoseReplyIsLost(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	good := s.put(n, passingKey, "old")
	s.succeeds(pb.NewKVClient(n.Conn()).DeleteRange(s.within(patience), &pb.DeleteRangeRequest{Key: []byte(passingKey)}))
	conn := &losesATxn{
		ClientConnInterface: &passesAKey{ClientConnInterface: n.Conn()},
		applied:             true,
		meanwhile:           func() error { return nil },
	}
	plan := revert.Plan{Prefix: []byte("/app/"), To: good, Seen: good + 1, Present: good + 1, Write: true}
	var reported []revert.Skip
	s.must(plan.Run(s.within(patience), conn, func(c revert.Change) error {
		reported = append(reported, c.Skip)
		return nil
	}))
	if len(reported) != 1 || reported[0] != revert.ChangedMeanwhile {
		t.Errorf("it reported %v, and not one key that changed meanwhile", reported)
	}
	s.expect(passingKey, "", n)
}
