package write

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/apply"
	"github.com/swapline/swapline/internal/storage/store"
	"github.com/swapline/swapline/internal/storage/store/storetest"
)

var founder = state.Member{ID: 1, Name: "one"}

// sender is a follower with a real applier, whose calls the test takes and never answers.
type sender struct {
	storetest.Disk
	hop
	t      *testing.T
	path   *Path
	routes *route.Table
	calls  chan []state.Command
	// witness is the peer that it asks. Without one, it takes itself to be following.
	witness *sender
}

func newSender(t *testing.T, witness *sender) *sender {
	s := &sender{Disk: storetest.Found(t, store.Retention{}, founder), t: t, routes: route.NewTable(), calls: make(chan []state.Command, 8), witness: witness}
	s.elect(2)
	s.path = New(Options{
		Courier:  route.Courier{Routes: s.routes, Life: t.Context(), ElectionTimeout: 200 * time.Millisecond},
		Upstream: s, Quota: s, Memory: memory.NewPool(poolBytes),
		Fates: Fates{
			Ledger: &s.Applier.Ledger, Committed: s.Applier.Applied, Stamps: func() bool { return true },
			Following: func() bool { return witness == nil },
			Ask: func(ctx context.Context, _ int, question []byte) ([]byte, error) {
				return witness.path.ReportFate(ctx, question)
			},
		},
		Weigh:     func(command state.Command) (int, error) { return len(command), nil },
		Show:      func(uint64) {},
		LastLong:  func() time.Time { return time.Time{} },
		Forwarded: prometheus.NewCounter(prometheus.CounterOpts{Name: "forwarded"}),
	})
	t.Cleanup(s.path.Drain)
	return s
}

func (s *sender) Forward(ctx context.Context, _ peer.Address, _ batch.Pace, payload Payload) ([]byte, error) {
	commands, _ := peer.SplitList[state.Command](payload.AppendTo(nil))
	s.calls <- commands
	<-ctx.Done()
	return nil, ctx.Err()
}

func (s *sender) elect(term uint64) {
	s.routes.Set(route.Route{Leader: term, Term: term, Upstream: peer.Address{URL: fmt.Sprint(term)}})
}

// send forwards commands in one batch, and returns them as the leader would get them, and a wait for their results.
func (s *sender) send(commands ...state.Command) (stamped []state.Command, await func() []state.Result) {
	w := &waiter{ctx: s.t.Context(), done: make(chan struct{})}
	r := &request{Caller: w, results: make([]state.Result, len(commands))}
	s.path.submit(r, batch.Prompt, commands)
	return <-s.calls, func() []state.Result {
		<-w.done
		return r.results
	}
}

// commit applies the next entries. A nil command is a new leader's first.
func (s *sender) commit(term uint64, commands ...state.Command) {
	var entries []apply.Entry
	for i, command := range commands {
		entries = append(entries, apply.Entry{Index: s.Applier.Applied() + 1 + uint64(i), Term: term, Command: command})
	}
	var applied sync.WaitGroup
	applied.Add(1)
	s.Applier.Enqueue(entries, func([]state.Member) { applied.Done() })
	applied.Wait()
}

func (s *sender) swap(last, term uint64) {
	storetest.Must(s.t, s.Swap(s.t.Context(), s.Stage(s.t, last, term, founder)))
}

func (s *sender) expectNoCall() {
	s.t.Helper()
	select {
	case commands := <-s.calls:
		s.t.Fatalf("%d commands were sent again", len(commands))
	case <-time.After(5 * doubtPause):
	}
}

func putWithPrevious(value []byte) state.Command {
	command, _ := state.Internal(&pb.PutRequest{Key: []byte("key"), Value: value, PrevKv: true})
	return command
}

func TestOnlyWhatALaterTermHasShutOutIsSentAgain(t *testing.T) {
	t.Parallel()
	s := newSender(t, nil)
	s.commit(2, storetest.Put(0))
	first, await := s.send(putWithPrevious([]byte("a")), putWithPrevious([]byte("b")))
	s.elect(3)
	s.expectNoCall() // the new leader may have both
	s.commit(2, first[0])
	s.expectNoCall()
	s.commit(3, nil)

	second := <-s.calls
	before, _ := first[1].Stamp()
	if now, _ := second[0].Stamp(); len(second) != 1 || now.Term != 3 || now.Batch == before.Batch {
		t.Fatalf("%d commands were sent again, stamped %+v after %+v", len(second), now, before)
	}
	s.commit(3, second[0])
	s.elect(4)
	for i, result := range await() {
		storetest.Must(t, result.Err)
		storetest.Equal(t, "the previous value", string(result.Reply.(*pb.PutResponse).PrevKv.Value), []string{"0", "a"}[i])
	}
}

// A blank read replica has heard of no term, and nor has an upstream that has only just started.
func TestNoWriteLeavesBeforeItsStampCanNameATerm(t *testing.T) {
	t.Parallel()
	if attempt := new(apply.Ledger).Open(0, 0, func(error) {}); attempt != nil {
		t.Error("an attempt has no term, so its commands have no stamp, and any peer would deny having met them")
	}
}

func TestAWriteThatAFileMayHoldIsNeverSentAgainWithoutAWitness(t *testing.T) {
	t.Parallel()
	s := newSender(t, nil)
	_, await := s.send(storetest.Put(1))
	s.swap(10, 2)
	s.commit(3, nil)
	storetest.Equal(t, "the outcome", await()[0].Err, route.ErrUnknown)
	s.expectNoCall()
}

func TestASwappingReplicaLearnsFatesAndResultsFromAPeer(t *testing.T) {
	t.Parallel()
	witness := newSender(t, nil)
	s := newSender(t, witness)
	first, await := s.send(putWithPrevious([]byte("a")), putWithPrevious([]byte("b")))
	witness.commit(2, storetest.Put(0), first[1])
	s.elect(3)
	s.expectNoCall()
	witness.commit(3, nil)

	second := <-s.calls
	storetest.Equal(t, "commands sent again", len(second), 1)
	witness.commit(3, second[0])
	s.elect(4)
	for i, result := range await() {
		storetest.Must(t, result.Err)
		storetest.Equal(t, "the previous value", string(result.Reply.(*pb.PutResponse).PrevKv.Value), []string{"b", "0"}[i])
	}
}

func TestAPeerThatMayHaveMissedAWriteProvesNothing(t *testing.T) {
	t.Parallel()
	for name, miss := range map[string]func(witness *sender, command state.Command){
		"it got a file": func(witness *sender, _ state.Command) { witness.swap(10, 2) },
		"it has forgotten": func(witness *sender, command state.Command) {
			witness.commit(2, command)
			for i := range 40 {
				witness.commit(2, putWithPrevious(make([]byte, 200<<10)).AppendStamped(nil, state.Stamp{Batch: uint64(i), Term: 2, Witnessed: true}))
			}
		},
	} {
		witness := newSender(t, nil)
		s := newSender(t, witness)
		first, _ := s.send(storetest.Put(1))
		miss(witness, first[0])
		witness.commit(3, nil)
		s.elect(3)
		t.Log(name)
		s.expectNoCall()
	}
}

func TestAWriteWhoseReplyWasTooLargeToNoteIsNotSentAgain(t *testing.T) {
	t.Parallel()
	witness := newSender(t, nil)
	s := newSender(t, witness)
	first, await := s.send(putWithPrevious(nil))
	witness.commit(2, putWithPrevious(make([]byte, 1<<20)), first[0])
	witness.commit(3, nil)
	s.elect(3)
	storetest.Equal(t, "the outcome", await()[0].Err, route.ErrUnknown)
	s.expectNoCall()
}

func TestARelayLeavesAnotherReplicasWriteToIt(t *testing.T) {
	t.Parallel()
	s := newSender(t, nil)
	theirs := state.Command(storetest.Put(1).AppendStamped(nil, state.Stamp{Batch: 5, Term: 2}))
	passed, await := s.send(theirs)
	storetest.Equal(t, "the command passed on", string(passed[0]), string(theirs))
	s.elect(3)
	s.commit(3, nil)
	storetest.Equal(t, "the outcome", await()[0].Err, route.ErrUnknown)
	if err := s.path.Commit(t.Context(), theirs).Err; !route.Refused(err) {
		t.Errorf("a write for a past term ended in %v, want a refusal", err)
	}
	s.expectNoCall()
}

func FuzzFindings(f *testing.F) {
	seed, _ := encodeFindings(apply.Findings{Complete: true, Applied: []apply.Finding{{Place: 2, Result: state.Result{Index: 3, Err: errors.New("no")}}}})
	f.Add(seed)
	f.Add(seed[:len(seed)-1])
	f.Fuzz(func(t *testing.T, reply []byte) {
		found := decodeFindings(reply)
		again, err := encodeFindings(found)
		storetest.Must(t, err)
		if same := decodeFindings(again); same.Complete != found.Complete || len(same.Applied) != len(found.Applied) {
			t.Errorf("%+v came back as %+v", found, same)
		}
	})
}

// answering is a next hop that takes no time.
type answering struct {
	hop
	body, reply []byte
}

func (a *answering) Forward(_ context.Context, _ peer.Address, _ batch.Pace, payload Payload) ([]byte, error) {
	a.body = payload.AppendTo(a.body[:0])
	return a.reply, nil
}

// BenchmarkForward shows what a stamp adds to a batch of one write.
func BenchmarkForward(b *testing.B) {
	for _, stamps := range []bool{false, true} {
		b.Run(fmt.Sprint("stamps=", stamps), func(b *testing.B) {
			next, routes, command := new(answering), route.NewTable(), storetest.Put(1)
			next.reply, _ = encodeResults([]state.Result{{Index: 2, Reply: &pb.PutResponse{Header: &pb.ResponseHeader{Revision: 2}}}})
			routes.Set(route.Route{Leader: 1, Term: 1, Upstream: peer.Address{URL: "next"}})
			p := New(Options{
				Courier: route.Courier{Routes: routes, Life: b.Context(), ElectionTimeout: time.Second}, Upstream: next, Quota: next,
				Fates: Fates{
					Ledger: new(apply.Ledger), Committed: func() uint64 { return 1 },
					Stamps: func() bool { return stamps }, Following: func() bool { return true },
				},
				Memory: memory.NewPool(poolBytes), Show: func(uint64) {}, Forwarded: prometheus.NewCounter(prometheus.CounterOpts{Name: "forwarded"}),
				Weigh: func(command state.Command) (int, error) { return len(command), nil },
			})
			defer p.Drain()
			for b.ReportAllocs(); b.Loop(); {
				p.Commit(b.Context(), command)
			}
		})
	}
}
