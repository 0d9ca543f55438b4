package census

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestAReadReplicaStaysAnEndpointWhileItRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		below := []Card{readReplica(1, "a", true), readReplica(2, "a", true)}
		voter, asked := among(Card{ID: 9, Fit: true}), among(below[0])
		voter.Below = func() []Card { return below }
		asked.Ask = func(ctx context.Context) ([][]byte, error) {
			answer, err := voter.Serve(ctx, nil)
			return [][]byte{answer}, err
		}
		if _, err := voter.ServeBranch(t.Context(), nil); err != nil {
			t.Fatal(err)
		}
		below = below[:1]
		time.Sleep(time.Minute)
		if got := endpointIDs(t, asked, "host"); !slices.Equal(got, []uint64{1, 2}) {
			t.Errorf("while the other is away, a client is left with %v", got)
		}
		if all, err := asked.All(t.Context()); len(all) != 2 {
			t.Errorf("the census has %v, %v", all, err)
		}
		time.Sleep(2 * time.Hour)
		if got := endpointIDs(t, asked, "host"); !slices.Equal(got, []uint64{1}) {
			t.Errorf("long after the other has gone, a client gets %v", got)
		}
	})
}
