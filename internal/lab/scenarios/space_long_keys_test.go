//go:build faults || external

package scenarios

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

const tinyQuota = 4 << 20

var tinyQuotaFlag = fmt.Sprint("--quota-backend-bytes=", tinyQuota)

// putLongKeys writes so many keys from the first on, each much longer than its value, in one revision.
func (s *stage) putLongKeys(n *node, first, count, length int) (err error) {
	txn := new(pb.TxnRequest)
	for i := first; i < first+count; i++ {
		key := fmt.Sprintf("long/%07d%s", i, strings.Repeat("k", length))
		txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: []byte("v")}}})
	}
	s.eventually("the write is decided", func() error {
		if _, err = pb.NewKVClient(n.Conn()).Txn(s.within(patience), txn); errors.Is(err, rpctypes.ErrGRPCNoSpace) {
			return nil
		}
		return err
	})
	return err
}

// fillWithLongKeys writes until the space alarm stops it.
func (s *stage) fillWithLongKeys(n *node, atOnce, length int) {
	for i := 0; s.putLongKeys(n, i, atOnce, length) == nil; i += atOnce {
		if i*length > 16*tinyQuota {
			s.t.Fatal("the space alarm never came")
		}
	}
}

// The deletions take as much room as the keys did, and they are the newest revision.
//
// Promises: size-1.
func TestOneDeletionOfEveryKeyClearsTheSpaceAlarm(t *testing.T) {
	for name, keepAll := range map[string]bool{"no retention": false, "all history kept": true} {
		t.Run(name, func(t *testing.T) {
			flags := []string{tinyQuotaFlag}
			if keepAll {
				flags = append(flags, "--auto-compaction-retention=0")
			}
			s := start(t, 1, flags...)
			n, kv := s.Node(0), pb.NewKVClient(s.Node(0).Conn())
			s.fillWithLongKeys(n, 100, 1000)
			watch, err := pb.NewWatchClient(n.Conn()).Watch(s.within(3 * patience))
			s.must(err)
			s.must(watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("after")}}}))
			_, err = watch.Recv()
			s.must(err)

			deleted, err := kv.DeleteRange(s.within(patience), &pb.DeleteRangeRequest{Key: []byte("long/"), RangeEnd: []byte("long0")})
			s.must(err)
			if keepAll {
				_, err = kv.Compact(s.within(patience), &pb.CompactionRequest{Revision: deleted.Header.Revision})
				s.must(err)
			}
			s.put(n, "after", "there is room")
			heard, err := watch.Recv()
			if len(heard.GetEvents()) == 0 {
				t.Fatalf("a current watch got %v, %v", heard, err)
			}
			if revision := heard.Events[0].Kv.ModRevision; revision != deleted.Header.Revision+2 {
				t.Errorf("the put after revision %d got %d, want just one spent between them", deleted.Header.Revision, revision)
			}
		})
	}
}

// Promises: size-1.
func TestOverwritingLongKeysRaisesNoSpaceAlarm(t *testing.T) {
	s := start(t, 1, tinyQuotaFlag)
	const keys, atOnce, length = 7000, 100, 200 // over three quarters of the quota
	for pass := range 3 {
		for i := 0; i < keys; i += atOnce {
			if err := s.putLongKeys(s.Node(0), i, atOnce, length); err != nil {
				t.Fatalf("pass %d, key %d: %v", pass, i, err)
			}
		}
		s.flushed(s.Node(0))
	}
	if strings.Contains(s.Node(0).Log(), "over the space quota") {
		t.Error("the alarm was raised")
	}
}

// flushed has the file take all that a replica has applied, as a backup does.
func (s *stage) flushed(n *node) {
	stream, err := pb.NewMaintenanceClient(n.Conn()).Snapshot(s.within(patience), &pb.SnapshotRequest{})
	s.must(err)
	for ; err == nil; _, err = stream.Recv() {
	}
}

func TestLongKeysDoNotOverrunTheQuota(t *testing.T) {
	s := start(t, 1, tinyQuotaFlag)
	n := s.Node(0)
	s.fillWithLongKeys(n, 4, 20_000)
	s.flushed(n)
	if inUse := s.status(n).DbSizeInUse; inUse > tinyQuota+tinyQuota/2 {
		t.Errorf("%d bytes are in use, under a quota of %d", inUse, tinyQuota)
	}
}
