package api

// This file serves the calls behind `swapline access`.

import (
	"context"
	"log/slog"

	"github.com/swapline/swapline/internal/activity"
	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
)

func (s adminService) changeRule(ctx context.Context, c auth.RuleChange) (admin.None, error) {
	return s.order(ctx, state.ChangeRule(s.credential(ctx), c), slog.Bool("remove", c.Remove),
		activity.Clipped("role", c.Role), activity.Clipped(string(c.Kind), c.Text),
		slog.String("permission", c.Permission))
}

func (s adminService) listRules(ctx context.Context, name string) (auth.RuleList, error) {
	view := s.replica.PinLocal()
	version, err := state.ClusterVersion(view)
	view.Release()
	if err != nil || version < compat.Sixth { // a peer may not know the request
		return auth.RuleList{}, state.ErrNotUpgraded
	}
	ctx = memory.WithClaim(ctx, rpc.StreamOf(ctx).Claim())
	reply, err := s.reads.Read(ctx, s.credential(ctx), state.ListRules(name), read.Linearizable)
	if err != nil {
		return auth.RuleList{}, refusal.AsStatus(err)
	}
	return state.RuleList(reply)
}
