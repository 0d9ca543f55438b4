package ledger

import (
	"reflect"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A replica applies commands one at a time, with results that the test gives.
type replica struct {
	Recorder
	t *testing.T
}

func newReplica(t *testing.T) *replica {
	r := &replica{t: t}
	r.SkipTo(backend.Mark{Index: 10, Term: 2})
	return r
}

var (
	scope  = state.Scope{Term: 2, After: 10}
	put, _ = state.Internal(&pb.PutRequest{Key: []byte("k")})
	plain  = state.Result{Revision: 7, Plain: 256}
)

func stamped(a *Attempt, place uint32) state.Command {
	return put.AppendStamped(nil, state.Stamp{Batch: a.Batch, Place: place, Scope: a.Scope})
}

func (r *replica) apply(term uint64, command state.Command, result state.Result) {
	result.Index = r.index + 1
	r.Expect(command)
	r.Record(&result, false)
	r.Publish(r.t.Context(), result.Index, term)
}

func (r *replica) tell(a *Attempt) {
	q, err := DecodeQuestion(a.Encode())
	if err != nil {
		r.t.Fatal(err)
	}
	a.Learn(DecodeFindings(r.Answer(q).Encode()))
}

func expect(t *testing.T, a *Attempt, decided bool, indexes ...uint64) {
	t.Helper()
	got := make([]uint64, len(indexes))
	for place := range got {
		got[place] = a.Index(place)
	}
	if a.Decided() != decided || !reflect.DeepEqual(got, indexes) {
		t.Errorf("decided: %v, at %v; want %v, at %v", a.Decided(), got, decided, indexes)
	}
}

func TestOnlyTheEndOfItsScopeRulesACommandOut(t *testing.T) {
	for name, c := range map[string]struct {
		term    uint64
		command state.Command
		decides bool
	}{
		"a later term":                {3, nil, true},
		"its marker":                  {2, state.Close(scope), true},
		"a later scope's marker":      {2, state.Close(state.Scope{Term: 2, After: 11}), true},
		"an earlier scope's marker":   {2, state.Close(state.Scope{Term: 2, After: 9}), false},
		"another command of its term": {2, put, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newReplica(t)
			a := r.Open(scope, 2, 2)
			r.apply(2, stamped(a, 0), plain)
			expect(t, a, false, 11, 0)
			r.apply(c.term, c.command, state.Result{})
			expect(t, a, c.decides, 11, 0)
			if result, ok := a.Take(0); !ok || result.Message().(*pb.PutResponse).Header.Revision != plain.Revision {
				t.Errorf("the result is %+v", result)
			}
		})
	}
}

func TestACommandThatCameBehindAJobHasNotBeenApplied(t *testing.T) {
	r := newReplica(t)
	a := r.Open(scope, 1, 1)
	r.apply(2, stamped(a, 0), state.Result{Err: state.ErrBehindJob})
	expect(t, a, false, 0)
	r.apply(2, stamped(a, 0), plain)
	expect(t, a, true, 12)
}

func TestAReplicaThatTookAFileLearnsFromAPeerThatMissedNothing(t *testing.T) {
	sender, witness, restarted := newReplica(t), newReplica(t), newReplica(t)
	a := sender.Open(scope, 3, 3)
	witness.apply(2, stamped(a, 0), plain)
	witness.apply(2, stamped(a, 1), state.Result{Err: rpctypes.ErrGRPCLeaseNotFound})
	witness.apply(3, nil, state.Result{})
	for _, r := range []*replica{sender, restarted} {
		r.SkipTo(backend.Mark{Index: 12, Term: 2})
		r.apply(3, nil, state.Result{})
	}
	restarted.tell(a)
	expect(t, a, false, 0, 0, 0)
	witness.tell(a)
	expect(t, a, true, 11, 12, 0)
	first, _ := a.Take(0)
	second, _ := a.Take(1)
	if first.Revision != plain.Revision || first.Plain != plain.Plain || rpctypes.Error(second.Err) != rpctypes.ErrLeaseNotFound { //nolint:errorlint // etcd's errors are values
		t.Errorf("the results are %+v and %+v", first, second)
	}
}

func TestAPeerThatHasForgottenPartOfAScopeRulesNothingOut(t *testing.T) {
	sender, witness := newReplica(t), newReplica(t)
	a, later := sender.Open(scope, 1, 1), sender.Open(scope, 1, 1)
	witness.apply(2, stamped(a, 0), plain)
	for command := stamped(later, 0); witness.index < notesBytes/noteBytes+chunkNotes; {
		witness.apply(2, command, plain)
	}
	witness.apply(3, nil, state.Result{})
	witness.tell(a)
	expect(t, a, false, 0)
}

func TestAReplicaAheadOfALeaderThatWasRolledBackRulesNothingOut(t *testing.T) {
	r := newReplica(t)
	a := r.Open(state.Scope{Term: 1, After: 5}, 1, 1)
	r.apply(3, nil, state.Result{})
	expect(t, a, false, 0)
}
