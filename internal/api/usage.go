package api

// This file serves the part of the status page that needs the root role. It makes the
// same calls as `swapline top` and `swapline quota list` do, and so has their checks.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/quota"
)

// mountUsage holds the page to the gateway's settings.
func (s *server) mountUsage(pages *http.ServeMux, front *rpc.Server, opts Options) {
	pages.Handle("GET /status/usage", exceptOnPagesListeners(func(w http.ResponseWriter, r *http.Request) {
		if err := opts.Access.Admit(w.Header(), r); err != nil {
			http.Error(w, "swapline: the host is not in --host-whitelist, or the origin is not in --cors", http.StatusForbidden)
			return
		}
		if !opts.Gateway && r.Header.Get("Authorization") != "" {
			http.Error(w, "swapline: logging in over HTTP needs --enable-grpc-gateway", http.StatusForbidden)
			return
		}
		conn := &localConn{front, rpc.Caller{Address: r.RemoteAddr, Account: s.replica.Memory().NewAccount()}}
		w.Header().Set("Cache-Control", "no-store")
		switch usage, err := conn.usage(r); {
		case err == nil:
			w.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(w).Encode(usage) // fails only if the client has gone
		case state.Denies(err), errors.Is(err, rpctypes.ErrGRPCAuthFailed):
			http.Error(w, status.Convert(err).Message(), http.StatusForbidden)
		default:
			http.Error(w, status.Convert(err).Message(), http.StatusServiceUnavailable)
		}
	}))
}

// A localConn makes unary calls on this replica for a caller who has no certificate.
type localConn struct {
	front  *rpc.Server
	caller rpc.Caller
}

// usage takes either a password or the token of an earlier answer.
func (c *localConn) usage(r *http.Request) (usage admin.Usage, _ error) {
	ctx, token := r.Context(), r.Header.Get("Authorization")
	if name, password, ok := r.BasicAuth(); ok {
		login, err := pb.NewAuthClient(c).Authenticate(ctx, &pb.AuthenticateRequest{Name: name, Password: password})
		if err != nil {
			return usage, err
		}
		token = login.Token
	}
	c.caller.Metadata = []hpack.HeaderField{{Name: rpctypes.TokenFieldNameGRPC, Value: token}}
	top, err := admin.Top.Call(ctx, c, admin.TopRequest{For: usageSample, Depth: 1})
	if err != nil {
		return usage, err
	}
	var report quota.Report
	encoded, err := admin.ListQuotas.Call(ctx, c, admin.None{})
	if err = cmp.Or(err, json.Unmarshal(encoded, &report)); err != nil && !errors.Is(err, state.ErrNotUpgraded) {
		return usage, err
	}
	usage = admin.NewUsage(top, usageSample, report)
	usage.Token = token
	return usage, nil
}

func (c *localConn) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) error {
	call, err := c.front.Call(&c.caller, method)
	if err != nil {
		return err
	}
	defer call.Close()
	defer context.AfterFunc(ctx, call.Close)()
	if err := call.Send(request.(proto.Message)); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	encoded, err := call.Receive(func(int) error { return nil })
	return cmp.Or(err, proto.Unmarshal(encoded, reply.(proto.Message)))
}

func (*localConn) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, status.Error(codes.Unimplemented, "swapline: the status page opens no stream")
}
