package lease

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/state"
)

func TestABatchWithManyCredentialsFitsTheCallsBetweenReplicas(t *testing.T) {
	const largestCall = 16 << 20 // that package peer sends
	for tokenBytes, count := range map[int]int{200: 90_000, 43_000: 400} {
		withRenewer(t, nil, func(t *testing.T, r *Renewer) {
			r.opts.Commit = func(_ context.Context, all []state.KeepAlive, _ time.Time) (state.Result, error) {
				if size := len(state.KeepAlives(all)); size >= largestCall {
					t.Errorf("%d keep-alives with tokens of %d bytes need a call of %d bytes", len(all), tokenBytes, size)
				}
				return state.Result{TTLs: state.LeaseIDs(all), Revision: all[len(all)-1].ID}, nil
			}
			all := make([]state.KeepAlive, count)
			for i := range all {
				all[i] = state.KeepAlive{ID: int64(i + 1), Credential: state.Credential{Token: fmt.Sprintf("%0*d", tokenBytes, i)}}
			}
			if ttls, revision, err := r.Await(Caller{}, all); err != nil || revision != int64(count) || !slices.Equal(ttls, state.LeaseIDs(all)) {
				t.Errorf("%d keep-alives got %d answers, revision %d and %v", count, len(ttls), revision, err)
			}
		})
	}
}
