package state_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/state/statetest"
	"github.com/swapline/swapline/internal/storage/backend"
)

// The user may write the keys under "mine/", and so renew lease 1 but not lease 2. There is no lease 3.
func leasedStore(t *testing.T) (*statetest.Store, []state.KeepAlive) {
	s := statetest.New(t)
	noPassword := &authpb.UserAddOptions{NoPassword: true}
	s.Do(
		&pb.AuthUserAddRequest{Name: "root", Options: noPassword}, &pb.AuthUserGrantRoleRequest{User: "root", Role: "root"},
		&pb.AuthUserAddRequest{Name: "user", Options: noPassword}, &pb.AuthRoleAddRequest{Name: "role"},
		&pb.AuthUserGrantRoleRequest{User: "user", Role: "role"},
		&pb.AuthRoleGrantPermissionRequest{Name: "role", Perm: &authpb.Permission{PermType: authpb.Permission_WRITE, Key: []byte("mine/"), RangeEnd: []byte("mine0")}},
		&pb.LeaseGrantRequest{ID: 1, TTL: 10}, &pb.PutRequest{Key: []byte("mine/a"), Lease: 1},
		&pb.LeaseGrantRequest{ID: 2, TTL: 20}, &pb.PutRequest{Key: []byte("theirs"), Lease: 2},
		&pb.AuthEnableRequest{},
	)
	user, root := state.Credential{CommonName: "user"}, state.Credential{CommonName: "root"}
	return s, []state.KeepAlive{
		{ID: 1, Credential: user}, {ID: 2, Credential: root}, {ID: 3, Credential: user},
		{ID: 2, Credential: user}, {ID: 1}, {ID: 1, Credential: state.Credential{Token: "forged"}},
	}
}

func TestLogRenewsOnlyForThoseWhoMay(t *testing.T) {
	s, all := leasedStore(t)
	const no = state.Unsettled
	var renewed []int64
	s.Published = func(_ *backend.View, fx state.Effects) {
		for _, l := range fx.Leases {
			renewed = append(renewed, l.ID)
		}
	}
	if got := s.Apply(state.KeepAlives(all)); !slices.Equal(got.TTLs, []int64{10, 20, 0, no, no, no}) || !slices.Equal(renewed, []int64{1, 2}) {
		t.Errorf("got %+v, and leases %v were renewed", got, renewed)
	}
	whole := state.KeepAlives(all[:1])
	if got := s.Apply(whole[:len(whole)-1]); got.Err == nil {
		t.Errorf("a command that was cut short gave %+v", got)
	}
}

func TestKeepAlivesNameTheirClients(t *testing.T) {
	_, plain := leasedStore(t)
	named := slices.Clone(plain)
	for i, client := range []uint32{7, 7, 0, 1<<32 - 1, 1, 2} {
		named[i].Client = client
	}
	if got, err := state.KeepAlives(named).KeepAlives(); !slices.Equal(got, named) {
		t.Errorf("got %v and %v", got, err)
	}
}

func TestRenewalsFollowEveryChangeOfKeysAndRights(t *testing.T) {
	s, _ := leasedStore(t)
	random := rand.New(rand.NewPCG(3, 4))
	keys := []string{"a", "b1", "b2", "mine/a", "theirs", "z"}
	spans := [][2]string{{"a", ""}, {"b", "b2"}, {"b", "c"}, {"t", "u"}, {"t", "\x00"}}
	leaseOf := map[string]int64{"mine/a": 1, "theirs": 2}
	granted := map[[2]string]bool{{"mine/", "mine0"}: true}
	writable := func(key string) (may bool) {
		for span, on := range granted {
			may = may || on && schema.SpanOf([]byte(span[0]), []byte(span[1])).Holds([]byte(key))
		}
		return may
	}
	user := state.Credential{CommonName: "user"}
	for round := range 250 {
		key, span := keys[random.IntN(len(keys))], spans[random.IntN(len(spans))]
		from, end := []byte(span[0]), []byte(span[1])
		if random.IntN(3) == 0 {
			leaseOf[key] = random.Int64N(3)
			s.Do(&pb.PutRequest{Key: []byte(key), Lease: leaseOf[key]})
			if err := s.Flush(t.Context()); err != nil { // nothing is noted of keys that were only just written
				t.Fatal(err)
			}
		} else if granted[span] = !granted[span]; granted[span] {
			s.Do(&pb.AuthRoleGrantPermissionRequest{Name: "role", Perm: &authpb.Permission{PermType: authpb.Permission_WRITE, Key: from, RangeEnd: end}})
		} else {
			s.Do(&pb.AuthRoleRevokePermissionRequest{Role: "role", Key: from, RangeEnd: end})
		}
		want := []int64{10, 20}
		for key, id := range leaseOf {
			if id != 0 && !writable(key) {
				want[id-1] = state.Unsettled
			}
		}
		if got := s.Apply(state.KeepAlives([]state.KeepAlive{{ID: 1, Credential: user}, {ID: 2, Credential: user}})); !slices.Equal(got.TTLs, want) {
			t.Fatalf("round %d: got %+v, want %v, with keys %v and rights %v", round, got, want, leaseOf, granted)
		}
	}
}

// A job shows a key some steps before it puts that on its lease's own list.
func TestAKeyThatAJobAttachesCountsForRenewalsOnceItShows(t *testing.T) {
	s, _ := leasedStore(t)
	s.Do(&pb.LeaseGrantRequest{ID: 3, TTL: 30})
	attach := new(pb.TxnRequest)
	for i, key := range []string{"x", "y", "z"} {
		attach.Success = append(attach.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Lease: int64(i + 1)}}})
	}
	command, err := state.Internal(attach)
	if err = errors.Join(err, s.Flush(t.Context())); err != nil {
		t.Fatal(err)
	}
	renew, before := state.KeepAlives([]state.KeepAlive{{ID: 3, Credential: state.Credential{CommonName: "user"}}}), s.Revision()
	s.Apply(renew)
	for command = command.AsJob(); command != nil; {
		want := int64(30)
		if s.Apply(command, renew); s.Revision() > before {
			want = state.Unsettled
		}
		if got := s.Apply(renew); got.TTLs[0] != want {
			t.Errorf("at revision %d, got %v, want %d", s.Revision(), got.TTLs, want)
		}
		view := s.Pin()
		command, err = new(state.Plan).Next(view, 1)
		view.Release()
	}
	if err != nil || s.Revision() == before {
		t.Errorf("the job ended at revision %d, with %v", s.Revision(), err)
	}
}
