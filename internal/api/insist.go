package api

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/cluster/health"
)

// insist repeats a read for a call that etcd's clients do not send again, such as a login. A round gives up
// within the 500 ms of a read of one key, so a short pause of the leader would otherwise fail the call.
// An overloaded replica does not insist, nor one whose clients would do better at another.
func insist[R any](ctx context.Context, verdict func() *health.Verdict, read func() (R, error)) (reply R, err error) {
	retry(ctx, pastAnElection, func() bool {
		reply, err = read()
		return status.Code(err) != codes.Unavailable || verdict().ForCall(health.Unrepeated) == health.Redirect
	})
	return reply, err
}

// insistOnCheck repeats the check of an operator's rights. That read can outlast one round, as it does while a
// migration lists etcd's users again, and the commands do not send their orders twice.
func (s *server) insistOnCheck(ctx context.Context, check func() error) error {
	_, err := insist(ctx, s.replica.Verdict, func() (struct{}, error) { return struct{}{}, check() })
	return err
}
