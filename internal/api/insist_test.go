package api

import (
	"errors"
	"testing"
	"testing/synctest"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/cluster/health"
)

func TestOnlyAReplicaThatMayYetAnswerInsists(t *testing.T) {
	for _, c := range []struct {
		reason health.Reason
		err    error
		want   int
	}{
		{health.Healthy, nil, 1},
		{health.Healthy, rpctypes.ErrGRPCAuthFailed, 1},
		{health.Healthy, rpctypes.ErrGRPCRequestTooManyRequests, 1},
		{health.Healthy, rpctypes.ErrGRPCTimeout, insistTries},
		{health.Searching, rpctypes.ErrGRPCTimeout, insistTries},
		{health.Partitioned, rpctypes.ErrGRPCTimeout, 1},
		{health.Retiring, rpctypes.ErrGRPCTimeout, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			verdict, tries := new(health.Verdict), 0
			verdict.Reason = c.reason
			got, err := insist(t.Context(), func() *health.Verdict { return verdict }, func() (int, error) { tries++; return tries, c.err })
			if got != c.want || !errors.Is(err, c.err) {
				t.Errorf("%v with %v: %d tries ended in %v, want %d", c.reason, c.err, got, err, c.want)
			}
		})
	}
}
