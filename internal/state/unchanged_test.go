package state

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/compat"
)

func putIfUnchanged(key string, revision int64) *pb.TxnRequest {
	t := txn(put(key, "reverted"))
	t.Compare = []*pb.Compare{UnchangedSince([]byte(key), revision)}
	return t
}

func (n *node) extended(t *pb.TxnRequest) Command {
	command, err := ExtendedTxn(Server, t)
	n.check(err)
	return command
}

// unchanged only asks.
func (n *node) unchanged(key string, revision int64) (bool, error) {
	t := &pb.TxnRequest{Compare: []*pb.Compare{UnchangedSince([]byte(key), revision)}}
	result := n.applyCommand(n.extended(t), true)
	reply, _ := result.Message().(*pb.TxnResponse)
	return reply.GetSucceeded(), result.Err
}

func TestUnchangedSinceSeesDeletions(t *testing.T) {
	n := newNode(t)
	seen := n.do(put("kept", ""), put("written", ""), put("deleted", ""), put("gone", ""), del("gone", "")).Revision
	last := n.do(put("written", ""), del("deleted", ""), put("passing", ""), del("passing", "")).Revision
	for key, want := range map[string]bool{
		"kept": true, "gone": true, "never": true, "written": false, "deleted": false, "passing": false,
	} {
		got, err := n.unchanged(key, seen)
		n.check(err)
		same(t, key, got, want)
	}
	_, err := n.unchanged("kept", last+1)
	wantError(t, err, rpctypes.ErrGRPCFutureRev)
}

func TestUnchangedSinceGivesOneAnswerBeforeAndAfterASweep(t *testing.T) {
	n := newNode(t)
	seen := n.do(put("kept", "")).Revision
	floor := n.do(put("passing", ""), del("passing", ""), put("late", ""), del("late", "")).Revision
	n.do(compact(floor))
	for range 2 {
		for _, key := range []string{"passing", "never"} {
			_, err := n.unchanged(key, seen)
			wantError(t, err, rpctypes.ErrGRPCCompacted)
			got, err := n.unchanged(key, floor)
			n.check(err)
			same(t, key+" since the floor", got, true)
		}
		for key, want := range map[string]bool{"kept": true, "late": false} {
			got, err := n.unchanged(key, seen)
			n.check(err)
			same(t, key, got, want)
		}
		n.flush()
		n.awaitSweep()
	}
}

func TestUnchangedSinceKeepsItsMeaningInAJob(t *testing.T) {
	n := newNode(t)
	seen := n.do(put("other", "")).Revision
	n.do(put("passing", ""), del("passing", ""))
	all := txn(putIfUnchanged("a", seen), putIfUnchanged("passing", seen), putIfUnchanged("z", seen))
	n.applyCommand(n.extended(all).AsJob(), false)
	for n.takeSteps(1, 1) > 0 {
		lastJob.Store(nil) // as after a restart, so that each step decodes what the file has
	}
	for key, want := range map[string]int64{"a": 1, "passing": 0, "z": 1} {
		same(t, key, n.get(keys(key, "")).Count, want)
	}
}

func TestAnOrdinaryTxnKeepsEtcdsMeaning(t *testing.T) {
	n := newNode(t)
	seen := n.do(put("k", "")).Revision
	n.do(del("k", ""), putIfUnchanged("k", seen)) // to etcd, an unknown target is always equal
	same(t, "keys", n.get(keys("k", "")).Count, 1)
}

func TestAnExtendedTxnNeedsVersion6(t *testing.T) {
	command := newNode(t).extended(putIfUnchanged("k", 1))
	wantError(t, command.Check(compat.Fifth), ErrNotUpgraded)
	wantError(t, command.Check(compat.Sixth), nil)
}
