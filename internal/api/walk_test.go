package api_test

// These tests call every method that the server has registered, over gRPC and by its route in the gateway.
// A new one must keep to rights, rate limits, the memory budget and the log of calls, or be listed here as an exception.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/genproto/googleapis/api/annotations"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/state/quota"
)

var (
	// needNoLogin are open to anyone.
	needNoLogin = []string{"Health/Check", "Health/List", "Health/Watch", "Auth/Authenticate", "Auth/AuthStatus"}
	// haveNoRate are answered for a user who may make no reads and no writes, as are those that need no login.
	haveNoRate = []string{
		"Watch/Watch", "Lease/LeaseKeepAlive", "Lease/LeaseLeases", "Lease/LeaseTimeToLive",
		"Cluster/MemberList", "Maintenance/Alarm", "Maintenance/Status", "Admin/RevisionAt", "Admin/Greet",
	}
	// orders are for those of Swapline's own calls that take no empty one.
	orders = map[string]string{
		admin.HoldLeases.Path():  "1000000000",
		admin.ChangeQuota.Path(): `{"Rate":{"User":"other"}}`,
		admin.ChangeRule.Path():  `{"kind":"blocked","text":"other"}`,
	}
)

// A way is a method over gRPC, or through the gateway if it has a route.
type way struct{ method, route string }

func (w way) name() string { return w.method[strings.LastIndex(w.method, ".")+1:] }

func startWalk(t *testing.T) (h harness, ways []way) {
	h = start(t, cluster.Options{Size: 1, Flags: []string{"--log-level=debug"}})
	h.enableAuth(h.client(h.Node(0)))
	line := h.awaitLine(`registered the services.*\n`)
	for _, method := range regexp.MustCompile(`/[\w.]+/\w+`).FindAllString(line, -1) {
		ways = append(ways, way{method: method})
		if declared := declarationOf(method); declared != nil {
			if route := proto.GetExtension(declared.Options(), annotations.E_Http).(*annotations.HttpRule).GetPost(); route != "" {
				ways = append(ways, way{method, route})
			}
		}
	}
	if !slices.Contains(ways, way{pb.KV_Put_FullMethodName, "/v3/kv/put"}) || !slices.ContainsFunc(ways, func(w way) bool { return w.route == "/v3/lock/lock" }) {
		t.Fatalf("found only %v", ways)
	}
	return h, ways
}

// declarationOf is nil for Swapline's own calls, which carry JSON.
func declarationOf(method string) protoreflect.MethodDescriptor {
	found, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.ReplaceAll(method[1:], "/", ".")))
	declared, _ := found.(protoreflect.MethodDescriptor)
	return declared
}

func (w way) request() proto.Message {
	if w.method == admin.ExtendedTxnPath { // the one call of Swapline's own that carries a message of etcd's
		return filled(declarationOf(pb.KV_Txn_FullMethodName).Input())
	}
	if declared := declarationOf(w.method); declared != nil {
		return filled(declared.Input())
	}
	return wrapperspb.Bytes([]byte(cmp.Or(orders[w.method], "null")))
}

// filled returns a message that is valid, and whose keys are the user machine's.
func filled(shape protoreflect.MessageDescriptor) *dynamicpb.Message {
	message := dynamicpb.NewMessage(shape)
	for _, name := range []protoreflect.Name{"key", "name", "user", "role", "password", "perm", "leader", "create_request", "compare", "peerURLs"} {
		switch field := shape.Fields().ByName(name); {
		case field == nil:
		case name == "peerURLs":
			message.Mutable(field).List().Append(protoreflect.ValueOfString("http://127.0.0.1:1"))
		case field.IsList():
			message.Mutable(field).List().Append(protoreflect.ValueOfMessage(filled(field.Message())))
		case field.Message() != nil:
			message.Set(field, protoreflect.ValueOfMessage(filled(field.Message())))
		case field.Kind() == protoreflect.BytesKind:
			message.Set(field, protoreflect.ValueOfBytes([]byte("mine/k")))
		default:
			message.Set(field, protoreflect.ValueOfString("other"))
		}
	}
	return message
}

// walk makes one call, and returns its error or its first reply.
func (h harness) walk(w way, token string) string {
	if w.route != "" {
		reply := h.caller(h.Node(0).ClientURL, nil, false).with("Authorization", token).open(w.route, bytes.NewReader(must(protojson.Marshal(w.request()))))
		defer reply.Close()
		var first json.RawMessage
		h.expect(w.route, json.NewDecoder(reply).Decode(&first), nil)
		return string(first)
	}
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(h.ctx, rpctypes.TokenFieldNameGRPC, token))
	defer cancel()
	stream, first := must(h.Node(0).Conn().NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, w.method)), new(emptypb.Empty)
	_ = stream.SendMsg(w.request()) // RecvMsg reports why
	if err := stream.RecvMsg(first); err != nil {
		return err.Error()
	}
	return string(first.ProtoReflect().GetUnknown())
}

func TestEveryMethodAndRouteRejectsAStrangerAndLogsThat(t *testing.T) {
	const parts = 8 // since a log takes only 20 rejections at a time
	for part := range parts {
		t.Run(fmt.Sprint(part), func(t *testing.T) {
			h, ways := startWalk(t)
			for i := part; i < len(ways); i += parts {
				h.expectRejected(ways[i])
			}
		})
	}
}

func (h harness) expectRejected(w way) {
	said := h.walk(w, "")
	rejected := strings.Contains(said, "user name is empty")
	if rejected == slices.Contains(needNoLogin, w.name()) {
		h.t.Errorf("%v told a stranger %.200q", w, said)
	}
	if !rejected || w.method == pb.Watch_Watch_FullMethodName { // which refuses a watch, and not the call
		return
	}
	h.awaitLine(`rejected a call.*\b` + path.Base(w.method) + `\b`)
}

func (h harness) awaitLine(pattern string) (line string) {
	h.expect("read the log", cluster.Poll(h.ctx, func() error {
		if line = regexp.MustCompile(pattern).FindString(h.Node(0).Log()); line == "" {
			return fmt.Errorf("no line matches %s", pattern)
		}
		return nil
	}), nil)
	return line
}

func TestEveryMethodAndRouteKeepsToAUsersRateLimit(t *testing.T) {
	h, ways := startWalk(t)
	root := h.login("root", h.Node(0))
	must(admin.ChangeQuota.Call(h.ctx, root.ActiveConnection(), quota.Change{Rate: &quota.Rate{User: "machine"}}))
	token := must(root.Authenticate(h.ctx, "machine", password)).Token
	for _, w := range ways {
		said := h.walk(w, token)
		refused := strings.Contains(said, "permission denied") || strings.Contains(said, "limit")
		if refused == slices.Contains(slices.Concat(needNoLogin, haveNoRate), w.name()) {
			t.Errorf("%v told a user who may do nothing %.200q", w, said)
		}
	}
}

// Promises: read-8.
func TestEveryMethodAndRouteChargesALargeRequestToTheBudget(t *testing.T) {
	const size = 1 << 20
	h, ways := startWalk(t)
	token := must(h.login("root", h.Node(0)).Authenticate(h.ctx, "root", password)).Token
	grpcClient := &http.Transport{Protocols: new(http.Protocols)}
	grpcClient.Protocols.SetUnencryptedHTTP2(true)
	defer grpcClient.CloseIdleConnections()
	for _, w := range ways {
		ctx, cancel := context.WithCancel(h.ctx)
		rest, _ := io.Pipe() // which never comes
		context.AfterFunc(ctx, func() { rest.Close() })
		client, kind, begun := grpcClient, "application/grpc", binary.BigEndian.AppendUint32([]byte{0}, size)
		if w.route != "" {
			client, kind, begun = new(http.Transport), "application/json", []byte(`{"key":"`)
		}
		body := io.MultiReader(bytes.NewReader(begun), strings.NewReader(strings.Repeat("A", size-1)), rest)
		request := must(http.NewRequestWithContext(ctx, http.MethodPost, h.Node(0).ClientURL+cmp.Or(w.route, w.method), body))
		request.Header = http.Header{"Content-Type": {kind}, "Authorization": {token}}
		go func() {
			if reply, err := client.RoundTrip(request); err == nil {
				<-ctx.Done()
				reply.Body.Close()
			}
		}()
		h.awaitBudget(w, func(bytes float64) bool { return bytes > size/2 })
		cancel()
		h.awaitBudget(w, func(bytes float64) bool { return bytes < size/16 })
	}
}

func (h harness) awaitBudget(w way, expected func(bytes float64) bool) {
	h.t.Helper()
	if err := cluster.Poll(h.ctx, func() error {
		bytes, err := h.Node(0).Metric(h.ctx, "grpc_server_queued_bytes")
		if err == nil && !expected(bytes) {
			return fmt.Errorf("%.0f bytes are charged", bytes)
		}
		return err
	}); err != nil {
		h.t.Fatalf("%v: %v", w, err)
	}
}
