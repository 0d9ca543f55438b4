package replica

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/serve/guard"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/state"
)

func (r *Replica) wireGuard() {
	try := func(ctx context.Context, c state.Credential, req proto.Message) error {
		if r.migration.Active() { // etcd decides
			return nil
		}
		_, err := r.reads.Read(ctx, c, req, read.Linearizable)
		return err
	}
	r.guard = guard.New(guard.Options{Pin: r.PinLocal, Try: try, Partial: r.Partial(), Metrics: r.config.Metrics})
	observer{r}.reloadGuard()
}

func (o observer) reloadGuard() {
	view := o.PinLocal()
	defer view.Release()
	if err := o.guard.Reload(view); err != nil {
		o.stop(err)
	}
}

// Guard keeps this replica's users from harming each other.
func (r *Replica) Guard() *guard.Guard { return r.guard }
