// Package gateway serves etcd's JSON API under /v3/. grpc-gateway turns each request into
// a gRPC call, which goes to this replica's gRPC server with no socket between them.
//
// Invariants:
//
//  1. The gateway has no identity. A call has its caller's token, and never a certificate.
//  2. Whatever it holds for a caller is charged to the memory budget before it is allocated.
//  3. A web page's request is refused unless its origin is allowed. A browser would
//     otherwise let any site write to a store that trusts its network.
package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/etcdserverpb/gw"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/grpclog"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/swapline/swapline/internal/api/v3electionpb"
	"github.com/swapline/swapline/internal/api/v3lockpb"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/rpc"
)

// grpc-gateway would write to standard error for each caller that hangs up or sends bad JSON, quoting its text.
func init() { grpclog.SetLoggerV2(grpclog.NewLoggerV2(io.Discard, io.Discard, io.Discard)) }

// Access says from where the gateway may be used. In either list, "*" admits all.
type Access struct {
	// Origins are those of the web pages that may use it.
	Origins []string
	// Hosts, if there are any, are the only names under which it answers without TLS.
	Hosts []string
}

// Options connects a Gateway to its replica.
type Options struct {
	Access
	// Call is [rpc.Server.Call].
	Call   func(*rpc.Caller, string) (rpc.LocalCall, error)
	Memory *memory.Pool
	// Lasting is the memory for calls that may wait for any time.
	Lasting *memory.Pool
	// MaxRequest bounds one gRPC message from a client, in bytes.
	MaxRequest int
}

// Prefixes are the paths to serve. Clients from before etcd 3.4 use the second.
var Prefixes = []string{"/v3/", "/v3beta/"}

// A Gateway is an http.Handler.
type Gateway struct {
	opts   Options
	routes *runtime.ServeMux
	json   runtime.Marshaler
	starts starts
	places places
}

// New returns a gateway to all of etcd's services.
func New(opts Options) *Gateway {
	json := strictJSON{&runtime.JSONPb{
		MarshalOptions:   protojson.MarshalOptions{UseProtoNames: true},
		UnmarshalOptions: protojson.UnmarshalOptions{DiscardUnknown: true},
	}}
	routes, ctx, c := runtime.NewServeMux(runtime.WithMarshalerOption(runtime.MIMEWildcard, json)), context.Background(), client{}
	_ = errors.Join( // the generated code returns only nil
		gw.RegisterKVHandlerClient(ctx, routes, pb.NewKVClient(c)),
		gw.RegisterWatchHandlerClient(ctx, routes, pb.NewWatchClient(c)),
		gw.RegisterLeaseHandlerClient(ctx, routes, pb.NewLeaseClient(c)),
		gw.RegisterClusterHandlerClient(ctx, routes, pb.NewClusterClient(c)),
		gw.RegisterMaintenanceHandlerClient(ctx, routes, pb.NewMaintenanceClient(c)),
		gw.RegisterAuthHandlerClient(ctx, routes, pb.NewAuthClient(c)),
		v3lockpb.RegisterLockHandlerClient(ctx, routes, v3lockpb.NewLockClient(c)),
		v3electionpb.RegisterElectionHandlerClient(ctx, routes, v3electionpb.NewElectionClient(c)),
	)
	return &Gateway{opts: opts, routes: routes, json: json, starts: newStarts(), places: newPlaces(opts.Memory, opts.Lasting)}
}

func (g *Gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if err := g.opts.Admit(w.Header(), r); err != nil {
		g.refuse(w, r, err)
		return
	}
	if r.Method == http.MethodOptions {
		return
	}
	done, err := g.starts.await(r.Context())
	if err != nil {
		g.refuse(w, r, err)
		return
	}
	defer done()
	x, err := g.begin(w, r)
	if err != nil {
		g.refuse(w, r, err)
		return
	}
	defer x.end()
	r = r.WithContext(context.WithValue(r.Context(), exchangeKey{}, x))
	if r.Body, err = x.body(r); err != nil {
		g.refuse(w, r, err)
		return
	}
	if rest, old := strings.CutPrefix(r.URL.Path, Prefixes[1]); old {
		r.URL = &url.URL{Path: Prefixes[0] + rest}
	}
	g.routes.ServeHTTP(x, r)
}

func (g *Gateway) refuse(w http.ResponseWriter, r *http.Request, err error) {
	w.Header().Set("Connection", "close") // the body may be half read
	runtime.HTTPError(r.Context(), g.routes, g.json, w, r, err)
}

// Admit returns why a request may not use the store over HTTP, if it may not. It sets the headers that let an allowed page read the reply.
func (a Access) Admit(reply http.Header, r *http.Request) error {
	listed := func(list []string, name string) bool {
		return slices.ContainsFunc(list, func(entry string) bool {
			entry = strings.TrimSuffix(strings.TrimSpace(entry), "/") // as it is copied from a browser's address bar
			return entry == "*" || entry != "" && strings.EqualFold(entry, name)
		})
	}
	if host := (&url.URL{Host: r.Host}).Hostname(); r.TLS == nil && len(a.Hosts) > 0 && !listed(a.Hosts, host) {
		return &runtime.HTTPStatusError{
			HTTPStatus: http.StatusMisdirectedRequest,
			Err:        status.Errorf(codes.PermissionDenied, "swapline: the host %.100q is not in --host-whitelist", host),
		}
	}
	origin := r.Header.Get("Origin")
	if origin == "" {
		return nil
	}
	if !listed(a.Origins, origin) {
		return status.Errorf(codes.PermissionDenied, "swapline: the origin %.100q is not in --cors", origin)
	}
	reply.Set("Access-Control-Allow-Origin", origin)
	reply.Set("Access-Control-Allow-Methods", "POST, GET, OPTIONS, PUT, DELETE")
	reply.Set("Access-Control-Allow-Headers", "accept, content-type, authorization")
	return nil
}
