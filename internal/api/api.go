// Package api serves etcd's v3 gRPC services and HTTP health endpoints on top of
// one replica. It checks requests, finds their credentials and fills in response
// headers. Whether a request is answered here, forwarded or refused is the
// replica's decision, and what it means is the state machine's.
//
// Invariants:
//
//  1. Errors are gRPC statuses with etcd's exact messages, which clients match on.
//  2. A request that reads or changes replicated state is authorised with that
//     state. Only what concerns this replica alone is authorised here.
//  3. An idle Watch or LeaseKeepAlive stream costs no goroutine.
package api

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/activity"
	"github.com/swapline/swapline/internal/api/gateway"
	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/replica"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/token"
	"github.com/swapline/swapline/internal/watch"
)

const (
	// drainTimeout bounds the wait for calls in flight when the server stops.
	drainTimeout = 5 * time.Second
	// messageSlack is how much larger than a write any one message from a client may be, as in etcd.
	messageSlack = 512 << 10
)

// Options describes the client side of one replica.
type Options struct {
	Replica   *replica.Replica
	Listeners []rpc.Listener
	// ClientCertAuth takes the common name of a verified certificate as a user name.
	ClientCertAuth bool
	// TokenTTL is how long a token from Authenticate may be idle; zero means DefaultTokenTTL.
	TokenTTL time.Duration
	// MaxRequestBytes and MaxTxnOps limit this replica's own clients; zero means etcd's default.
	MaxRequestBytes, MaxTxnOps int
	// Gateway, if set, serves the JSON gateway.
	Gateway *gateway.Access
	// HTTP serves every path but those of the gateway, /health, /livez, /readyz and /version.
	HTTP    http.Handler
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Serve answers clients until ctx ends or a listener fails. It then closes the
// listeners, sends streams elsewhere and lets calls in flight finish.
func Serve(ctx context.Context, opts Options) error {
	opts.TokenTTL = cmp.Or(opts.TokenTTL, DefaultTokenTTL)
	s := newServer(opts)
	pages := s.httpHandler(opts.HTTP)
	front, err := rpc.NewServer(rpc.Options{
		HTTP: pages, Check: s.check, Observer: s.observer, MaxRequest: s.maxMessageBytes(),
		Refusal: rpctypes.ErrGRPCRequestTooManyRequests, Memory: s.replica.Memory(),
		Burst: s.gather, Admission: s.replica.Admission(), Logger: opts.Logger, Metrics: opts.Metrics,
	})
	if err != nil {
		return err
	}
	s.register(front, opts)
	if opts.Gateway != nil {
		s.mountGateway(pages, front, *opts.Gateway)
	}
	reportTraffic(front, opts.Metrics)
	logging, stopLogging := context.WithCancel(context.WithoutCancel(ctx)) // for as long as calls may end
	var logger sync.WaitGroup
	defer logger.Wait()
	defer stopLogging()
	logger.Go(func() { s.observer.log.Run(logging) })
	group, ctx := errgroup.WithContext(ctx)
	for _, listener := range opts.Listeners {
		if listener.HTTPOnly {
			listener.Listener = pagesListener{listener.Listener}
		}
		group.Go(func() error { return front.Serve(listener) })
	}
	group.Go(func() error { s.tokens.Run(ctx); return nil })
	s.streams.endWhenLeaderless(ctx)

	s.stopping.Store(true)
	front.Drain() // first, so that clients reopen their streams elsewhere
	s.replica.Watches().MoveAll()
	defer time.AfterFunc(watch.MoveGrace, func() { s.streams.close(rpctypes.ErrGRPCStopped) }).Stop()
	deadline, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	front.Shutdown(deadline)
	return group.Wait()
}

func reportTraffic(front *rpc.Server, registry prometheus.Registerer) {
	declare := metric.In(registry)
	declare.CounterFunc("etcd_network_client_grpc_received_bytes_total", "Bytes of messages received from clients.",
		func() float64 { return float64(front.Received()) })
	declare.CounterFunc("etcd_network_client_grpc_sent_bytes_total", "Bytes of messages sent to clients.",
		func() float64 { return float64(front.Sent()) })
}

// server is what the services share.
type server struct {
	replica        *replica.Replica
	reads          *read.Reader
	tokens         *token.Keeper
	clientCertAuth bool
	maxWriteBytes  int
	maxTxnOps      int
	streams        *streams
	stopping       atomic.Bool
	observer       observer
	log            *slog.Logger
}

func newServer(opts Options) *server {
	return &server{
		replica:        opts.Replica,
		reads:          opts.Replica.Reads(),
		tokens:         opts.Replica.NewTokenKeeper(opts.TokenTTL),
		clientCertAuth: opts.ClientCertAuth,
		maxWriteBytes:  cmp.Or(opts.MaxRequestBytes, state.DefaultRequestBytes),
		maxTxnOps:      cmp.Or(opts.MaxTxnOps, state.DefaultTxnOps),
		streams:        newStreams(opts.Replica.Reporter().LeaderlessFor),
		observer:       observer{activity.NewLog(opts.Logger), opts.ClientCertAuth, opts.Replica.PinLocal},
		log:            opts.Logger,
	}
}

func (s *server) maxMessageBytes() int { return s.maxWriteBytes + messageSlack }

func (s *server) register(registrar *rpc.Server, opts Options) {
	pb.RegisterKVServer(registrar, kvService{server: s})
	registrar.Inline(pb.KV_Range_FullMethodName, s.quickRead)
	registrar.KeyReads(pb.KV_Range_FullMethodName, func(b []byte) bool { return readsOneKey(b, &pb.RangeRequest{}) })
	registrar.KeyReads(pb.KV_Txn_FullMethodName, func(b []byte) bool { return readsOneKey(b, &pb.TxnRequest{}) })
	registrar.Screen(pb.KV_Txn_FullMethodName, func(b []byte) error { return state.ScreenTxn(b, s.maxTxnOps) })
	s.takeWritesInline(registrar)
	pb.RegisterWatchServer(registrar, watchService{server: s})
	pb.RegisterLeaseServer(registrar, leaseService{server: s})
	registrar.Renewals(pb.Lease_LeaseKeepAlive_FullMethodName)
	pb.RegisterClusterServer(registrar, clusterService{server: s})
	pb.RegisterMaintenanceServer(registrar, maintenanceService{server: s})
	pb.RegisterAuthServer(registrar, newAuthService(s, opts.TokenTTL))
	registrar.RefuseWith(pb.Auth_Authenticate_FullMethodName, postponeLogin(rpctypes.ErrGRPCRequestTooManyRequests))
	s.registerLocks(registrar)
	adminService{s}.register(registrar)
	grpc_health_v1.RegisterHealthServer(registrar, healthService{server: s})
}

// gather has the requests that add reads share one read round and one batch of writes.
func (s *server) gather(add func()) { s.reads.Gather(func() { s.replica.Writes().Gather(add) }) }

// A response is a reply of the state machine, whose header has only its revision.
type response interface {
	proto.Message
	GetHeader() *pb.ResponseHeader
}

func query[R response](ctx context.Context, s *server, request proto.Message, consistency read.Consistency) (none R, _ error) {
	if err := state.ValidateWithin(request, s.maxTxnOps); err != nil {
		return none, err
	}
	reply, err := s.reads.Read(memory.WithClaim(ctx, rpc.StreamOf(ctx).Claim()), s.credential(ctx), request, consistency)
	return signed[R](s, reply, err)
}

func write[R response](ctx context.Context, s *server, request proto.Message) (none R, _ error) {
	if err := s.checkWrite(request, proto.Size(request)); err != nil {
		return none, err
	}
	reply, err := s.replica.Writes().Write(batch.WithPace(ctx, paceOf(rpc.StreamOf(ctx))), s.credential(ctx), request)
	s.observer.wrote(rpc.StreamOf(ctx), request, reply, err)
	return signed[R](s, reply, err)
}

// checkWrite refuses a write that is invalid, or whose encoded size is over the limit.
func (s *server) checkWrite(request proto.Message, size int) error {
	if err := state.ValidateWithin(request, s.maxTxnOps); err != nil {
		return err
	}
	if size > s.maxWriteBytes {
		return rpctypes.ErrGRPCRequestTooLarge
	}
	return nil
}

func signed[R response](s *server, reply proto.Message, err error) (none R, _ error) {
	if err != nil {
		return none, replica.AsStatus(err)
	}
	typed := reply.(R)
	s.sign(typed.GetHeader())
	return typed, nil
}

// sign names this replica in a header, even if a peer gave the answer. Every reply
// passes through it, so it is also where its revision becomes part of the present.
func (s *server) sign(header *pb.ResponseHeader) {
	header.ClusterId, header.MemberId, header.RaftTerm = s.replica.Reporter().Identity()
	s.reads.ShowRevision(header.Revision)
}

func (s *server) header(revision int64) *pb.ResponseHeader {
	header := &pb.ResponseHeader{Revision: revision}
	s.sign(header)
	return header
}

func consistencyOf(serializable bool) read.Consistency {
	if serializable {
		return read.Serializable
	}
	return read.Linearizable
}
