package api

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/storage/backend"
)

var errPasswordBehind = status.Error(codes.Unavailable, "this password has yet to be copied from etcd")

// checkCurrentPassword is checkPassword, but lets etcd judge first while a migration may lack a change of passwords.
func (s authService) checkCurrentPassword(ctx context.Context, login *pb.InternalAuthenticateRequest) (*pb.AuthenticateResponse, error) {
	passwords, err := s.replica.Migration().Passwords(ctx)
	pin, accepted := pinFunc(s.reads.PinLinearizable), false
	if passwords.Here {
		pin = func(context.Context) (*backend.View, error) { return s.replica.PinLocal(), nil }
	}
	if passwords.Lag {
		accepted, err = s.askEtcd(ctx, login, pin)
	}
	if err != nil {
		return nil, err
	}
	reply, err := s.checkPassword(ctx, login, pin)
	if accepted && errors.Is(err, rpctypes.ErrGRPCAuthFailed) {
		return nil, errPasswordBehind
	}
	return reply, err
}

// askEtcd passes over a client that has a live token. It gains nothing by a login, and its keep-alives may be waiting for one.
func (s authService) askEtcd(ctx context.Context, login *pb.InternalAuthenticateRequest, pin pinFunc) (accepted bool, _ error) {
	if attempt, _, _ := s.beginLogin(ctx, login, pin); attempt.Held != "" {
		return false, nil
	}
	leave, found := s.places.Take("")
	if !found {
		return false, refusal.TooMany(refusal.Logins)
	}
	defer leave()
	err := s.gate.CheckBy(ctx, login.Name, func(ctx context.Context) (err error) {
		accepted, err = s.replica.Migration().CheckLogin(ctx, login)
		return err
	})
	return accepted, refusal.AsStatus(err)
}
