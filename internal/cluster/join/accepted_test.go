package join

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/seed"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// acceptedAt returns the starter of an accepted disk whose entries, all of one epoch, end at last. The tenth puts this value.
func acceptedAt(t *testing.T, last, tenth uint64) *starter {
	return acceptedWith(t, last, map[uint64]state.Command{10: storetest.Put(tenth)})
}

// acceptedWith is acceptedAt with these commands, by index, in place of puts.
func acceptedWith(t *testing.T, last uint64, commands map[uint64]state.Command) *starter {
	disk, logger := storetest.Grown(t, last, commands), slog.New(slog.DiscardHandler)
	disk.Stop()
	_, err := seed.Accept(t.Context(), disk.Dir.Path(), seed.AcceptOptions{}, logger)
	storetest.Must(t, err)
	disk, err = storetest.Open(t, disk.Dir.Path(), store.Retention{})
	storetest.Must(t, err)
	network := peer.New(peer.Options{Identity: func() peer.Identity { return peer.Identity{} }, Logger: logger, Metrics: prometheus.NewRegistry()})
	t.Cleanup(network.Close)
	return New(Settings{}, disk.Store, network, logger).starter
}

func TestAcceptedDisksThatForkedWithinAnEpochAreNotRankedByLength(t *testing.T) {
	longer := acceptedAt(t, 300, 10)
	for tenth, forked := range map[uint64]bool{10: false, 0: true} {
		shorter, err := acceptedAt(t, 20, tenth).nodeStatus()
		storetest.Must(t, err)
		reply, err := longer.serveStatus(t.Context(), peer.Identity{}, shorter.History.Append(nil))
		var best NodeStatus
		storetest.Must(t, errors.Join(err, json.Unmarshal(reply, &best)))
		_, err = choose([]NodeStatus{shorter, best})
		storetest.Equal(t, "the founder is refused", err != nil, forked)

		longer.claims.heard = map[string]Claim{"reader": {History: shorter.History}}
		storetest.Equal(t, "its claim is refused", requireClaimsMet(best.undigested(), []Claim{longer.situation().claims["reader"]}) != nil, forked)
	}
}

// expectRanking has two disks meet, the shorter as a founder and as a read replica. Each reason to wait must have this text.
func expectRanking(t *testing.T, longer, shorter *starter, want string) {
	t.Helper()
	other, err := shorter.nodeStatus()
	storetest.Must(t, err)
	longer.compare([]answer{{NodeStatus: other}})
	reply, err := longer.serveStatus(t.Context(), peer.Identity{}, other.History.Append(nil))
	var best NodeStatus
	storetest.Must(t, errors.Join(err, json.Unmarshal(reply, &best)))
	if _, err := choose([]NodeStatus{other, best}); !strings.Contains(fmt.Sprint(err), want) {
		t.Errorf("as a founder: got %v, want %s", err, want)
	}
	longer.claims.heard = map[string]Claim{"reader": {History: other.History, Milestone: other.Milestone}}
	if err := requireClaimsMet(best.undigested(), []Claim{longer.situation().claims["reader"]}); !strings.Contains(fmt.Sprint(err), strings.Replace(want, "may each have", "has parted", 1)) {
		t.Errorf("as a read replica: got %v, want %s", err, want)
	}
}

// Promises: fork-3.
func TestAcceptedDisksThatForkedBeforeACompactionAreNotRankedByLength(t *testing.T) {
	longer := acceptedWith(t, 2100, compactedAt280(t))
	expectRanking(t, longer, acceptedAt(t, 20, 0), "is compacted past")
	expectRanking(t, longer, acceptedAt(t, 290, 10), "<nil>")
}

// Promises: fork-3.
func TestADiskWithNoMilestoneThatForkedBeforeACompactionIsNotRankedByLength(t *testing.T) {
	longer := acceptedWith(t, 2100, compactedAt280(t))
	shorter, err := acceptedAt(t, 20, 0).nodeStatus()
	storetest.Must(t, err)
	shorter.Milestone = state.Milestone{} // as from a file that cannot be read
	longer.compare([]answer{{NodeStatus: shorter}})
	best, err := longer.nodeStatus()
	storetest.Must(t, err)
	if _, err := choose([]NodeStatus{shorter, best}); !strings.Contains(fmt.Sprint(err), "is compacted past") {
		t.Errorf("each disk has a write that the other lacks, and the verdict is %v", err)
	}
}

// A file keeps no digests of a long run of entries that made no revision.
//
// Promises: fork-3.
func TestAcceptedDisksThatForkedBeforeAnIdleTimeAreNotRankedByLength(t *testing.T) {
	idle := idleFrom200To450()
	longer := acceptedWith(t, 600, idle)
	expectRanking(t, longer, acceptedWith(t, 300, nil), "may each have")
	expectRanking(t, longer, acceptedWith(t, 300, idle), "<nil>")
}

func (s NodeStatus) undigested() NodeStatus {
	s.History = s.History.Undigested()
	return s
}
