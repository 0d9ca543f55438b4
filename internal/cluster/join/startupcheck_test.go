package join

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/witness"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// startVetting returns the witness of the first member's disk, and a way to wait that long for its vetting.
func startVetting(t *testing.T, members ...state.Member) (*witness.Witness, func(time.Duration) error) {
	t.Parallel()
	disk, logger := storetest.Found(t, store.Retention{}, members...), slog.New(slog.DiscardHandler)
	network := peer.New(peer.Options{
		Identity: func() peer.Identity { return peer.Identity{Cluster: storetest.Cluster, Member: members[0].ID} },
		Logger:   logger, Metrics: prometheus.NewRegistry(),
	})
	t.Cleanup(network.Close)
	j := New(Settings{}, disk.Store, network, logger)
	w, err := witness.New(disk.Log, 0)
	storetest.Must(t, err)
	return w, func(limit time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		return j.AwaitStartupCheck(ctx, w, func(Roster) {})
	}
}

// Promises: disk-15.
func TestOnlyVotersVouchForADisk(t *testing.T) {
	w, vet := startVetting(t, state.Member{ID: 1}, state.Member{ID: 2}, state.Member{ID: 3}, state.Member{ID: 4, Learner: true})
	w.PassedBy(4)
	w.PassedBy(5) // no member at all
	if err := vet(2 * startupCheckGrace); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("with no voter's pass, the vetting gave %v", err)
	}
	w.PassedBy(2)
	began := time.Now()
	storetest.Must(t, vet(time.Minute))
	if took := time.Since(began); took < startupCheckGrace {
		t.Errorf("it waited only %v for the third voter", took)
	}
}
