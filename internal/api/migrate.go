package api

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"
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
		report, err := s.replica.Migration().Order(ctx, s.credential(ctx), order.Value)
		return wrapperspb.Bytes(report), err
	}
	return &grpc.ServiceDesc{ServiceName: migrationServiceName, Methods: []grpc.MethodDesc{{MethodName: "Order", Handler: order}}}
}
