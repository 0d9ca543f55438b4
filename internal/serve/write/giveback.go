package write

// A replica that must stop cannot always wait for a job. The writes that wait behind it would be left in doubt.
// So their calls to the leader are ended, the log decides as after any lost reply, and their clients can ask elsewhere.

import (
	"context"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// ErrGivenBack ends a client's write that has had no effect, and never will.
var ErrGivenBack = status.Error(codes.Unavailable, "swapline: this replica is stopping, and the write had no effect")

// GiveBack ends the writes that wait for a job, if there is one, and all later writes of their kind.
func (p *Path) GiveBack() {
	if p.job.running() {
		p.stopKeeping()
	}
}

// whileKept returns the context for a call that forwards a batch of one lane.
func (d *delivery) whileKept(ctx context.Context) (_ context.Context, stop func()) {
	if d.writes[0].lane != ordinary {
		return ctx, func() {}
	}
	return during(ctx, d.keeping)
}

// giveBack ends a batch of one lane that is about to be forwarded, if it is no longer kept.
func (d *delivery) giveBack() {
	if len(d.writes) == 0 || d.writes[0].lane != ordinary || d.keeping.Err() == nil {
		return
	}
	for i := range d.writes {
		if w := &d.writes[i]; w.source == client {
			d.finish(w, failed(ErrGivenBack))
		} else {
			d.finish(w, failed(rpctypes.ErrGRPCNotLeader)) // so its replica sends it another way
		}
	}
	d.writes = nil
	d.deliver()
}
