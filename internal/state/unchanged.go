package state

// etcd's comparisons cannot tell a key that has been absent all along from one that was created and deleted
// again. An extended transaction has one more comparison, which can. It is a kind of command of its own, so
// that an ordinary transaction keeps etcd's meaning, whatever it holds.

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/compat"
)

// ExtendedTxnsSince is the cluster version that brought [ExtendedTxn].
const ExtendedTxnsSince = compat.Sixth

// unchangedTarget marks the comparison of [UnchangedSince]. It is far from etcd's targets, and is stored in the log.
const unchangedTarget pb.Compare_CompareTarget = 1000

var errUnchangedRange = status.Error(codes.InvalidArgument, "swapline: only a single key can be compared as unchanged")

// UnchangedSince returns a comparison that holds if a key has been neither written nor deleted after a revision.
// It has that meaning only in an [ExtendedTxn].
func UnchangedSince(key []byte, revision int64) *pb.Compare {
	return &pb.Compare{Key: key, Target: unchangedTarget, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}
}

// ExtendedTxn encodes a transaction that may use [UnchangedSince]. If a compaction has left such a comparison
// without an answer, the whole transaction is refused with rpctypes.ErrGRPCCompacted.
func ExtendedTxn(c Credential, t *pb.TxnRequest) (Command, error) {
	e := envelope{kind: kindExtendedTxn, credential: c, grows: grows(t), expands: expands(t), wide: wide(t)}
	return e.sealWith(t)
}

// holdsUnchanged judges the comparison of [UnchangedSince]. It is a tally, so that the later steps of a job
// keep the verdict, and do not see the job's own writes.
func (q *query) holdsUnchanged(c *pb.Compare) (bool, error) {
	if len(c.RangeEnd) > 0 {
		return false, errUnchangedRange
	}
	verdict, err := q.tally(func([]byte, int64) (int64, error) {
		unchanged, err := q.unchangedSince(c.Key, c.GetModRevision())
		if !unchanged {
			return failed, err
		}
		return heldSoFar, err
	})
	return verdict == heldSoFar, err
}

func (k keyspace) unchangedSince(key []byte, revision int64) (bool, error) {
	if revision > k.revision {
		return false, rpctypes.ErrGRPCFutureRev
	}
	last, err := k.newest(key)
	if err != nil {
		return false, err
	}
	// Replicas sweep at their own pace, so a deletion below the floor must count as gone at all of them.
	if last.live() || (last.at.revision != 0 && last.at.revision >= k.floor) {
		return last.at.revision <= revision, nil
	}
	if revision < k.floor {
		return false, rpctypes.ErrGRPCCompacted
	}
	return true, nil
}
