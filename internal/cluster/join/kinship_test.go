package join

import (
	"fmt"
	"log/slog"
	"os"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/seed"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// compactedAt280 has a file drop the digests of its first revisions, once it has grown to 2,100 entries.
func compactedAt280(t *testing.T) map[uint64]state.Command {
	compaction, err := state.Internal(&pb.CompactionRequest{Revision: 280})
	storetest.Must(t, err)
	return map[uint64]state.Command{300: compaction}
}

// idleFrom200To450 has a file keep no digests of some of those entries.
func idleFrom200To450() map[uint64]state.Command {
	idle := map[uint64]state.Command{}
	for index := uint64(200); index < 450; index++ {
		idle[index] = nil
	}
	return idle
}

func expectVerdictOn(t *testing.T, claim Claim, longer *starter, want string) {
	t.Helper()
	longer.claims.hear("reader", claim)
	best, err := longer.nodeStatus()
	storetest.Must(t, err)
	got := fmt.Sprint(requireClaimsMet(best.undigested(), longer.situation().claimsOnFile()))
	if !strings.Contains(got, want) {
		t.Errorf("got %s, want %s", got, want)
	}
}

// claimOfSetAside returns the claim of a read replica that has set this disk aside.
func claimOfSetAside(t *testing.T, disk storetest.Disk) Claim {
	storetest.Must(t, disk.UpdateIdentity(func(id *datadir.Identity) { id.ReadReplica = true }))
	disk.Stop()
	storetest.Must(t, os.Rename(string(disk.Dir.Live()), string(disk.Dir.Doubted())))
	blank, err := storetest.Open(t, disk.Dir.Path(), store.Retention{})
	storetest.Must(t, err)
	outpost := Outpost{sentry: newSentry(surveyor{store: blank.Store})}
	return outpost.claimSetAside(Claim{})
}

// Promises: fork-3.
func TestASetAsideDiskIsNotRankedByLength(t *testing.T) {
	forkedEarly := storetest.Grown(t, 20, map[uint64]state.Command{10: storetest.Put(0)})
	expectVerdictOn(t, claimOfSetAside(t, forkedEarly), acceptedWith(t, 2100, compactedAt280(t)), "is compacted past")

	t.Log("its milestone still tells a fork from a disk that is only behind")
	idle := idleFrom200To450()
	expectVerdictOn(t, claimOfSetAside(t, storetest.Grown(t, 300, nil)), acceptedWith(t, 600, idle), "has parted")
	expectVerdictOn(t, claimOfSetAside(t, storetest.Grown(t, 300, idle)), acceptedWith(t, 600, idle), "<nil>")
}

// Promises: fork-3.
func TestWritesThatOnlyALogHasAreNotRankedByLength(t *testing.T) {
	file, err := acceptedWith(t, 150, nil).nodeStatus()
	storetest.Must(t, err)
	log, err := acceptedWith(t, 300, nil).nodeStatus()
	storetest.Must(t, err)
	crashed := Claim{History: log.History, Milestone: file.Milestone}
	crashed.Last.Index = log.History.Last
	expectVerdictOn(t, crashed, acceptedWith(t, 600, idleFrom200To450()), "is compacted past")
}

// Promises: fork-3, restore-3.
func TestDisksOfOneDirectoryThatForkedBeforeACompactionAreNotRankedByLength(t *testing.T) {
	longer := storetest.Grown(t, 2100, compactedAt280(t))
	shorter := storetest.Grown(t, 20, map[uint64]state.Command{10: storetest.Put(0)})
	longer.Stop()
	shorter.Stop()
	storetest.Must(t, longer.Dir.Live().EraseLog()) // which still has the digests
	storetest.Must(t, os.Rename(string(shorter.Dir.Live()), string(longer.Dir.Doubted())))
	_, err := seed.Accept(t.Context(), longer.Dir.Path(), seed.AcceptOptions{}, slog.New(slog.DiscardHandler))
	if !strings.Contains(fmt.Sprint(err), "is compacted past") {
		t.Errorf("each disk has a write that the other lacks, and the verdict is %v", err)
	}
}
