package migrate

import (
	"context"
	"errors"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/state"
)

// A Verb says what an operator wants.
type Verb string

// The subcommands of `swapline migrate`.
const (
	Status Verb = "status"
	Check  Verb = "check"
	Cut    Verb = "cut"
)

// An Order is an operator's request.
type Order struct {
	Verb Verb
	// IgnoreClients passes over etcd's other clients.
	IgnoreClients bool
	// MaxPause is when a cut is given up.
	MaxPause time.Duration
}

// ErrNone answers an order to a cluster that has had no migration.
var ErrNone = status.Error(codes.FailedPrecondition, "swapline: this cluster follows no etcd: start a new one with --migrate-from")

// Obey carries out an order, on the leader. A cut that has been made already is a success.
func (c *cutter) Obey(ctx context.Context, order Order) (Report, error) {
	ctx, _, end := c.inTerm(ctx)
	defer end()
	switch {
	case order.Verb != Status && order.Verb != Check && (order.Verb != Cut || order.MaxPause <= 0 || order.MaxPause > LongestPause):
		return Report{}, status.Errorf(codes.InvalidArgument, "swapline: give status, check, or cut with a --max-pause of up to %v", LongestPause)
	case c.catchUp(ctx) != nil:
		return Report{}, rpctypes.ErrGRPCNotLeader
	case !c.configured() && c.record.Load().Phase != state.Migrated:
		return Report{}, ErrNone
	case order.Verb == Status:
		return c.report(), nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.Active() {
		return c.report(), nil
	}
	var pause time.Duration
	compared, err := c.prepare(ctx, order)
	if err != nil && errors.Is(ctx.Err(), context.Canceled) {
		return Report{}, rpctypes.ErrGRPCNotLeader
	} else if err == nil && order.Verb == Cut {
		pause, err = c.cut(ctx, order)
	}
	if err != nil {
		return Report{}, status.Error(codes.FailedPrecondition, "swapline: "+plain(err))
	}
	report := c.report()
	report.Compared, report.Pause = &compared, pause
	return report, nil
}

// plain words an error for an operator.
func plain(err error) string { return strings.TrimPrefix(status.Convert(err).Message(), "swapline: ") }
