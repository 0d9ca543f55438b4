package apply

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/node/ledger"
	"github.com/swapline/swapline/internal/state"
)

// writeThatReads draws a write on a few keys. Most have a reply that is not plain.
func writeThatReads(r *rand.Rand, depth int) *pb.RequestOp {
	key, end := fmt.Append(nil, "k", r.IntN(10)), [][]byte{nil, nil, []byte("l")}[r.IntN(3)]
	switch r.IntN(4 + depth) {
	case 0, 1:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: fmt.Append(nil, r.Int()), PrevKv: r.IntN(4) > 0}}}
	case 2:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key, RangeEnd: end, PrevKv: r.IntN(2) > 0}}}
	case 3:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key, RangeEnd: end, Limit: r.Int64N(3)}}}
	}
	txn := compareAndSwap(&pb.PutRequest{Key: key}, 0)
	txn.Success = append(txn.Success, writeThatReads(r, depth-1))
	txn.Failure = append(txn.Failure, writeThatReads(r, depth-1), writeThatReads(r, depth-1))
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: txn}}
}

// A trial has a leader's machine and a witness's apply the same entries. It needs a bubble, since replies are kept only for a time.
type trial struct {
	*testing.T
	leader, witness *machine
	// replies are the leader's, by index.
	replies map[uint64]state.Result
}

const batch = 77

func newTrial(t *testing.T) *trial {
	return &trial{t, newMachine(t), newMachine(t), map[uint64]state.Result{}}
}

func (m *machine) apply(command state.Command, done func(state.Result)) {
	m.run([]Entry{{Index: m.Applied() + 1, Term: 1, Command: command, Done: done}}, 1, 1)
}

// finishJob has the others apply the same steps.
func (m *machine) finishJob(others ...*machine) {
	for more := true; more; {
		more = m.step(others...)
	}
}

// step reports false if there is no job.
func (m *machine) step(others ...*machine) bool {
	view := m.backend.Pin()
	step, err := new(state.Plan).Next(view, 1)
	view.Release()
	if check(m.t, err); step == nil {
		return false
	}
	for _, each := range append(others, m) {
		each.apply(step, nil)
	}
	return true
}

func (t *trial) writeMany() {
	random := rand.New(rand.NewPCG(3, 4))
	for i := range 600 {
		var req proto.Message
		switch op := writeThatReads(random, 3); {
		case op.GetRequestPut() != nil:
			req = op.GetRequestPut()
		case op.GetRequestDeleteRange() != nil:
			req = op.GetRequestDeleteRange()
		case op.GetRequestTxn() != nil:
			req = op.GetRequestTxn()
		default:
			req = &pb.LeaseGrantRequest{TTL: 60}
		}
		command, err := state.Request(state.Credential{}, req)
		if err != nil {
			continue // it writes a key twice, or nothing
		}
		if command = command.AppendStamped(nil, state.Stamp{Batch: batch}); i%10 == 0 {
			command = command.AsJob()
		}
		var result state.Result
		t.leader.apply(command, func(r state.Result) { result = r })
		t.witness.apply(command, nil)
		if t.leader.finishJob(t.witness); result.Plain == 0 {
			t.replies[result.Index] = result.Finish(t.Context())
		}
		clear(command) // as when its buffer is used again
	}
	if len(t.replies) < 300 {
		t.Fatalf("only %d replies were not plain", len(t.replies))
	}
}

func (t *trial) expectRecalled() {
	for index, want := range t.replies {
		got, ok := t.witness.Ledger().Recall(batch, index)
		for end := time.Now().Add(10 * time.Second); !ok && time.Now().Before(end); time.Sleep(time.Millisecond) {
			got, ok = t.witness.Ledger().Recall(batch, index)
		}
		got = got.Finish(t.Context())
		if !ok || got.Index != want.Index || got.Revision != want.Revision || fmt.Sprint(got.Err) != fmt.Sprint(want.Err) || !proto.Equal(got.Reply, want.Reply) {
			t.Fatalf("entry %d is recalled as %+v, want %+v", index, got, want)
		}
		if _, ok := t.witness.Ledger().Recall(batch+1, index); ok {
			t.Fatalf("entry %d is recalled for another batch", index)
		}
	}
}

func TestAnyReplicaGivesTheLeadersReplyAfterLaterWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		trial := newTrial(t)
		trial.writeMany()
		trial.expectRecalled()
	})
}

func TestACompactionTakesNoRecentReplyAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		trial := newTrial(t)
		trial.writeMany()
		w := trial.witness
		w.apply(w.entry(&pb.CompactionRequest{Revision: w.mark().Revision}).Command, nil)
		check(t, w.backend.AwaitSwept(t.Context(), w.mark().Revision))
		trial.expectRecalled()
	})
}

func TestRepliesAreReadAlikeOnBothSidesOfASweptFloor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		trial := newTrial(t)
		trial.writeMany()
		w := trial.witness
		for floor := int64(2); floor < w.mark().Revision; floor += 97 {
			w.apply(w.entry(&pb.CompactionRequest{Revision: floor}).Command, nil)
			check(t, w.backend.AwaitSwept(t.Context(), floor))
			trial.expectRecalled()
		}
	})
}

// A deletion hides its changes until its last step, and an expiry shows them from its first.
func TestRepliesAreReadAlikeAtEveryStepOfALaterJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		trial := newTrial(t)
		trial.writeMany()
		w := trial.witness
		const lease = 7
		w.apply(w.entry(&pb.LeaseGrantRequest{ID: lease, TTL: 60}).Command, nil)
		expiry := state.Expire([]state.LeaseStamp{{ID: lease, Renewed: w.Applied()}})
		for _, job := range []state.Command{w.entry(&pb.DeleteRangeRequest{Key: []byte("k"), RangeEnd: []byte("l")}).Command, expiry} {
			for i := range 10 {
				w.apply(w.entry(&pb.PutRequest{Key: fmt.Append(nil, "k", i), Lease: lease}).Command, nil)
			}
			steps := 0
			for w.apply(job.AsJob(), nil); w.step(); steps++ {
				trial.expectRecalled()
			}
			if steps < 10 {
				t.Fatalf("the job took %d steps", steps)
			}
		}
	})
}

// Its sender would otherwise pass the refusal on to the client, or leave that with no answer.
func TestARewriteFromAnotherHistoryCountsAsNeverApplied(t *testing.T) {
	m, other := newMachine(t), newMachine(t)
	put := &pb.PutRequest{Key: []byte("k"), Value: bytes.Repeat([]byte("value"), 100)}
	m.apply(m.entry(&pb.PutRequest{Key: put.Key}).Command, nil)
	other.apply(other.entry(put).Command, nil)
	view := other.backend.Pin()
	defer view.Release()
	rewrite := other.entry(compareAndSwap(put, view.Mark().Revision)).Command.AsRewrite(view)

	attempt := m.Ledger().Open(state.Scope{Term: 1, After: m.Applied()}, 1, 1)
	defer attempt.Release()
	var result state.Result
	stamp := state.Stamp{Batch: attempt.Batch, Scope: attempt.Scope}
	m.apply(rewrite.AppendStamped(nil, stamp), func(r state.Result) { result = r })
	if !state.RefusesRewrite(result.Err) || attempt.Index(0) != 0 {
		t.Errorf("the result is %v, and the sender finds it at index %d", result.Err, attempt.Index(0))
	}
}

func TestASenderWhoseFileSkipsTheEndOfItsJobLearnsTheOutcomeFromAPeer(t *testing.T) {
	sender, witness := newMachine(t), newMachine(t)
	attempt := sender.Ledger().Open(state.Scope{Term: 1, After: sender.Applied()}, 1, 1)
	defer attempt.Release()
	put := sender.entry(&pb.PutRequest{Key: []byte("k")}).Command
	deletion := sender.entry(&pb.DeleteRangeRequest{Key: []byte("k")}).Command.AsJob().AppendStamped(nil, state.Stamp{Batch: attempt.Batch, Scope: attempt.Scope})
	for _, m := range []*machine{sender, witness} {
		m.apply(put, nil)
		m.apply(deletion, nil)
	}
	if result, ok := attempt.Take(0); ok {
		t.Fatalf("the sender relies on applying the job's end itself: %+v", result)
	}
	witness.finishJob()
	sender.skipTo(witness.mark())
	attempt.Learn(ledger.DecodeFindings(witness.Ledger().Answer(attempt.Question).Encode()))
	if _, ok := attempt.TakeKeeper(0); !ok {
		t.Fatal("the peer does not offer the outcome")
	}
	result, _ := witness.Ledger().Recall(attempt.Batch, attempt.Index(0))
	if reply, _ := result.Finish(t.Context()).Reply.(*pb.DeleteRangeResponse); reply.GetDeleted() != 1 {
		t.Errorf("the reply is %v", reply)
	}
}
