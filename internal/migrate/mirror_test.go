package migrate

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/statetest"
)

var following = state.Migration{Phase: state.Following}

func expect(t *testing.T, s *statetest.Store, command state.Command, want error) {
	t.Helper()
	if err := s.Apply(command).Err; !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

func ask(t *testing.T, s *statetest.Store, request proto.Message) proto.Message {
	t.Helper()
	view := s.Pin()
	defer view.Release()
	reply, err := state.Query(t.Context(), view, state.Server, request)
	if err != nil {
		t.Fatal(err)
	}
	return reply
}

func TestAMirrorShowsOnlyWholeRevisionsHoweverItsEntriesAreCut(t *testing.T) {
	random, source, mirror := rand.New(rand.NewPCG(1, 2)), statetest.New(t), statetest.New(t)
	key := func() []byte { return fmt.Append(nil, "k", 10+random.IntN(40)) }
	for range 600 {
		if random.IntN(15) == 0 {
			source.Do(&pb.DeleteRangeRequest{Key: key(), RangeEnd: []byte{0}})
		}
		source.Do(&pb.PutRequest{Key: key(), Value: make([]byte, random.IntN(20)/19*entryBytes)})
	}
	var changes []state.Change
	view := source.Pin()
	defer view.Release()
	_ = state.Changes(view, func(kv *mvccpb.KeyValue, place uint32) error {
		changes = append(changes, state.Change{KeyValue: proto.CloneOf(kv), Place: place})
		return nil
	})

	expect(t, mirror, state.Migrate(state.Migration{}, following), nil)
	partial := 0
	for len(changes) > 0 {
		some, whole := changes[:min(1+random.IntN(8), len(changes))], source.Revision()
		if changes = changes[len(some):]; len(changes) > 0 {
			whole = changes[0].ModRevision - 1
		}
		before := mirror.Pin()
		next, hidden, _ := state.NextMirrored(before)
		if err := state.RequireCopied(before); hidden && err != nil {
			partial++
		}
		before.Release()
		for _, entry := range entries(next, some, whole) {
			expect(t, mirror, entry, nil)
			expect(t, mirror, entry, state.ErrMigrationMoved)
			page := &pb.RangeRequest{Key: key(), RangeEnd: []byte{0}, Limit: 3, Revision: mirror.Revision()}
			want, got := ask(t, source, page).(*pb.RangeResponse), ask(t, mirror, page).(*pb.RangeResponse)
			if want.Header = got.Header; !proto.Equal(want, got) {
				t.Fatalf("at revision %d, the mirror lists %d keys of %d, for %d of %d", page.Revision, len(got.Kvs), got.Count, len(want.Kvs), want.Count)
			}
		}
	}
	if want, got := ask(t, source, &pb.HashKVRequest{}), ask(t, mirror, &pb.HashKVRequest{}); !proto.Equal(want, got) || partial == 0 {
		t.Errorf("the mirror's history is %v, for %v, and was in the middle of a revision %d times", got, want, partial)
	}
}

func TestAMirrorTakesItsOwnWritesOnlyAfterACutAtItsRevision(t *testing.T) {
	own := func(request proto.Message) state.Command {
		command, _ := state.Internal(request)
		return command
	}
	writes := []state.Command{own(&pb.PutRequest{Key: []byte("k")}), own(&pb.LeaseGrantRequest{TTL: 5}), own(&pb.AuthRoleAddRequest{Name: "r"})}
	s := statetest.New(t)
	expect(t, s, state.Migrate(state.Migration{}, following), nil)
	s.Do(&pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE})
	for _, alarm := range ask(t, s, &pb.AlarmRequest{}).(*pb.AlarmResponse).Alarms {
		s.Do(&pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, Alarm: alarm.Alarm})
	}
	for _, write := range writes {
		expect(t, s, write, state.ErrMirror)
		used := statetest.New(t)
		expect(t, used, write, nil)
		expect(t, used, state.Migrate(state.Migration{}, following), state.ErrNotEmpty)
	}
	expect(t, s, state.Expire(nil), state.ErrMirror)

	cutting, done := state.Migration{Phase: state.Cutting, Cuts: 1}, state.Migration{Phase: state.Migrated, Cuts: 1, Revision: 1}
	expect(t, s, state.Migrate(following, done), state.ErrMigrationMoved)
	expect(t, s, state.Migrate(cutting, done), state.ErrMigrationMoved)
	expect(t, s, state.Migrate(following, cutting), nil)
	expect(t, s, state.Migrate(cutting, state.Migration{Phase: state.Migrated, Revision: 2}), state.ErrMigrationMoved)
	expect(t, s, state.Migrate(cutting, done), nil)
	expect(t, s, state.Migrate(done, following), state.ErrMigrationMoved)
	expect(t, s, state.MirrorLeases(nil), state.ErrMigrationMoved)
	for _, write := range writes {
		expect(t, s, write, nil)
	}
}
