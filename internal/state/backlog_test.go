package state_test

import (
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state"
)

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
