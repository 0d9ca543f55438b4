package api

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/cluster/region"
	"github.com/swapline/swapline/internal/replica"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
)

func (s adminService) region(ctx context.Context, order admin.RegionOrder) (report region.Report, _ error) {
	caller, err := s.callerOf(ctx, order)
	if err == nil {
		report, err = s.replica.Regions().Order(ctx, caller, order.Order)
	}
	return report, replica.AsStatus(err)
}

// callerOf checks an order's password by this replica's own file. That holds for the one call.
func (s adminService) callerOf(ctx context.Context, order admin.RegionOrder) (state.Credential, error) {
	presented := s.credential(ctx)
	if err := s.replica.Regions().Prepare(order.Verb); err != nil || order.User == "" {
		return presented, err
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
