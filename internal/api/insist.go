package api

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/wait"
)

// So many read rounds outlast an election. They are counted and not timed, so that a pause of this process uses up only one.
const insistTries = 10

// insist repeats a read for a call that etcd's clients do not send again, such as a login. A round gives up
// within the 500 ms of a read of one key, so a short pause of the leader would otherwise fail the call.
// An overloaded replica does not insist, nor one whose clients would do better at another.
func insist[R any](ctx context.Context, verdict func() *health.Verdict, read func() (R, error)) (R, error) {
	for tries := 1; ; tries++ {
		reply, err := read()
		if status.Code(err) != codes.Unavailable || tries == insistTries ||
			verdict().ForCall(health.Unrepeated) == health.Redirect || !wait.Sleep(ctx, insistPause) {
			return reply, err
		}
	}
}
