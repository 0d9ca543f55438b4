package backup

import (
	"context"
	"flag"
	"fmt"
	"os/exec"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/lab/cluster"
)

var record = flag.String("record", "", "keep what the test makes in testdata, under this name")

// A server is a running etcd or Swapline, called as root once auth is enabled.
type server struct {
	*cluster.Node
	t   *testing.T
	ctx context.Context
}

// ask finds the method that takes req among etcd's services.
func (s *server) ask(req, reply proto.Message) error {
	input := req.ProtoReflect().Descriptor()
	services := input.ParentFile().Services()
	for i := range services.Len() {
		methods := services.Get(i).Methods()
		for j := range methods.Len() {
			if m := methods.Get(j); m.Input() == input {
				return s.Conn().Invoke(s.ctx, fmt.Sprintf("/%s/%s", services.Get(i).FullName(), m.Name()), req, reply, grpc.WaitForReady(true))
			}
		}
	}
	return fmt.Errorf("no method takes a %T", req)
}

func (s *server) tell(requests ...proto.Message) {
	for _, request := range requests {
		check(s.t, s.ask(request, &pb.EmptyResponse{}))
	}
}

func (s *server) events(from, to int64) (events []*mvccpb.Event) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	stream, err := pb.NewWatchClient(s.Conn()).Watch(ctx)
	check(s.t, err)
	create := &pb.WatchCreateRequest{Key: []byte{0}, RangeEnd: []byte{0}, StartRevision: from, PrevKv: true}
	check(s.t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
	for len(events) == 0 || events[len(events)-1].Kv.ModRevision < to {
		reply, err := stream.Recv()
		check(s.t, err)
		events = append(events, reply.Events...)
	}
	return events
}

func (s *server) login() *server {
	var reply pb.AuthenticateResponse
	check(s.t, s.ask(&pb.AuthenticateRequest{Name: "root", Password: "root's"}, &reply))
	s.ctx = metadata.AppendToOutgoingContext(s.ctx, "token", reply.Token)
	return s
}

// sampleHistory has users, leases that end, a compaction at a deletion, a key that is
// changed twice in one revision, and a key with many versions.
func sampleHistory() []proto.Message {
	put := func(key, value string, lease int64) *pb.PutRequest {
		return &pb.PutRequest{Key: []byte(key), Value: []byte(value), Lease: lease}
	}
	history := []proto.Message{
		&pb.AuthUserAddRequest{Name: "root", Password: "root's"}, &pb.AuthUserGrantRoleRequest{User: "root", Role: "root"},
		&pb.AuthUserAddRequest{Name: "alice", Password: "alice's"},
		&pb.AuthUserAddRequest{Name: "robot", Options: &authpb.UserAddOptions{NoPassword: true}},
		&pb.AuthRoleAddRequest{Name: "letters"}, &pb.AuthUserGrantRoleRequest{User: "alice", Role: "letters"},
		&pb.AuthRoleGrantPermissionRequest{Name: "letters", Perm: &authpb.Permission{Key: []byte("a"), RangeEnd: []byte("d")}},
		&pb.LeaseGrantRequest{ID: 1, TTL: 600}, &pb.LeaseGrantRequest{ID: 2, TTL: 900}, &pb.LeaseGrantRequest{ID: 3, TTL: 700},
		put("a", "1", 0), put("a", "2", 1), put("b\x00\xff", "", 2), put("gone", "x", 0), put("hot", "0", 0),
		&pb.DeleteRangeRequest{Key: []byte("gone")}, &pb.CompactionRequest{Revision: 7, Physical: true},
		put("a", "3", 2), put("c", "brief", 3), put("z", "1", 0), &pb.LeaseRevokeRequest{ID: 3},
		&pb.TxnRequest{Success: []*pb.RequestOp{
			{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte("y"), RangeEnd: []byte{0}}}},
			{Request: &pb.RequestOp_RequestPut{RequestPut: put("z", "again", 0)}},
		}},
	}
	for i := range 31 {
		history = append(history, put("hot", fmt.Sprint(i+1), 0))
	}
	return append(history, &pb.AuthEnableRequest{})
}

func run(t *testing.T, command string, args ...string) string {
	out, err := exec.CommandContext(t.Context(), command, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %q: %v\n%s", command, args, err, out)
	}
	return string(out)
}
