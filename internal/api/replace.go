package api

import (
	"context"

	"github.com/swapline/swapline/internal/cluster/replace"
	"github.com/swapline/swapline/internal/rpc"
)

func (s adminService) replace(ctx context.Context, order replace.Order) (replace.Progress, error) {
	progress, err := s.replica.Replacements().Obey(ctx, order)
	if !order.OnlyAsk && (progress.Begun || err != nil) {
		s.observer.ordered(rpc.StreamOf(ctx), "replace "+order.Old+" with "+order.New, err)
	}
	return progress, err
}
