package state

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/compat"
)

func TestTransactionOfManyPutsNamesItsBranchAndAnswersEach(t *testing.T) {
	n := newNode(t)
	absent := &pb.Compare{Key: []byte("absent"), Result: pb.Compare_GREATER}
	for _, count := range []int{255, 256, 300, 600, 1100, 2048} {
		puts := txn(forKeys(count, func(key string) proto.Message { return put(key, "") })...).Success
		for succeeds, req := range map[bool]*pb.TxnRequest{true: {Success: puts}, false: {Compare: []*pb.Compare{absent}, Failure: puts}} {
			result := n.do(req)
			reply, _ := result.Message().(*pb.TxnResponse)
			same(t, fmt.Sprint("the branch of ", count), reply.GetSucceeded(), succeeds)
			same(t, "responses", len(reply.GetResponses()), count)
		}
	}
}

// forKeys returns a request for each of so many keys, in key order.
func forKeys(count int, request func(key string) proto.Message) (all []proto.Message) {
	for i := range count {
		all = append(all, request(fmt.Sprintf("%06d", i)))
	}
	return all
}

// nest fits any number of requests into a transaction with twenty operations at each level.
func nest(requests []proto.Message) *pb.TxnRequest {
	if len(requests) <= 20 {
		return txn(requests...)
	}
	var parts []proto.Message
	for part := range slices.Chunk(requests, 20) {
		parts = append(parts, txn(part...))
	}
	return nest(parts)
}

func deletions(count int) []proto.Message {
	return forKeys(count, func(key string) proto.Message { return del(key, "") })
}

// costsAlike compares the best of three runs. Quadratic work of these sizes takes over 50 times as long.
func costsAlike(t *testing.T, what string, usual, awkward func()) {
	t.Helper()
	best := func(do func()) time.Duration {
		var times []time.Duration
		for range 3 {
			began := time.Now()
			do()
			times = append(times, time.Since(began))
		}
		return slices.Min(times)
	}
	if quick, slow := best(usual), best(awkward); slow > 10*quick {
		t.Errorf("%s took %v, against %v", what, slow, quick)
	}
}

func TestCheckForDuplicateKeysCostsAlikeInAnyOrderAndAtAnyDepth(t *testing.T) {
	validating := func(req *pb.TxnRequest) func() {
		return func() { wantError(t, HighestLimits.Validate(req), nil) }
	}
	writes := append(deletions(60000), put("z", ""))
	ascending := nest(writes)
	slices.Reverse(writes)
	costsAlike(t, "descending deletions", validating(ascending), validating(nest(writes)))

	flat := nest(forKeys(20000, func(key string) proto.Message { return put(key, "") }))
	deep := flat
	for i := range 500 {
		own := op(put(fmt.Sprint("level", i), ""))
		deep = &pb.TxnRequest{Success: []*pb.RequestOp{own, op(deep)}, Failure: []*pb.RequestOp{own}}
		if i%2 == 0 {
			deep.Success, deep.Failure = deep.Failure, deep.Success
		}
	}
	costsAlike(t, "deep puts", validating(flat), validating(deep))
}

func TestManyDeletionsCostAlikeBesideAQuota(t *testing.T) {
	free, limited := newNode(t), newNode(t)
	limited.check(limited.applyCommand(setQuota("z", 1000, 1000), true).Err)
	req := nest(append(deletions(80000), put("z", "")))
	costsAlike(t, "with a quota, the transaction", func() { free.do(req) }, func() { limited.do(req) })
}

func (n *node) putKeys(count int) {
	n.do(nest(forKeys(count, func(key string) proto.Message { return put(key, "") })))
}

func (n *node) countAll() int64 {
	return n.get(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, CountOnly: true}).Count
}

func TestDeletingALargeRangeAgainTakesNoMoreSteps(t *testing.T) {
	steps := func(version compat.Version, times int) int {
		n := newNodeAt(t, version)
		n.putKeys(10000)
		n.applyCommand(n.command(Server, txn(slices.Repeat([]proto.Message{del("0", "1")}, times)...)).AsJob(), false)
		defer func() { same(t, "keys left", n.countAll(), 0) }()
		return n.endJob()
	}
	if once, often := steps(compat.Fifth, 1), steps(compat.Fifth, 100); often > once+1 {
		t.Errorf("a hundred deletions took %d steps, and one took %d", often, once)
	}
	if released := steps(compat.Fourth, 100); released < 100*10000/StepWork {
		t.Errorf("at version 4 they took %d steps, so the work counts differently", released)
	}
}

func TestDeletingALargeRangeAgainFindsWhatWasPutSince(t *testing.T) {
	for _, asJob := range []bool{false, true} {
		n := newNode(t)
		n.putKeys(2000)
		command := n.command(Server, txn(del("0", "\x00"), put("0 again", ""), del("0", "\x00")))
		if asJob {
			command = command.AsJob()
		}
		n.check(n.applyCommand(command, false).Err)
		n.takeSteps(1<<20, 100)
		same(t, "keys left", n.countAll(), 0)
	}
}

func TestWeighingDeletionsOfDeadKeysIsBounded(t *testing.T) {
	n := newNode(t)
	n.putKeys(10000)
	n.do(del("0", "1"))
	view := n.Pin()
	defer view.Release()
	weighing := func(times int) func() {
		command := n.command(Server, nest(slices.Repeat([]proto.Message{del("0", "1")}, times)))
		return func() { command.Expansion(view, 1<<20) }
	}
	costsAlike(t, "weighing", weighing(50), weighing(2000))
}
