// Package proxy puts package client behind etcd's API, for programs that cannot link it, such as kube-apiserver.
//
// It only passes calls on, and keeps nothing that outlasts one. Package client does the moving and repeating.
// What is left here is who may use the proxy's certificate (access.go), how much may wait (budget.go),
// and which errors a caller may be given.
package proxy

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/swapline/swapline/client"
	"github.com/swapline/swapline/internal/api/clients"
	"github.com/swapline/swapline/internal/clientwire"
)

const (
	// IdleProbe has the proxy notice a dark replica within a second, even if its callers only watch.
	IdleProbe = 200 * time.Millisecond
	// stopGrace lets the calls in flight finish. Streams never do.
	stopGrace = time.Second
	// farewellGrace then lets the streams say where they had got to.
	farewellGrace = 200 * time.Millisecond
	// window is fixed, which spares a ping for each request.
	window = 1 << 20
	// workers keep their stacks from call to call.
	workers = 32
)

var (
	errNoGreeting = status.Error(codes.Unimplemented, "swapline: the proxy chooses replicas and repeats writes itself")
	// errDoNotResend has the one code that says nothing of the outcome, and on which
	// npm's etcd3 does not send a write again.
	errDoNotResend = status.Error(codes.DataLoss, "swapline: the write may have been applied")
)

type proxy struct {
	conn   *client.Conn
	door   *door
	budget *budget
}

// Serve answers callers until ctx ends or a listener fails. It closes the listeners.
// lends says that the configuration has a certificate, which the replicas may take for a user's.
func Serve(ctx context.Context, config client.Config, lends bool, listeners ...net.Listener) error {
	conn, err := client.NewConn(config)
	if err != nil {
		return err
	}
	defer conn.Close()
	p := proxy{conn: conn, door: &door{conn: conn, lends: lends}, budget: new(budget)}
	server := grpc.NewServer(
		grpc.UnknownServiceHandler(p.handle), grpc.NumStreamWorkers(workers),
		grpc.StaticStreamWindowSize(window), grpc.StaticConnWindowSize(16*window),
		grpc.ForceServerCodecV2(newBacklogCodec()),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}))
	group, ctx := errgroup.WithContext(ctx)
	for _, listener := range listeners {
		group.Go(func() error {
			if err := server.Serve(listener); !errors.Is(err, grpc.ErrServerStopped) {
				return err
			}
			return nil
		})
	}
	<-ctx.Done()
	defer time.AfterFunc(stopGrace, conn.Close).Stop()
	defer time.AfterFunc(stopGrace+farewellGrace, server.Stop).Stop()
	server.GracefulStop()
	return group.Wait()
}

// headers are a caller's, as a [clients.Call].
type headers metadata.MD

func (h headers) Metadata(name string) string {
	if values := h[name]; len(values) > 0 {
		return values[0]
	}
	return ""
}

func (p proxy) handle(_ any, caller grpc.ServerStream) error {
	method, _ := grpc.MethodFromServerStream(caller)
	if method == clientwire.GreetPath { // an ID of the caller's would be hidden by the proxy's own
		return errNoGreeting
	}
	incoming, _ := metadata.FromIncomingContext(caller.Context())
	profile := clients.Of(headers(incoming))
	ctx := p.door.outgoing(caller.Context(), headers(incoming))
	var err error
	switch {
	case isLasting(method):
		err = p.relay(ctx, caller, method, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, profile)
	case isDownload(method):
		err = p.relay(ctx, caller, method, &grpc.StreamDesc{ServerStreams: true}, profile)
	default:
		err = p.call(ctx, caller, method)
		if err != nil && profile.ResendsWrites && client.OutcomeUnknown(err) {
			return errDoNotResend
		}
	}
	if code := status.Code(err); code == codes.Canceled || code == codes.DeadlineExceeded {
		return rpctypes.ErrGRPCTimeout // on those two codes, etcd's Go client sends even a write again
	}
	return err
}

func isLasting(method string) bool {
	return method == pb.Watch_Watch_FullMethodName || method == pb.Lease_LeaseKeepAlive_FullMethodName
}

func isDownload(method string) bool {
	switch method {
	case pb.KV_RangeStream_FullMethodName, pb.Maintenance_Snapshot_FullMethodName,
		grpc_health_v1.Health_Watch_FullMethodName, "/v3electionpb.Election/Observe":
		return true
	}
	return false
}

// newRequest decodes only what package client must look into. An empty message carries any other as its unknown fields.
func newRequest(method string) proto.Message {
	switch method {
	case pb.KV_Range_FullMethodName, pb.KV_RangeStream_FullMethodName:
		return new(pb.RangeRequest)
	case pb.KV_Txn_FullMethodName:
		return new(pb.TxnRequest)
	case pb.Cluster_MemberList_FullMethodName:
		return new(pb.MemberListRequest)
	case pb.Watch_Watch_FullMethodName:
		return new(pb.WatchRequest)
	case pb.Lease_LeaseKeepAlive_FullMethodName:
		return new(pb.LeaseKeepAliveRequest)
	}
	return new(emptypb.Empty)
}

func newReply(method string) proto.Message {
	switch {
	case method == pb.KV_RangeStream_FullMethodName:
		return new(pb.RangeStreamResponse)
	case method == pb.Watch_Watch_FullMethodName:
		return new(pb.WatchResponse)
	case method == pb.Lease_LeaseKeepAlive_FullMethodName:
		return new(pb.LeaseKeepAliveResponse)
	case strings.HasPrefix(method, "/etcdserverpb."), strings.HasPrefix(method, "/v3"):
		return new(pb.CompactionResponse) // it has only the header, which is the first field of each of these
	}
	return new(emptypb.Empty)
}

func (p proxy) call(ctx context.Context, caller grpc.ServerStream, method string) error {
	request, reply := newRequest(method), newReply(method)
	release, err := p.budget.receive(caller, method, request)
	if err != nil {
		return err
	}
	defer release()
	if err := p.door.admit(ctx, method, request); err != nil { // not before, since a caller can hold its request back
		return err
	}
	if err := p.conn.Invoke(ctx, method, request, reply); err != nil {
		return err
	}
	return caller.SendMsg(reply)
}

func (p proxy) relay(
	ctx context.Context, caller grpc.ServerStream, method string, desc *grpc.StreamDesc, profile clients.Profile,
) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	if desc.ClientStreams {
		if err := p.door.admit(ctx, method, nil); err != nil {
			return err
		}
	}
	if p.door.isGuest(ctx) {
		go p.door.watchOver(ctx, end)
	}
	upstream, err := p.conn.NewStream(ctx, desc, method, grpc.ForceCodecV2(newBacklogCodec()))
	if err != nil {
		return err
	}
	if desc.ClientStreams {
		go p.passRequests(ctx, caller, upstream, method, end)
	} else if err := p.passRequest(ctx, caller, upstream, method); err != nil {
		return err
	}
	for {
		reply := newReply(method)
		if err := upstream.RecvMsg(reply); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return cmp.Or(statusCause(ctx), err)
		}
		if err := caller.SendMsg(reply); err != nil {
			return err
		}
		if watch, _ := reply.(*pb.WatchResponse); profile.MissesRefusedWatches && watch.GetCreated() && watch.GetCanceled() {
			return status.Error(codes.FailedPrecondition, watch.CancelReason)
		}
	}
}

// statusCause returns the status with which the proxy has ended a stream, or nil.
func statusCause(ctx context.Context) error {
	cause := context.Cause(ctx)
	if _, isStatus := status.FromError(cause); !isStatus {
		return nil
	}
	return cause
}

func (p proxy) passRequest(
	ctx context.Context, caller grpc.ServerStream, upstream grpc.ClientStream, method string,
) error {
	request := newRequest(method)
	release, err := p.budget.receive(caller, method, request)
	if err != nil {
		return err
	}
	defer release()
	if asksForKeys(request) {
		err := p.door.admit(ctx, method, request)
		if err != nil && isLasting(method) && !errors.Is(err, clientwire.ErrGuest) {
			// Any other code would end its watches for good.
			return status.Error(codes.Unavailable, status.Convert(err).Message())
		} else if err != nil {
			return err
		}
	}
	_ = upstream.SendMsg(request) // its RecvMsg says why it has ended
	return nil
}

// asksForKeys is false for the requests of a stream that only carry on what it has begun.
// A round trip for each would hold a stream to a few hundred leases.
func asksForKeys(request proto.Message) bool {
	switch request := request.(type) {
	case *pb.LeaseKeepAliveRequest:
		return false
	case *pb.WatchRequest:
		return request.GetCreateRequest() != nil
	}
	return true
}

func (p proxy) passRequests(
	ctx context.Context, caller grpc.ServerStream, upstream grpc.ClientStream, method string, end context.CancelCauseFunc,
) {
	for {
		if err := p.passRequest(ctx, caller, upstream, method); errors.Is(err, io.EOF) {
			_ = upstream.CloseSend() // which never fails
			return
		} else if err != nil {
			end(err)
			return
		}
	}
}
