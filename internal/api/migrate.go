package api

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/swapline/swapline/internal/migrate"
	"github.com/swapline/swapline/internal/rpc"
)

const migrationServiceName = "swapline.Migration"

// OrderMigration is the method behind `swapline migrate`. It takes a migrate.Order and returns a migrate.Report, each as JSON in a BytesValue.
const OrderMigration = "/" + migrationServiceName + "/Order"

func (s *server) migrationService() *grpc.ServiceDesc {
	order := func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		var order wrapperspb.BytesValue
		if err := decode(&order); err != nil {
			return nil, err
		}
		report, err := s.orderMigration(ctx, order.Value)
		if migrate.DecodeOrder(order.Value).Verb == migrate.Cut {
			s.observer.ordered(rpc.StreamOf(ctx), string(migrate.Cut), err)
		}
		return wrapperspb.Bytes(report), err
	}
	return &grpc.ServiceDesc{ServiceName: migrationServiceName, Methods: []grpc.MethodDesc{{MethodName: "Order", Handler: order}}}
}

func (s *server) orderMigration(ctx context.Context, order []byte) ([]byte, error) {
	migration := s.replica.Migration()
	err := s.insistOnCheck(ctx, func() error { return migration.MayOrder(ctx, s.credential(ctx), order) })
	if err != nil {
		return nil, err
	}
	return migration.ServeOrder(ctx, order)
}
