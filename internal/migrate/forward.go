package migrate

// This file has what the leader does for clients until the cut.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/migrate/etcd"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/wait"
)

var (
	// ErrOver means that etcd did nothing, and that this cluster has taken over.
	ErrOver = status.Error(codes.Aborted, "swapline: the migration is over")
	// ErrCopying refuses a client.
	ErrCopying = status.Error(codes.Unavailable, "swapline: this cluster is still copying from etcd")
	// ErrDiverged refuses every client for good.
	ErrDiverged = status.Error(codes.Unavailable,
		"swapline: etcd has gone back to an earlier state, as after a restore, or that cannot be ruled out. "+
			"So this cluster follows it no more: move the clients to etcd, and begin again with empty replicas")
	// etcd would drop the hash, and give the user an empty password.
	errHash    = status.Error(codes.FailedPrecondition, "swapline: this cluster follows an etcd, which takes a password and not its hash")
	errLockOut = status.Error(codes.FailedPrecondition, "swapline: this could lock the cluster out of the etcd that it follows: do it after the cut")
)

// A proxy has etcd decide this cluster's requests, until the cut.
type proxy struct {
	*mirror
	leases   *leaseCopier
	accounts *accountCopier
	// missed is the last of etcd's revisions for which keep-alives have waited in vain.
	missed atomic.Int64
}

// Index returns one at which the mirror has every write, and every change of rights, that etcd acknowledged
// before the call.
func (p *proxy) Index(ctx context.Context) (uint64, error) {
	switch p.record.Load().Phase {
	case state.Migrated:
		return p.mark().Index, nil
	case state.Following, state.Cutting:
		if err := p.awaitKeysAndRights(ctx); err != nil {
			return 0, unavailable(err)
		}
		return p.mark().Index, nil
	default:
		return 0, cmp.Or(p.refusal(), ErrCopying)
	}
}

// awaitKeysAndRights asks etcd both questions at once, since a read has little time.
func (p *proxy) awaitKeysAndRights(ctx context.Context) error {
	var rights errgroup.Group
	rights.Go(func() error { return p.accounts.awaitRights(ctx) })
	_, err := p.awaitEtcd(ctx)
	return cmp.Or(err, rights.Wait())
}

func unavailable(why error) error {
	return status.Error(codes.Unavailable, "swapline: this cluster follows an etcd: "+status.Convert(why).Message())
}

// Forward has etcd carry out a client's write, or answer its question about leases. The mirror
// decides who may do what, since etcd does not know the client's token. The result's error may be ErrOver.
func (p *proxy) Forward(ctx context.Context, c state.Credential, request proto.Message) state.Result {
	if login, ok := request.(*pb.InternalAuthenticateRequest); ok {
		return p.accounts.checkLogin(ctx, login)
	}
	reply, err := p.send(ctx, c, request)
	if err != nil {
		return state.Result{Err: err}
	}
	header := reply.GetHeader()
	mark, err := p.awaitRevision(ctx, header.GetRevision())
	if err != nil || header == nil || p.copyEffect(ctx, request, reply) != nil {
		return state.Result{Err: route.ErrUnknown}
	}
	return state.Result{Index: mark.Index, Revision: header.Revision, Reply: reply}
}

// send sends a request again only if a fence has refused it.
func (p *proxy) send(ctx context.Context, c state.Credential, request proto.Message) (etcd.Reply, error) {
	for {
		if err := p.admit(ctx, c, request); err != nil {
			return nil, err
		}
		if p.mayLockOut(request) {
			return nil, errLockOut
		}
		if err := checkNewName(request); err != nil {
			return nil, err
		}
		if err := p.awaitCertainty(ctx); err != nil {
			return nil, unavailable(err)
		}
		before := p.mark().Revision
		reply, err := p.call(ctx, c, request)
		switch {
		case errors.Is(err, rpctypes.ErrGRPCNoSpace) && p.mayHaveMade(ctx, request, before):
			return nil, route.ErrUnknown
		case !errors.Is(err, rpctypes.ErrGRPCCorrupt):
			return reply, outcome(err)
		case p.record.Load().Phase == state.Following && !wait.Sleep(ctx, retryPause): // a failed cut's fence is about to be lifted
			if p.lifted.Load() < p.record.Load().Cuts {
				return nil, unavailable(errors.New("the fence of a failed cut has yet to be lifted"))
			}
			return nil, err
		}
	}
}

// mayHaveMade reports whether etcd may have carried out a request since a revision. It makes those that take it
// past its quota, and gives them the error of those that it refuses.
func (p *proxy) mayHaveMade(ctx context.Context, request proto.Message, since int64) bool {
	if grant, ok := request.(*pb.LeaseGrantRequest); ok && grant.ID != 0 {
		ttls, _, err := p.etcd.GrantedTTLs(ctx, []int64{grant.ID})
		return err != nil || ttls[0] > 0
	}
	revision, err := p.etcd.Revision(ctx)
	return err != nil || revision != since
}

// call answers for the fence once a cut has begun, and until the fence of a failed cut is lifted.
func (p *proxy) call(ctx context.Context, c state.Credential, request proto.Message) (etcd.Reply, error) {
	if r := p.record.Load(); r.Phase != state.Following || p.lifted.Load() < r.Cuts {
		return nil, rpctypes.ErrGRPCCorrupt
	}
	if question, ok := request.(*pb.LeaseTimeToLiveRequest); ok {
		return p.etcd.TimeToLive(ctx, question)
	}
	ended := p.ownCalls.begin(request)
	reply, err := etcd.CallFor[etcd.Reply](ctx, p.etcd, request, func() error { return p.checkRights(ctx, c, request) })
	ended(err)
	return reply, err
}

// mayLockOut reports whether a request changes how this cluster must log in to etcd. Without a login, no keep-alive gets there.
func (p *proxy) mayLockOut(request proto.Message) bool {
	own, certified := p.opts.Source.User, p.opts.Source.CertifiedUser
	switch request := request.(type) {
	case *pb.AuthEnableRequest:
		return !etcd.Authenticates(p.record.Load().Rights)
	case *pb.AuthUserChangePasswordRequest:
		return request.Name == own
	case *pb.AuthUserDeleteRequest:
		return request.Name == cmp.Or(own, certified)
	case *pb.AuthUserRevokeRoleRequest:
		return request.Name == cmp.Or(own, certified) && request.Role == "root"
	}
	return false
}

// checkNewName refuses a user or role that etcd would take, and the mirror could not.
func checkNewName(request proto.Message) error {
	user, _ := request.(*pb.AuthUserAddRequest)
	role, _ := request.(*pb.AuthRoleAddRequest)
	name := cmp.Or(user.GetName(), role.GetName())
	if err := auth.CheckImportedName([]byte(name)); err != nil && name != "" {
		return status.Error(codes.InvalidArgument, "swapline: "+err.Error())
	}
	return nil
}

// outcome turns the error of a call to etcd into etcd's answer, a refusal, or an unknown outcome.
func outcome(err error) error {
	switch code := status.Code(err); {
	case errors.Is(err, etcd.ErrNotSent):
		return unavailable(err)
	case errors.Is(err, rpctypes.ErrGRPCNoLeader):
		return err
	case slices.Contains([]codes.Code{codes.Unavailable, codes.Canceled, codes.DeadlineExceeded, codes.Unknown, codes.Internal}, code):
		return route.ErrUnknown
	}
	return err
}

// admit waits out a cut, and returns why the request must not go to etcd.
func (p *proxy) admit(ctx context.Context, c state.Credential, request proto.Message) error {
	switch request := request.(type) {
	case *pb.LeaseTimeToLiveRequest, *pb.LeaseLeasesRequest: // no fence would tell a deposed leader of the cut
		if p.catchUp(ctx) != nil {
			return rpctypes.ErrGRPCNotLeader
		}
	case interface{ GetHashedPassword() string }:
		if request.GetHashedPassword() != "" && p.Active() {
			return errHash
		}
	case *pb.LeaseGrantRequest:
		chosen := func(r *state.Migration) error { r.ChosenIDs = r.Mirrors(); return nil }
		if request.ID != 0 && !p.record.Load().ChosenIDs && p.update(ctx, chosen) != nil {
			return rpctypes.ErrGRPCNotLeader
		}
	}
	p.awaitRecord(ctx, func(r state.Migration) bool { return r.Phase != state.Cutting })
	switch phase := p.record.Load().Phase; {
	case phase == state.Migrated:
		return ErrOver
	case ctx.Err() != nil:
		return refusal.TooMany(refusal.CutOver)
	case phase != state.Following && phase != state.Cutting:
		return cmp.Or(p.refusal(), ErrCopying)
	}
	return p.checkRights(ctx, c, request)
}

// checkRights goes by every change of users and roles that etcd made before the call.
func (p *proxy) checkRights(ctx context.Context, c state.Credential, request proto.Message) error {
	switch err := p.accounts.awaitRights(ctx); {
	case err != nil:
		return unavailable(err)
	case p.authorize(c, request) == nil:
		return nil
	case p.catchUp(ctx) != nil: // a denial is final, and a new leader may lack the login
		return rpctypes.ErrGRPCNotLeader
	}
	return p.authorize(c, request)
}

func (p *proxy) authorize(c state.Credential, request proto.Message) error {
	view := p.pin()
	defer view.Release()
	return state.Authorize(view, c, request)
}

// copyEffect returns once the mirror has what a request has changed besides keys, and etcd's leader has a revocation.
func (p *proxy) copyEffect(ctx context.Context, request proto.Message, reply etcd.Reply) error {
	if granted, ok := reply.(*pb.LeaseGrantResponse); ok {
		return p.leases.copyLease(ctx, granted.ID, granted.TTL)
	}
	if compaction, ok := request.(*pb.CompactionRequest); ok {
		return p.compact(ctx, compaction.Revision)
	}
	if revocation, ok := request.(*pb.LeaseRevokeRequest); ok {
		// The leader of etcd 3.7 renews a lease until it has applied the revocation itself. It answers this only then.
		ttls, _, err := p.etcd.GrantedTTLs(ctx, []int64{revocation.ID})
		if err != nil {
			return err
		}
		return p.leases.copyLease(ctx, revocation.ID, ttls[0])
	}
	if !strings.HasPrefix(string(proto.MessageName(request).Name()), "Auth") {
		return nil
	}
	_, hasPassword := request.(interface{ GetPassword() string })
	return p.accounts.awaitCopy(ctx, hasPassword)
}
