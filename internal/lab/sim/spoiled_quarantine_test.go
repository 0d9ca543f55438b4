//go:build !race

package sim

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// loseWriteBeside rolls every voter back but the keeper, which stays down with the only copy of a write.
// The others go on after a resume, and save another.
func (o operator) loseWriteBeside(keeper *machine) (lost, saved marker) {
	rest := except(o.voters(), keeper)
	pictures := picturesOf(rest)
	lost = o.write(keeper)
	time.Sleep(5 * time.Second) // for its disk to have the write as committed
	o.crash(o.voters()...)
	for _, p := range pictures {
		o.revertUnseen(p)
	}
	o.start(rest...)
	o.resume(rest[0])
	for range 20 { // or the keeper's disk would be kept for being ahead
		saved = o.write(rest[0])
	}
	return lost, saved
}

// Promises: fork-8, disk-13.
func TestAQuarantinedDiskWithAPartSpoiledStillStopsTheStore(t *testing.T) {
	for name, spoil := range spoilings {
		t.Run(name, func(t *testing.T) {
			playStory(t, 0, func(o operator) {
				o.install(torture.Load{})
				keeper, rest := o.machines[0], o.machines[1:]
				lost, saved := o.loseWriteBeside(keeper)
				spoil(o, keeper)
				o.start(keeper)
				o.watchFor(10*time.Second, lost, keeper)
				o.awaitConflict(rest...)
				o.choose(rest[0], saved, o.machines...)
				o.awaitProven(keeper)
				if kept, _ := vfs.ReadDir(filepath.Join(keeper.DataDir(), datadir.KeptName)); len(kept) != 1 {
					o.must(fmt.Errorf("%d disks are kept, though one had a lost write", len(kept)))
				}
			})
		})
	}
}

// Promises: fork-8, disk-13.
func TestAReplicaServesNobodyWhileItCannotReadItsQuarantinedDisk(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		keeper, rest := o.machines[0], o.machines[1:]
		lost, saved := o.loseWriteBeside(keeper)
		o.must(keeper.picture().RestoreCopy())
		keeper.disk.quarantineFails.Store(true)
		o.start(keeper)
		o.watchFor(10*time.Second, lost, keeper)
		reason := keeper.process.Load().replica.Load().Self().Standstill()
		if !strings.Contains(fmt.Sprint(reason), "cannot read the quarantined disk") {
			o.must(errors.Join(errors.New("it does not say what it waits for"), reason))
		}

		keeper.disk.quarantineFails.Store(false)
		o.awaitConflict(rest...)
		o.choose(rest[0], saved, o.machines...)
	})
}
