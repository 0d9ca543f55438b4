// Package api serves etcd's v3 gRPC services, Swapline's own calls and the HTTP health endpoints on top of
// one replica. It checks requests, finds their credentials and fills in response headers. Whether a request is
// answered here, forwarded or refused is the replica's decision, and what it means is the state machine's.
//
// # Adding a call
//
// A handler that had to remember each check would sooner or later forget one, and let a stranger in. So handlers
// do not check. Each method has a row in methods.go, door.go applies it, and a method with no row stops the start.
// The row says who may call the method, which rate limit counts it, whether it needs the replica's data, whether
// clients send it again after a refusal, and under which topic its changes are logged. README.md has the steps.
//
// # Invariants
//
//  1. Errors are gRPC statuses with etcd's exact messages, which clients match on.
//  2. A request that reads or changes replicated state is authorised with that
//     state. Only what concerns this replica alone is authorised here.
//  3. An idle Watch or LeaseKeepAlive stream costs no goroutine.
//  4. Reading a call's row costs no look-up and no allocation.
package api

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/activity"
	"github.com/swapline/swapline/internal/api/clients"
	"github.com/swapline/swapline/internal/api/gateway"
	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/replica"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/serve/fair"
	"github.com/swapline/swapline/internal/serve/guard"
	"github.com/swapline/swapline/internal/serve/identity"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/serve/token"
	writepath "github.com/swapline/swapline/internal/serve/write"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// messageSlack is how much larger than a write any message from a client may be, as in etcd.
const messageSlack = 512 << 10

// errDoNotResend is for npm's etcd3, which sends a write again after Unavailable and six other codes.
// Of the rest, only this one does not say that the request was refused.
var errDoNotResend = status.Error(codes.DataLoss, "swapline: the write was applied, but there is no room for its reply")

// errUnknownDoNotResend takes the place of a time-out for that client.
var errUnknownDoNotResend = status.Error(codes.DataLoss, "swapline: the write timed out, and may have been applied")

// Options describes the client side of one replica.
type Options struct {
	Replica   *replica.Replica
	Listeners []rpc.Listener
	// ClientCertAuth takes the common name of a verified certificate as a user name.
	ClientCertAuth bool
	// Outsiders names callers by their URIs and JWTs.
	Outsiders identity.Namer
	// TokenTTL is how long a token from Authenticate may be idle; zero means DefaultTokenTTL.
	TokenTTL time.Duration
	// Limits bind this replica's clients; zero means [state.DefaultLimits].
	Limits state.Limits
	// SpillDir is [rpc.Options.SpillDir].
	SpillDir string
	// KeepWatches moves no watch stream to even out the replicas.
	KeepWatches bool
	// Gateway, if set, serves the JSON gateway.
	Gateway bool
	// Access binds the gateway and /status/usage.
	Access gateway.Access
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
		HTTP: pages, Check: s.check, Observer: s.observer.ended, MaxRequest: s.limits.RequestBytes + messageSlack,
		Refusal: rpctypes.ErrGRPCRequestTooManyRequests, NotTaken: writepath.ErrGivenBack, Memory: s.replica.Memory(), SpillDir: opts.SpillDir,
		LongTokens: opts.Outsiders.JWTs != nil, Retire: s.streams.retire, ErrorTrailers: clientwire.MarkRefusal,
		Burst: s.gather, Throttle: s.replica.Throttle(), Logger: opts.Logger, Metrics: opts.Metrics,
	})
	if err != nil {
		return err
	}
	s.register(front)
	drains := newDrainer(s, front, pages)
	if err := s.installDoors(front, s.methods()); err != nil {
		front.Shutdown(ctx)
		return err
	}
	if opts.Gateway {
		s.mountGateway(pages, front, opts.Access)
	}
	s.mountUsage(pages, front, opts)
	opts.Logger.Debug("registered the services", "methods", front.Methods())
	reportTraffic(front, opts.Metrics)
	refusal.Report(opts.Metrics)
	defer s.observer.log.Start()()
	group, ctx := errgroup.WithContext(ctx)
	for _, listener := range opts.Listeners {
		if listener.HTTPOnly {
			listener.Listener = pagesListener{listener.Listener}
		}
		group.Go(func() error { return front.Serve(listener) })
	}
	group.Go(func() error { s.tokens.Run(ctx); return nil })
	group.Go(func() error { s.outsiders.Run(ctx); return nil })
	group.Go(func() error { drains.run(ctx); return nil })
	if !opts.KeepWatches {
		group.Go(func() error { s.balanceWatches(ctx, opts.Metrics); return nil })
	}
	s.streams.endWhenLeaderless(ctx)

	s.stopping.Store(true)
	front.Drain() // first, so that clients reopen their streams elsewhere
	s.replica.Watches().MoveAll(rpctypes.ErrGRPCStopped)
	deadline, stop := s.replica.Shutdown().Grace(drainTimeout)
	defer stop()
	defer time.AfterFunc(streamGrace, func() {
		s.streams.close()
		s.replica.Watches().MoveAll(rpctypes.ErrGRPCStopped) // those that were on their way
		for wait.Sleep(deadline, streamGrace) {
			s.streams.close()
		}
	}).Stop()
	front.Shutdown(deadline)
	err = group.Wait()
	last, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastReportTimeout)
	defer cancel()
	s.tokens.Flush(last)
	s.withdrawals.close(last)
	return err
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
	guard          *guard.Guard
	tokens         *token.Keeper
	tokenTTL       time.Duration
	limits         state.Limits
	clientCertAuth bool
	outsiders      identity.Namer
	streams        *streams
	breakers       clients.Breakers
	withdrawals    *withdrawals
	observer       observer
	stopping       atomic.Bool
	log            *slog.Logger
}

func newServer(opts Options) *server {
	s := &server{
		replica:        opts.Replica,
		reads:          opts.Replica.Reads(),
		guard:          opts.Replica.Guard(),
		tokens:         opts.Replica.NewTokenKeeper(opts.TokenTTL),
		tokenTTL:       opts.TokenTTL,
		limits:         cmp.Or(opts.Limits, state.DefaultLimits),
		clientCertAuth: opts.ClientCertAuth,
		streams:        newStreams(opts.Replica, opts.Outsiders),
		outsiders:      opts.Outsiders,
		log:            opts.Logger,
		observer:       observer{activity.NewLog(opts.Logger), opts.ClientCertAuth, opts.Outsiders, opts.Replica.PinLocal},
	}
	s.withdrawals = newWithdrawals(s)
	s.tokens.KeepHeld(s.streams.watchTokens)
	return s
}

// register adds the services. Each of their methods needs a row in methods.go.
func (s *server) register(registrar *rpc.Server) {
	pb.RegisterKVServer(registrar, kvService{server: s})
	pb.RegisterWatchServer(registrar, watchService{server: s})
	pb.RegisterLeaseServer(registrar, leaseService{server: s})
	pb.RegisterClusterServer(registrar, clusterService{server: s})
	pb.RegisterMaintenanceServer(registrar, maintenanceService{server: s})
	registrar.RegisterService(s.upgradeService(), s)
	registrar.RegisterService(s.migrationService(), s)
	logins := newAuthService(s)
	adminService{s, logins.gate}.register(registrar)
	pb.RegisterAuthServer(registrar, logins)
	s.registerLocks(registrar)
	grpc_health_v1.RegisterHealthServer(registrar, healthService{server: s, lookouts: newLookouts()})
}

// gather has the requests of one burst share their batches.
func (s *server) gather(burst func()) { s.replica.Writes().Gather(func() { s.reads.Gather(burst) }) }

// A response is a reply of the state machine, whose header has only its revision.
type response interface {
	proto.Message
	GetHeader() *pb.ResponseHeader
}

func query[R response](ctx context.Context, s *server, request proto.Message, consistency read.Consistency) (none R, _ error) {
	if err := s.limits.Validate(request); err != nil {
		return none, err
	}
	reply, err := s.reads.Read(memory.WithClaim(ctx, rpc.StreamOf(ctx).Claim()), s.credential(ctx), request, consistency)
	return signed[R](s, reply, err)
}

// A committer carries out a write that the guard has admitted.
type committer func(context.Context, state.Credential, proto.Message) (proto.Message, error)

func write[R response](ctx context.Context, s *server, request proto.Message) (R, error) {
	return writeWith[R](ctx, s, request, s.commitRequest)
}

func writeWith[R response](ctx context.Context, s *server, request proto.Message, commit committer) (none R, _ error) {
	if err := s.limits.Validate(request); err != nil {
		return none, err
	}
	if proto.Size(request) > s.limits.RequestBytes {
		return none, rpctypes.ErrGRPCRequestTooLarge
	}
	if err := s.awaitToken(ctx); err != nil {
		return none, err
	}
	call := rpc.StreamOf(ctx)
	paced := memory.WithClaim(batch.WithPace(ctx, paceOf(call)), call.Claim())
	reply, err := s.commit(paced, doorOf(call).rate, s.credential(ctx), request, commit)
	s.observer.wrote(call, request, reply, err)
	if clients.Of(call).ResendsWrites {
		if state.ReplyWasDropped(err) {
			return none, errDoNotResend
		} else if errors.Is(err, rpctypes.ErrGRPCTimeout) {
			return none, errUnknownDoNotResend
		}
		call.IfReplyIsDropped(errDoNotResend)
	}
	return signed[R](s, reply, err)
}

// commit takes a client's write past the guard, and through the log.
func (s *server) commit(
	ctx context.Context, rate rate, c state.Credential, request proto.Message, commit committer,
) (proto.Message, error) {
	user, err := s.guard.Admit(ctx, c, request, rate != noRate)
	if err != nil {
		return nil, err
	}
	reply, err := commit(fair.WithUser(ctx, user), c, request)
	s.guard.End(user, err)
	return reply, err
}

func signed[R response](s *server, reply proto.Message, err error) (none R, _ error) {
	if err != nil {
		return none, refusal.AsStatus(err)
	}
	typed := reply.(R)
	s.sign(typed.GetHeader())
	return typed, nil
}

// sign names this replica in a header, even if a peer gave the answer. Every reply
// passes through it, so it is also where its revision becomes part of the present.
func (s *server) sign(header *pb.ResponseHeader) {
	header.ClusterId, header.MemberId, header.RaftTerm = s.replica.Self().Identity()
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
