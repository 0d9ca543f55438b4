package api

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/cluster/region"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
)

var errMigrating = status.Error(codes.FailedPrecondition, "swapline: finish the migration from etcd first")

// A promotion would choose between the histories, and by the users in a file that may be the wrong one.
var errPromotionInConflict = status.Error(codes.FailedPrecondition,
	"swapline: replicas have different histories, so this region cannot be promoted. "+
		"Choose one with `swapline resume` on a voter or, if the voters are gone, "+
		"restore from a standby replica's file: "+
		`see "A forced promotion does not finish" in docs/operate/standby-region.md`)

func (s adminService) region(ctx context.Context, order admin.RegionOrder) (report region.Report, _ error) {
	if err := s.mayOrder(ctx, order); err != nil {
		return report, refusal.AsStatus(err)
	}
	report, err := s.replica.Regions().Obey(ctx, order.Order)
	if order.Verb != region.Status && !order.DryRun {
		s.observer.ordered(rpc.StreamOf(ctx), string(order.Verb), err)
	}
	return report, refusal.AsStatus(err)
}

// mayOrder goes by this replica's own file, since some orders are for a cluster without a leader.
func (s adminService) mayOrder(ctx context.Context, order admin.RegionOrder) error {
	presented := s.credential(ctx)
	if s.replica.Self().Blank() { // a blank file has no users, and would let anybody
		if why := s.replica.Regions().AwaitsFounders(); why != "" {
			return status.Error(codes.Unavailable, "swapline: "+why)
		}
		return read.ErrBehind
	}
	if order.Verb.NeedsLeader() {
		if err := s.replica.Self().Current(read.Linearizable); errors.Is(err, rpctypes.ErrGRPCTimeout) {
			return read.ErrBehind // a timeout would leave the order in doubt
		} else if err != nil {
			return err
		}
	}
	caller, err := s.callerOf(ctx, presented, order)
	if err != nil {
		return err
	}
	if err := s.reads.MayAdministerHere(ctx, caller); err != nil {
		return err
	}
	if order.Verb == region.Register && s.replica.Migration().Active() {
		return errMigrating
	}
	return nil
}

// callerOf checks an order's password by this replica's own file. That holds for the one call.
func (s adminService) callerOf(ctx context.Context, presented state.Credential, order admin.RegionOrder) (state.Credential, error) {
	if order.User == "" {
		return presented, nil
	}
	view := s.replica.PinLocal()
	attempt, err := auth.BeginLogin(view, presented, &pb.InternalAuthenticateRequest{Name: order.User, Password: string(order.Password)})
	if view.Release(); errors.Is(err, rpctypes.ErrGRPCAuthNotEnabled) {
		return presented, nil
	} else if err != nil {
		return presented, err
	}
	return auth.Present("", order.User), s.gate.Check(ctx, order.User, attempt)
}
