package state_test

import (
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state"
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

func TestForecastIsWhatApplyingGives(t *testing.T) {
	request := func(req proto.Message) state.Command {
		cmd, err := state.Internal(req)
		if err != nil {
			t.Fatal(err)
		}
		return cmd
	}
	nested := func(put *pb.PutRequest) *pb.TxnRequest {
		inner := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}}
		return &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: inner}}}}
	}
	const no = state.Unsettled
	usual, spared := []int64{10, 20, 0}, []int64{no, 20, no}
	for name, c := range map[string]struct {
		waiting state.Command
		want    []int64 // for the keep-alives that are permitted to begin with
	}{
		"a new leader's entry":        {nil, usual},
		"a delete of everything":      {request(&pb.DeleteRangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}), usual},
		"a new user":                  {request(&pb.AuthUserAddRequest{Name: "new", Options: &authpb.UserAddOptions{NoPassword: true}}), usual},
		"a permitted key joins":       {request(&pb.PutRequest{Key: []byte("mine/b"), Lease: 1}), usual},
		"a forbidden key joins":       {request(nested(&pb.PutRequest{Key: []byte("secret"), Lease: 1})), []int64{no, 20, 0}},
		"a revocation":                {request(&pb.LeaseRevokeRequest{ID: 2}), []int64{10, no, 0}},
		"an expiry":                   {state.Expire([]state.LeaseStamp{{ID: 1}}), []int64{no, 20, 0}},
		"a grant":                     {request(&pb.LeaseGrantRequest{ID: 3, TTL: 30}), []int64{10, 20, no}},
		"a grant that names no ID":    {request(&pb.LeaseGrantRequest{TTL: 30}), []int64{10, 20, no}},
		"a role is taken away":        {request(&pb.AuthUserRevokeRoleRequest{Name: "user", Role: "role"}), spared},
		"the user is deleted":         {request(&pb.AuthUserDeleteRequest{Name: "user"}), spared},
		"the role is deleted":         {request(&pb.AuthRoleDeleteRequest{Role: "role"}), spared},
		"the role loses a permission": {request(&pb.AuthRoleRevokePermissionRequest{Role: "role", Key: []byte("mine/"), RangeEnd: []byte("mine0")}), spared},
		"the role is narrowed":        {request(&pb.AuthRoleGrantPermissionRequest{Name: "role", Perm: &authpb.Permission{Key: []byte("mine/"), RangeEnd: []byte("mine0")}}), spared},
		"another user is deleted":     {request(&pb.AuthUserDeleteRequest{Name: "other"}), usual},
		"another role is deleted":     {request(&pb.AuthRoleDeleteRequest{Role: "other"}), usual},
		"authentication is disabled":  {request(&pb.AuthDisableRequest{}), nil},
	} {
		t.Run(name, func(t *testing.T) {
			s, all := leasedStore(t)
			var backlog state.Backlog
			foresee := func() []int64 {
				view := s.Pin()
				defer view.Release()
				ttls, err := backlog.Foresee(view, all)
				if err != nil {
					t.Fatal(err)
				}
				return ttls
			}
			backlog.Add(s.Apply(nil).Index+1, c.waiting)
			early := foresee()
			if !slices.Equal(early[:min(len(early), len(usual))], c.want) {
				t.Errorf("the forecast is %v, want it to start with %v", early, c.want)
			}
			s.Apply(c.waiting)
			late, applied := foresee(), s.Apply(state.KeepAlives(all)).TTLs
			if !slices.Equal(late, applied) {
				t.Errorf("with no backlog the forecast is %v, but applying gives %v", late, applied)
			}
			for i, ttl := range early {
				if ttl != no && ttl != applied[i] {
					t.Errorf("the forecast is %v, but applying gives %v", early, applied)
				}
			}
		})
	}
}

func TestKeepAliveComesBeforeARevocationThatNobodyHasSeen(t *testing.T) {
	revoke, err := state.Internal(&pb.LeaseRevokeRequest{ID: 1})
	if err != nil {
		t.Fatal(err)
	}
	expire := state.Expire([]state.LeaseStamp{{ID: 1}})
	for name, c := range map[string]struct {
		waiting  []state.Command
		withheld uint64 // counts from the applied index
		want     int64
	}{
		"it is withheld":                 {[]state.Command{revoke}, 1, 10},
		"only a later command is":        {[]state.Command{revoke, nil}, 2, state.Unsettled},
		"an expiry is withheld":          {[]state.Command{expire}, 1, state.Unsettled},
		"an expiry follows, if it fails": {[]state.Command{revoke, expire}, 1, state.Unsettled},
	} {
		s, all := leasedStore(t)
		applied := s.Apply(nil).Index
		backlog := state.Backlog{Withheld: applied + c.withheld}
		for i, command := range c.waiting {
			backlog.Add(applied+1+uint64(i), command)
		}
		view := s.Pin()
		ttls, err := backlog.Foresee(view, all[:1])
		if view.Release(); err != nil || ttls[0] != c.want {
			t.Errorf("%s: the forecast is %v (%v), want %d", name, ttls, err, c.want)
		}
	}
}
