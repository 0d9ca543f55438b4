package migrate

// etcd has no watch for its users and roles, only a count of their changes: the stamp. So the leader asks for that,
// and waits until the mirror has the rights of that stamp, at three points:
//
//   - before it passes a request on to etcd;
//   - in each round of linearizable reads;
//   - before it stores changes of keys, which covers watches and serializable reads.
//
// Only a snapshot says whose password has changed, so they may wait for that too: see unexplained.go.

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/migrate/etcd"
	"github.com/swapline/swapline/internal/state"
)

type stampAnswer struct {
	stamp uint64
	err   error
}

// stamp returns one that covers every change of users and roles that etcd made before the call. Each question is a commit of etcd's, so callers share it.
func (a *accountCopier) stamp(ctx context.Context) (uint64, error) {
	answered := make(chan stampAnswer, 1)
	a.askers.Add(batch.Prompt, answered)
	select {
	case answer := <-answered:
		return answer.stamp, answer.err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// askStamp does not wait long for its first question, which etcd drops if its leader fails.
func (a *accountCopier) askStamp(askers []chan stampAnswer, _ batch.Info) {
	var answer stampAnswer
	for _, limit := range []time.Duration{firstStampLimit, lookLimit} {
		ctx, cancel := context.WithTimeout(context.Background(), limit)
		answer.stamp, answer.err = a.etcd.Stamp(ctx)
		if cancel(); answer.err == nil || !errors.Is(ctx.Err(), context.DeadlineExceeded) {
			break
		}
	}
	for _, answered := range askers {
		answered <- answer
	}
}

// awaitRights returns nil once the mirror grants nothing that etcd revoked before the call, or the cut has been made.
func (a *accountCopier) awaitRights(ctx context.Context) error {
	if !a.mayAuthenticate() {
		return nil
	}
	stamp, err := a.stamp(ctx)
	if err == nil {
		err = a.awaitStamps(ctx, func(r state.Migration) bool {
			return r.Rights >= stamp || !etcd.Authenticates(stamp) && !etcd.Authenticates(r.Rights)
		})
	}
	if !a.Active() {
		return nil
	}
	return err
}

// mayAuthenticate is false if this cluster has no user in etcd, and so would get no answers with authentication on.
func (a *accountCopier) mayAuthenticate() bool {
	return a.opts.Source.User != "" || a.hasAccounts() && (a.opts.Source.CertifiedUser != "" || etcd.Authenticates(a.record.Load().Rights))
}

// checkLogin has etcd judge a password, unless the mirror has all of etcd's. A login with no name only asks whether it has.
// The result has a reply if it has not, and an index at which the mirror has the passwords that it has now.
func (a *accountCopier) checkLogin(ctx context.Context, login *pb.InternalAuthenticateRequest) state.Result {
	if a.catchUp(ctx) != nil {
		return state.Result{Err: rpctypes.ErrGRPCNotLeader}
	} else if !a.Active() {
		return state.Result{Err: ErrOver}
	}
	var result state.Result
	stamp, err := a.stamp(ctx)
	if err == nil && a.record.Load().Passwords < stamp {
		if result.Reply = new(pb.AuthenticateResponse); login.Name != "" { // etcd's token stays here
			_, err = etcd.Call[etcd.Reply](ctx, a.etcd, &pb.AuthenticateRequest{Name: login.Name, Password: login.Password})
		}
	}
	if result.Index, result.Err = a.mark().Index, outcome(err); !a.Active() {
		result.Err = ErrOver
	}
	return result
}
