package state

import (
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/storage/backend"
)

// busyTxn mostly deletes and counts ranges, which overlap each other and its puts.
func (w *world) busyTxn(t *rapid.T, depth int) *pb.TxnRequest {
	ops := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) *pb.RequestOp {
		key, end := someKey.Draw(t, "key"), []byte(rapid.SampledFrom([]string{"\x00", "a\x00", "ab", "b", "c", "d", "z"}).Draw(t, "end"))
		switch choice := rapid.IntRange(0, 5).Draw(t, "op"); {
		case choice == 0:
			return op(&pb.DeleteRangeRequest{Key: key, RangeEnd: end})
		case choice == 1:
			return op(&pb.RangeRequest{Key: key, RangeEnd: end, Limit: 1, CountOnly: rapid.Bool().Draw(t, "count only")})
		case choice == 2:
			return op(&pb.PutRequest{Key: []byte("0"), IgnoreValue: true})
		case choice == 3 || depth == 0:
			return op(&pb.PutRequest{Key: key})
		}
		return op(w.busyTxn(t, depth-1))
	}), 0, 6)
	return &pb.TxnRequest{Compare: rapid.SliceOfN(rapid.Custom(w.compare), 0, 1).Draw(t, "compare"), Success: ops.Draw(t, "success"), Failure: ops.Draw(t, "failure")}
}

// One replica always has the last step's bookmark, and the other never.
func TestStepsEndAlikeWithABookmarkAndWithout(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := &world{newModel(), newNodeAt(t, compat.First), newNodeAt(t, compat.First)}
		w.apply(t, RaiseVersion(rapid.SampledFrom([]compat.Version{compat.Fifth, compat.Fourth}).Draw(t, "version")), func() {})
		w.write(t, put("0", "kept"))
		for range 5 {
			for _, key := range rapid.SliceOfN(someKey, 0, 6).Draw(t, "keys") {
				w.write(t, &pb.PutRequest{Key: key})
			}
			req := w.busyTxn(t, 2)
			w.begin()
			want, wantErr := w.do(req)
			command := w.prompt.command(Server, req).AsJob()
			command.Bound()
			w.crawling.applyCommand(command, false)
			begun := w.prompt.applyCommand(command, true)
			for read(w.prompt, JobIn) != 0 {
				w.begin()
				step := w.prompt.nextStep(new(Plan), rapid.Int64Range(1, 60).Draw(t, "work"))
				known := lastJob.Swap(nil)
				w.crawling.applyCommand(step, false)
				lastJob.Store(known)
				w.prompt.applyCommand(step, false)
				same(t, "the job", fmt.Sprint(read(w.prompt, loadJob)), fmt.Sprint(read(w.crawling, loadJob)))
			}
			got := begun.Finish(t.Context())
			wantError(t, got.Err, wantErr)
			sameMessages(t, "reply", []proto.Message{got.Reply}, []proto.Message{want})
			w.agree(t)
		}
	})
}

// Promises: size-4.
func TestALateStepOfATransactionCostsAsMuchAsAnEarlyOne(t *testing.T) {
	n := newNode(t)
	compared := forKeys(20000, func(key string) proto.Message {
		return &pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte(key)}}, Success: txn(txn(put(key, ""))).Success}
	})
	n.applyCommand(n.command(Server, nest(compared)).AsJob(), false)
	var allocations []float64
	for n.takeSteps(1, StepWork) > 0 {
		allocations = append(allocations, testing.AllocsPerRun(3, func() { n.nextStep(new(Plan), 1) }))
	}
	slices.Sort(allocations) // the flusher's count too
	if usual := allocations[len(allocations)/2]; usual > 2000 {
		t.Errorf("planning one task takes %v allocations, so it goes through the tasks before it", usual)
	}
	same(t, "keys", n.countAll(), 20000)
}

func TestDeletingARangeOfDeadKeysAgainTakesNoMoreSteps(t *testing.T) {
	steps := func(ops []proto.Message) int {
		n := newNode(t)
		n.putKeys(10000)
		n.do(del("0", "1"))
		n.applyCommand(n.command(Server, nest(ops)).AsJob(), false)
		return n.endJob()
	}
	once := steps([]proto.Message{del("0", "1")})
	for name, request := range map[string]func(string) proto.Message{
		"the same range": func(string) proto.Message { return del("0", "1") },
		"growing ranges": func(key string) proto.Message { return del("0", "1"+key) },
		"puts between":   func(key string) proto.Message { return txn(put(key, ""), del("0", "\x00")) },
	} {
		if often := steps(forKeys(100, request)); often > once+1 {
			t.Errorf("%s: a hundred deletions took %d steps, and one took %d", name, often, once)
		}
	}
}

func TestDeletionAroundAnEmptiedRangeGoesOnWhereItSpilled(t *testing.T) {
	n := newNode(t)
	n.crowd(8000)
	b := n.BeginLarge(t.Context())
	_, err := Apply(b, b.Mark().Index+1, b.Mark().Term, n.command(Server, txn(del("k0079", "k00791"), del("k", "l"))), false, new(Effects))
	n.check(err)
	same(t, "spilled", b.Spilled(), true)
	n.check(b.Commit())
	same(t, "keys left", n.count(), 0)
}

// Promises: size-4.
func TestTransactionThatIsLongToDecodeBeginsAJob(t *testing.T) {
	n := newNode(t)
	for name, part := range map[string]proto.Message{"reads": keys("k", ""), "transactions": txn()} {
		for count, long := range map[int]bool{1000: false, 40000: true} {
			req := &pb.TxnRequest{Failure: nest(slices.Repeat([]proto.Message{part}, count)).Success}
			encoded, _ := proto.Marshal(req)
			wantError(t, DefaultLimits.ScreenTxn(encoded), nil)
			command := n.command(Server, req)
			same(t, name, n.looksLong(command), long)
			// Below version 4, far more than that is refused.
			same(t, "barely long", read(n, func(r backend.Reader) (bool, error) { return command.Work(r, 2*LongWork) < 2*LongWork, nil }), true)
		}
	}
}
