package write

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/serve/admit"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/store"
)

// Requests encodes clients' requests as commands, and takes them past the throttle to the Path.
type Requests struct {
	Store *store.Store
	Path  *Path
	// MayEnableAuth returns why authentication must stay off, or nil.
	MayEnableAuth func(context.Context) error
	Admission     *admit.Control
	// Throttled counts the writes that Admission refuses.
	Throttled prometheus.Counter
}

// Write commits any request that state.Apply knows, and returns its reply.
func (r *Requests) Write(ctx context.Context, c state.Credential, req proto.Message) (proto.Message, error) {
	if _, enables := req.(*pb.AuthEnableRequest); enables {
		if err := r.MayEnableAuth(ctx); err != nil {
			return nil, err
		}
	}
	command, err := r.command(c, req)
	if err != nil {
		return nil, err
	}
	if command.Grows() {
		if err := r.passThrottle(); err != nil {
			return nil, err
		}
		defer r.Admission.EndWrite()
	}
	result := r.Path.Commit(ctx, command)
	if compact, ok := req.(*pb.CompactionRequest); ok && compact.Physical && result.Err == nil {
		if r.Store.Backend.AwaitSwept(ctx, compact.Revision) != nil {
			return nil, route.ErrUnknown
		}
	}
	return result.Reply, result.Err
}

// Gather calls add, whose writes then share a batch.
func (r *Requests) Gather(add func()) { r.Path.Gather(add) }

// Start is [Requests.Write] for a put, a deletion or a transaction. It never blocks, and keeps no part
// of the request. It returns false, having done nothing, if it would have to read the file.
func (r *Requests) Start(pace batch.Pace, c state.Credential, req proto.Message, caller Caller) bool {
	command, err := r.command(c, req)
	if err != nil || command.Expands() {
		return false
	}
	if command.Grows() {
		if err := r.passThrottle(); err != nil {
			caller.Answer([]state.Result{{Err: err}})
			caller.Deliver()
			return true
		}
		caller = &throttled{caller, r.Admission}
	}
	r.Path.Submit(pace, command, caller)
	return true
}

// Commit puts an operator's command, which has no reply, through the log.
func (r *Requests) Commit(ctx context.Context, command state.Command) error {
	return r.Path.Commit(ctx, command).Err
}

// command encodes a request as the newest kind of command that the cluster knows.
func (r *Requests) command(c state.Credential, req proto.Message) (state.Command, error) {
	command, err := state.Request(c, req)
	if err == nil {
		command.Bound(r.Store.Version())
	}
	return command, err
}

// passThrottle counts a write that adds to the file, until the throttle's EndWrite, or refuses it.
func (r *Requests) passThrottle() error {
	err := r.Admission.BeginWrite()
	if err != nil {
		r.Throttled.Inc()
	}
	return err
}

// throttled is a caller whose write has passed the throttle.
type throttled struct {
	Caller
	admission *admit.Control
}

func (t *throttled) Answer(results []state.Result) {
	t.admission.EndWrite()
	t.Caller.Answer(results)
}
