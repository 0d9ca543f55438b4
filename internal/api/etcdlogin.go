package api

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/refusal"
)

var errPasswordBehind = status.Error(codes.Unavailable, "this password has yet to be copied from etcd")

// checkCurrentPassword is checkPassword, but lets etcd judge first while a migration may lack a change of passwords.
func (s authService) checkCurrentPassword(ctx context.Context, login *pb.InternalAuthenticateRequest) (*pb.AuthenticateResponse, error) {
	accepted, err := s.askEtcd(ctx, login)
	if err != nil {
		return nil, err
	}
	reply, err := s.checkPassword(ctx, login)
	if accepted && errors.Is(err, rpctypes.ErrGRPCAuthFailed) {
		return nil, errPasswordBehind
	}
	return reply, err
}

// askEtcd passes over a client that has a live token. It gains nothing by a login, and its keep-alives may be waiting for one.
func (s authService) askEtcd(ctx context.Context, login *pb.InternalAuthenticateRequest) (accepted bool, _ error) {
	if !s.replica.Migration().Active() || s.replica.Version() < compat.Fifth {
		return false, nil
	}
	// A login with no name costs no hash, and is refused only if the leader has to pass it on.
	if _, err := s.replica.Migration().CheckLogin(ctx, new(pb.InternalAuthenticateRequest)); !errors.Is(err, rpctypes.ErrGRPCAuthFailed) {
		return false, err
	}
	if attempt, _, _ := s.beginLogin(ctx, login); attempt.Held != "" {
		return false, nil
	}
	err := s.gate.CheckBy(ctx, login.Name, func(ctx context.Context) (err error) {
		accepted, err = s.replica.Migration().CheckLogin(ctx, login)
		return err
	})
	return accepted, refusal.AsStatus(err)
}
