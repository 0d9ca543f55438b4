package api

import (
	"context"
	"encoding/json"
	"net/http"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/serve/lease"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

const (
	drainServiceName = "swapline.Drain"
	// BeginDrain is the method behind `swapline drain`. It takes the Duration over which to move clients, and returns an Empty at once.
	BeginDrain = "/" + drainServiceName + "/Begin"
	// DrainPath has a [DrainState] in JSON. A drained replica takes no more gRPC connections.
	DrainPath = "/drain"
)

// DrainState says how far a drain has got.
type DrainState struct {
	Begun bool `json:"begun"`
	// Obstacle says why the replica is not safe to stop. Before a drain, it is set only if none can begin.
	Obstacle string `json:"obstacle,omitempty"`
}

// A drainer sends a replica's clients elsewhere, ahead of a stop. Only a restart brings them back.
type drainer struct {
	*server
	front        *rpc.Server
	asked        chan time.Duration
	begun, moved atomic.Bool
	// tried is set once a voter whose disk has hung would have been found unfit.
	tried atomic.Bool
}

func newDrainer(s *server, front *rpc.Server, pages *http.ServeMux) *drainer {
	d := &drainer{server: s, front: front, asked: make(chan time.Duration, 1)}
	front.RegisterService(&grpc.ServiceDesc{ServiceName: drainServiceName, Methods: []grpc.MethodDesc{{MethodName: "Begin", Handler: d.begin}}}, d)
	pages.Handle(DrainPath, onlyGet(func(w http.ResponseWriter, _ *http.Request) {
		body, _ := json.Marshal(d.state()) // its fields always encode
		respond(w, http.StatusOK, "application/json", string(body))
	}))
	return d
}

func checkDrainTime(over *durationpb.Duration) error {
	if over.AsDuration() < 0 || over.AsDuration() > MaxDrainTime {
		return status.Errorf(codes.InvalidArgument, "swapline: clients can be moved over at most %v", MaxDrainTime)
	}
	return nil
}

func (d *drainer) begin(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
	var over durationpb.Duration
	if err := decode(&over); err != nil {
		return nil, err
	}
	if d.begun.Load() {
		return new(emptypb.Empty), nil
	}
	if obstacle := d.replica.Duties().TakeTurn(ctx); obstacle != "" {
		return nil, status.Error(codes.FailedPrecondition, "swapline: "+obstacle)
	}
	if !d.begun.Swap(true) {
		d.observer.ordered(rpc.StreamOf(ctx), "drain", nil)
		d.asked <- over.AsDuration()
	}
	return new(emptypb.Empty), nil
}

func (d *drainer) state() DrainState {
	switch {
	case !d.begun.Load():
		return DrainState{Obstacle: d.replica.Duties().Vital()}
	case !d.moved.Load():
		return DrainState{Begun: true, Obstacle: "its clients are still moving"}
	case !d.tried.Load():
		return DrainState{Begun: true, Obstacle: "the other voters' disks are being tried"}
	}
	return DrainState{Begun: true, Obstacle: d.replica.Duties().Left()}
}

// run drains the replica once that is asked for, unless ctx ends first.
func (d *drainer) run(ctx context.Context) {
	select {
	case <-ctx.Done():
	case over := <-d.asked:
		d.log.Info("draining", "over", over)
		go d.tryDisks()
		d.replica.Census().SayFarewell(ctx)
		d.stopping.Store(true)
		d.replica.Shutdown().HandOver()
		d.front.Dismiss(ctx, over, d.streams.sendAway)
		// What is left after that, such as a wait for a lock, fares as at any stop.
		for began := time.Now(); d.front.Calls() > 0 && time.Since(began) < drainTimeout && wait.Sleep(ctx, drainPoll); {
			d.front.Dismiss(ctx, 0, d.streams.sendAway)
		}
		d.moved.Store(true)
		d.log.Info("drained of clients")
	}
}

// tryDisks gives the voters an entry to save, since a hung disk shows only when it has work. It renews a lease that cannot exist.
func (d *drainer) tryDisks() {
	if d.replica.Duties().Votes() {
		_, _, _ = d.replica.Renewer().Await(lease.Caller{Patience: leastRenewalTime}, []state.KeepAlive{{}}) // whatever fails it is an obstacle too
		time.Sleep(health.StallNotice)
	}
	d.tried.Store(true)
}

// checkNotLeaving fails /readyz, so that load balancers send nobody.
func (s *server) checkNotLeaving() error {
	if s.stopping.Load() {
		return rpctypes.ErrGRPCStopped
	}
	return nil
}
