package api

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
)

// Authenticate opens a session, which is a write and so waits for the applier. But etcd's
// Go client logs in before it opens any stream, and gives its leases up if that takes a TTL.
// So a client that has a token is first offered a way that needs no applier.
func (s authService) Authenticate(ctx context.Context, request *pb.AuthenticateRequest) (*pb.AuthenticateResponse, error) {
	held, login := s.credential(ctx), auth.Login(request, time.Now().Add(s.tokenTTL))
	if held.Token != "" {
		if reply, err := s.logInAgain(ctx, login, held); reply != nil || err != nil {
			return reply, err
		}
	}
	reply, err := s.checkPassword(ctx, func() (proto.Message, error) { return s.reads.Read(ctx, held, login, read.Linearizable) })
	if err == nil {
		reply.Token, err = s.tokens.Issue(ctx, reply.Token)
	}
	if refused(err) {
		return nil, postponeLogin(err)
	}
	return reply, err
}

// logInAgain checks the password against this replica's file, however old that is, and has
// the log confirm a token that ends with that password. If either says no, it decides nothing.
func (s authService) logInAgain(ctx context.Context, login proto.Message, held state.Credential) (*pb.AuthenticateResponse, error) {
	reply, _ := s.checkPassword(ctx, func() (proto.Message, error) { return s.reads.Inspect(ctx, login) })
	switch claim := reply.GetToken(); {
	case reply == nil:
	case !auth.NeedsSession(claim): // at cluster version 1 the claim is the token, and no keep-alive carries one
		round := s.reads.AwaitRound(batch.Prompt)
		if !s.foreseesConsent(ctx, round, trial(auth.Invalid)) && s.foreseesConsent(ctx, round, trial(state.Credential{Token: claim})) {
			return reply, nil
		}
	case s.reusable(held, claim):
		ttls, _, err := s.replica.Renewer().Await(batch.Prompt, state.Presented, []state.KeepAlive{trial(held), trial(auth.Invalid)})
		if err != nil {
			return nil, postponeLogin(err)
		}
		if ttls[0] != state.Unsettled && ttls[1] == state.Unsettled {
			reply.Token = held.Token
			return reply, nil
		}
	}
	return nil, nil
}

// trial has the log judge a credential. If an invalid one passes, authentication is off.
func trial(c state.Credential) state.KeepAlive {
	return state.KeepAlive{ID: state.NoLease, Credential: c}
}

func (s authService) reusable(held state.Credential, claim string) bool {
	view := s.replica.PinLocal()
	defer view.Release()
	return held.Reusable(view, claim)
}

// checkPassword runs a query made by [auth.Login].
func (s authService) checkPassword(ctx context.Context, query func() (proto.Message, error)) (*pb.AuthenticateResponse, error) {
	arrived := time.Now()
	if err := s.hashing.Acquire(ctx, 1); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	defer s.hashing.Release(1)
	queued := time.Since(arrived)
	reply, err := query()
	if err == nil {
		s.replica.Leases().NoteLogin(queued)
	}
	return signed[*pb.AuthenticateResponse](s.server, reply, err)
}

// postponeLogin returns the error for a login that may work later. etcd's Go client
// logs in again to resume a watch. It gives the watch up on any of etcd's own errors,
// such as "no leader" or "too many requests", and retries on this one.
func postponeLogin(why error) error {
	return status.Error(codes.Unavailable, "swapline: cannot log in now: "+status.Convert(why).Message())
}
