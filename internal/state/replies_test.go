package state_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/state/statetest"
)

// A repeater sends writes with IDs.
type repeater struct {
	*statetest.Store
	t      testing.TB
	caller state.Credential
}

func newRepeater(t testing.TB) *repeater { return &repeater{Store: statetest.New(t), t: t} }

func (r *repeater) newID(slot byte) clientwire.ID {
	view := r.Pin()
	defer view.Release()
	anchor, err := state.AnchorOf(view)
	if err != nil {
		r.t.Fatal(err)
	}
	return clientwire.ID{Anchor: anchor, Slot: [12]byte{slot}, Number: 1}
}

func (r *repeater) command(id clientwire.ID, req proto.Message) state.Command {
	command, err := state.Request(r.caller, req)
	if err != nil {
		r.t.Fatal(err)
	}
	return command.WithID(id.Append(nil))
}

func (r *repeater) send(id clientwire.ID, req proto.Message) state.Result {
	return r.Apply(r.command(id, req))
}

func (r *repeater) finishJob() {
	for {
		view := r.Pin()
		step, err := new(state.Plan).Next(view, 1)
		view.Release()
		if err != nil {
			r.t.Fatal(err)
		}
		if step == nil {
			return
		}
		r.Apply(step)
	}
}

// skip applies one command after so many entries that did nothing, and returns its refusal.
func (r *repeater) skip(entries uint64, command state.Command) error {
	batch := r.Begin()
	result, err := state.Apply(batch, batch.Mark().Index+entries+1, 1, command, false, new(state.Effects))
	if err != nil {
		r.t.Fatal(err)
	}
	batch.Publish()
	return result.Err
}

func (r *repeater) slots() (count int) {
	view := r.Pin()
	defer view.Release()
	err := view.Scan(schema.MetaBucket, schema.Replies.From, schema.Replies.To, func(_, _ []byte) bool {
		count++
		return true
	})
	if err != nil {
		r.t.Fatal(err)
	}
	return count
}

func putOf(key string) *pb.PutRequest {
	return &pb.PutRequest{Key: []byte(key), Value: []byte("v" + key)}
}

func writesOfEveryForm() map[string]proto.Message {
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: putOf("c")}}
	all := &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("z")}
	read := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: all}}
	deletion := &pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: []byte("c"), PrevKv: true}
	remove := &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: deletion}}
	absent := []*pb.Compare{{Key: []byte("a"), Target: pb.Compare_VERSION}}
	inner := &pb.TxnRequest{Compare: absent, Failure: []*pb.RequestOp{remove, read}}
	nested := &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: inner}}
	return map[string]proto.Message{
		"put":                 putOf("a"),
		"put with previous":   &pb.PutRequest{Key: []byte("a"), PrevKv: true},
		"deletion":            &pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: []byte("z")},
		"deletion with pairs": deletion,
		"plain transaction":   &pb.TxnRequest{Success: []*pb.RequestOp{put}},
		"failed comparison":   &pb.TxnRequest{Compare: absent, Success: []*pb.RequestOp{put}, Failure: []*pb.RequestOp{read}},
		"nested transaction":  &pb.TxnRequest{Success: []*pb.RequestOp{read, nested, put, read}},
		"grant":               &pb.LeaseGrantRequest{TTL: 10},
		"revocation":          &pb.LeaseRevokeRequest{ID: 7},
	}
}

// Promises: write-5.
func TestAWriteThatComesAgainGetsItsFirstReplyAndChangesNothing(t *testing.T) {
	for name, req := range writesOfEveryForm() {
		for _, asJob := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " as a job ", asJob), func(t *testing.T) {
				plain, r := newRepeater(t), newRepeater(t)
				for _, s := range []*repeater{plain, r} {
					s.Do(&pb.LeaseGrantRequest{ID: 7, TTL: 10}, putOf("a"), &pb.PutRequest{Key: []byte("b"), Lease: 7})
				}
				want := plain.Do(req).Reply
				id := r.newID(1)
				command := r.command(id, req)
				if asJob {
					command = command.AsJob()
				}
				first := r.Apply(command)
				if first.BeganJob() {
					if early := r.send(id, req); !errors.Is(early.Err, state.ErrBehindJob) {
						t.Fatalf("a copy during the job got %v", early.Err)
					}
					r.finishJob()
					first = first.Finish(context.Background())
				}
				r.Do(putOf("a"), putOf("b"), putOf("d"))
				revision := r.Revision()
				id.Repeat = true
				for _, got := range []state.Result{first, r.send(id, req), r.Apply(command)} {
					if got.Err != nil || !proto.Equal(got.Reply, want) {
						t.Errorf("got %v and %v, want %v", got.Reply, got.Err, want)
					}
				}
				if r.Revision() != revision || r.slots() != 1 {
					t.Errorf("the revision went from %d to %d, and there are %d slots", revision, r.Revision(), r.slots())
				}
			})
		}
	}
}

func TestAnIDOfOneRequestGivesAnotherNoReplyOfTheWrongType(t *testing.T) {
	for _, first := range writesOfEveryForm() {
		r := newRepeater(t)
		r.Do(&pb.LeaseGrantRequest{ID: 7, TTL: 10}, putOf("a"))
		id := r.newID(1)
		want := r.send(id, first).Reply.ProtoReflect().Descriptor()
		revision := r.Revision()
		for _, other := range writesOfEveryForm() {
			got := r.send(id, other)
			sameMethod := other.ProtoReflect().Descriptor() == first.ProtoReflect().Descriptor()
			if got.Err == nil && (!sameMethod || got.Reply.ProtoReflect().Descriptor() != want) || r.Revision() != revision {
				t.Errorf("after %v, %v got %v", first, other, got.Reply)
			}
		}
	}
}

func TestALateCopyOfARefusedOrAbandonedWriteIsNotApplied(t *testing.T) {
	r := newRepeater(t)
	leased := &pb.PutRequest{Key: []byte("a"), Lease: 7}
	late := r.newID(1)
	repeat := late
	repeat.Repeat = true
	if err := clientwire.Settled(r.send(repeat, leased).Err); !errors.Is(err, rpctypes.ErrGRPCLeaseNotFound) {
		t.Fatalf("the repeat was settled as %v", err)
	}
	r.Do(&pb.LeaseGrantRequest{ID: 7, TTL: 10})
	if err := r.send(late, leased).Err; !errors.Is(err, rpctypes.ErrGRPCLeaseNotFound) {
		t.Errorf("the late copy got %v", err)
	}
	next := late
	next.Number += 2
	if err := r.send(next, putOf("b")).Err; err != nil {
		t.Fatal(err)
	}
	late.Number++
	if err := r.send(late, leased).Err; !errors.Is(err, clientwire.ErrForgotten) {
		t.Errorf("an abandoned write got %v", err)
	}
}

func TestAWriteWhoseHistoryIsCompactedIsNotAppliedAgain(t *testing.T) {
	r := newRepeater(t)
	r.Do(putOf("a"))
	id, req := r.newID(1), &pb.PutRequest{Key: []byte("a"), PrevKv: true}
	first := r.send(id, req)
	r.Do(&pb.CompactionRequest{Revision: r.Revision()})
	again := r.send(id, req)
	index, _ := again.ForgottenReply()
	if index != first.Index || !state.ReplyWasDropped(again.Err) || again.Revision != first.Revision {
		t.Errorf("got %+v after %+v", again, first)
	}
}

func TestAPrunedIDIsUnknownAndTheTableStaysSmall(t *testing.T) {
	const kept, slots = 1 << 23, 200
	r := newRepeater(t)
	var old []clientwire.ID
	for slot := range byte(slots) {
		old = append(old, r.newID(slot))
		r.send(old[slot], putOf("a"))
	}
	for i := range 5 * slots {
		id := r.newID(0)
		id.Slot[1], id.Slot[2] = byte(i), byte(1+i>>8)
		if err := r.skip(kept/8, r.command(id, putOf("b"))); err != nil {
			t.Fatal(err)
		}
	}
	if left := r.slots(); left > slots/10 {
		t.Errorf("%d slots are left, of which 8 are recent", left)
	}
	revision, forgotten := r.Revision(), 0
	for _, id := range old {
		if errors.Is(r.skip(0, r.command(id, putOf("a"))), clientwire.ErrForgotten) {
			forgotten++
		}
	}
	if r.Revision() != revision || forgotten < slots*9/10 {
		t.Errorf("%d were applied again, and %d forgotten", r.Revision()-revision, forgotten)
	}
}

func (r *repeater) enableAuth(users ...string) {
	all := &authpb.Permission{PermType: authpb.Permission_READWRITE, Key: []byte("a"), RangeEnd: []byte("z")}
	r.Do(&pb.AuthRoleAddRequest{Name: "root"}, &pb.AuthRoleAddRequest{Name: "writer"})
	r.Do(&pb.AuthRoleGrantPermissionRequest{Name: "writer", Perm: all})
	for _, user := range append(users, "root") {
		r.Do(&pb.AuthUserAddRequest{Name: user, Options: &authpb.UserAddOptions{NoPassword: true}})
		r.Do(&pb.AuthUserGrantRoleRequest{User: user, Role: "writer"})
	}
	r.Do(&pb.AuthUserGrantRoleRequest{User: "root", Role: "root"}, &pb.AuthEnableRequest{})
}

func TestAnIDFromAnotherHistoryIsUnknown(t *testing.T) {
	for name, change := range map[string]func(*repeater, *clientwire.ID){
		"another cluster": func(_ *repeater, id *clientwire.ID) { id.History++ },
		"a later index":   func(_ *repeater, id *clientwire.ID) { id.Index += 100 },
		"a choice":        func(r *repeater, _ *clientwire.ID) { r.Apply(state.Choose(99, nil, 50)) },
	} {
		r := newRepeater(t)
		id := r.newID(1)
		change(r, &id)
		if err := r.send(id, putOf("a")).Err; !errors.Is(err, clientwire.ErrForgotten) {
			t.Errorf("after %s, an old ID got %v", name, err)
		}
		if err := r.send(r.newID(1), putOf("a")).Err; err != nil {
			t.Errorf("after %s, a new ID got %v", name, err)
		}
	}
}

func TestARepeatUnderAnotherNameOrWithoutTheRightIsNeitherAppliedNorAnswered(t *testing.T) {
	r := newRepeater(t)
	id := r.newID(1)
	r.send(id, putOf("a"))
	r.enableAuth("ann", "bob")
	for _, user := range []string{"ann", "bob"} {
		r.caller.CommonName = user
		before := r.Revision()
		if got := r.send(id, putOf("a")); !errors.Is(got.Err, clientwire.ErrForgotten) || got.Revision != before {
			t.Errorf("a repeat by %s got %+v", user, got)
		}
		id.Number++ // the proxy passes a slot from user to user
		if got := r.send(id, putOf("a")); got.Err != nil || got.Revision != before+1 {
			t.Errorf("a new write by %s got %+v", user, got)
		}
	}
	r.Do(&pb.AuthUserRevokeRoleRequest{Name: "bob", Role: "writer"})
	id.Repeat = true
	if err := r.send(id, putOf("a")).Err; !errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
		t.Errorf("a repeat without the right got %v", err)
	}
}

func TestNoIDEntersTheLogBelowVersionSix(t *testing.T) {
	r := &repeater{Store: statetest.NewAt(t, compat.Fifth), t: t}
	id := r.newID(1)
	command := r.command(id, putOf("a"))
	if err := command.Check(compat.Fifth); !errors.Is(err, state.ErrNotUpgraded) || id.Anchor != (clientwire.Anchor{}) {
		t.Errorf("the command got %v, and the anchor is %v", err, id.Anchor)
	}
	if err := command.Check(compat.Sixth); err != nil {
		t.Error(err)
	}
}

// BenchmarkIDs gives the cost of applying and flushing a put, by how many slots share the writes.
func BenchmarkIDs(b *testing.B) {
	for _, slots := range []int{0, 200, 90_000} {
		b.Run(fmt.Sprint("slots=", slots), func(b *testing.B) {
			const batch, keys = 100, 100_000
			r := newRepeater(b)
			id, value := r.newID(0), make([]byte, 200)
			commands := make([]state.Command, b.N)
			for i := range commands {
				put := &pb.PutRequest{Key: fmt.Append(nil, "/agents/", i*7919%keys), Value: value}
				commands[i], _ = state.Request(r.caller, put)
				if slots > 0 {
					slot := i % slots
					id.Slot, id.Number = [12]byte{byte(slot), byte(slot >> 8), byte(slot >> 16)}, uint32(1+i/slots)
					commands[i] = commands[i].WithID(id.Append(nil))
				}
			}
			b.ResetTimer()
			for ; len(commands) > 0; commands = commands[min(batch, len(commands)):] {
				if err := r.Apply(commands[:min(batch, len(commands))]...).Err; err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
