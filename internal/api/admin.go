package api

import (
	"context"
	"encoding/json"
	"log/slog"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/activity"
	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/replica"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/quota"
)

// adminService serves the calls that etcd lacks.
type adminService struct{ *server }

func (s adminService) register(registrar *rpc.Server) {
	registrar.RegisterService(admin.Service(
		admin.Top.Handle(newSampler(s.server, registrar).top),
		admin.RevisionAt.Handle(s.revisionAt),
		admin.ChangeQuota.Handle(s.changeQuota),
		admin.ListQuotas.Handle(s.listQuotas),
		admin.HoldLeases.Handle(s.holdLeases),
		admin.ReleaseLeases.Handle(s.releaseLeases),
	), s)
}

func (s adminService) commit(ctx context.Context, command state.Command, logged ...slog.Attr) (admin.None, error) {
	err := replica.AsStatus(s.replica.Writes().Commit(ctx, command))
	s.observer.changed(activity.Accounts, rpc.StreamOf(ctx), err, logged...)
	return admin.None{}, err
}

func (s adminService) changeQuota(ctx context.Context, change quota.Change) (admin.None, error) {
	if err := change.Validate(); err != nil {
		return admin.None{}, err
	}
	described, _ := json.Marshal(change) // it came as JSON
	return s.commit(ctx, state.ChangeQuota(s.credential(ctx), change), clipped("change", described))
}

func (s adminService) listQuotas(ctx context.Context, _ admin.None) (json.RawMessage, error) {
	if s.replica.Version() < state.GuardsSince { // a peer might not know the request
		return nil, state.ErrNotUpgraded
	}
	reply, err := s.reads.Read(memory.WithClaim(ctx, rpc.StreamOf(ctx).Claim()), s.credential(ctx), state.ListQuotas(), read.Linearizable)
	if err != nil {
		return nil, replica.AsStatus(err)
	}
	return state.QuotaReport(reply), nil
}

func (s adminService) holdLeases(ctx context.Context, d time.Duration) (admin.None, error) {
	if err := state.CheckHold(d); err != nil {
		return admin.None{}, status.Error(codes.InvalidArgument, "swapline: "+err.Error())
	}
	return s.commit(ctx, state.HoldLeases(s.credential(ctx), d), slog.String("for", d.String()))
}

func (s adminService) releaseLeases(ctx context.Context, _ admin.None) (admin.None, error) {
	return s.commit(ctx, state.HoldLeases(s.credential(ctx), 0))
}

func (s adminService) revisionAt(ctx context.Context, moment admin.Moment) (found admin.RevisionSample, err error) {
	if err := s.reads.Authorizer().MayObserve(ctx, s.credential(ctx)); err != nil {
		return found, replica.AsStatus(err)
	}
	when := moment.Time
	if when.IsZero() {
		when = time.Now().Add(-moment.Ago)
	}
	if when.After(time.Now()) {
		return found, status.Error(codes.OutOfRange, "swapline: that time is still to come")
	}
	found.Time, found.Revision, err = s.replica.Times().RevisionAt(ctx, when)
	return found, err
}
