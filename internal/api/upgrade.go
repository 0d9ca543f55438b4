package api

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/state"
)

const upgradeServiceName = "swapline.Upgrade"

// The methods behind `swapline upgrade`. Each takes an Empty, and returns the cluster's version as a UInt32Value.
const (
	HoldUpgrade   = "/" + upgradeServiceName + "/Hold"
	FinishUpgrade = "/" + upgradeServiceName + "/Finish"
)

func (s *server) upgradeService() *grpc.ServiceDesc {
	return &grpc.ServiceDesc{ServiceName: upgradeServiceName, Methods: []grpc.MethodDesc{
		{MethodName: "Hold", Handler: s.steering(s.replica.Upgrade().Hold)},
		{MethodName: "Finish", Handler: s.steering(s.replica.Upgrade().Finish)},
	}}
}

func (s *server) steering(step func(context.Context, state.Credential) (compat.Version, error)) grpc.MethodHandler {
	return func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		if err := decode(new(emptypb.Empty)); err != nil {
			return nil, err
		}
		version, err := step(ctx, s.credentialOf(rpc.StreamOf(ctx)))
		s.observer.changed(rpc.StreamOf(ctx), err)
		return wrapperspb.UInt32(uint32(version)), err
	}
}
