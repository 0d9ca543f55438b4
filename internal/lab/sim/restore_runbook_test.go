//go:build !race

package sim

import (
	"fmt"
	"testing"

	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/node/backup"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

// The operator does only what docs/operate/runbooks/restore.md says, while machines lose power.
//
// Promises: restore-4, restore-8.
func TestRunbookOfARestore(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprintf("%02d", seed+1), func(t *testing.T) {
			t.Parallel()
			playSeeded(t, seed+1, 3+2*int(seed%2), 2, func(o operator) {
				o.install(torture.Load{})
				acknowledged := o.writeAtRandom()
				path, saved := o.backUp()
				away := o.shuffled(o.machines[o.Voters:])[:o.random.IntN(3)]
				acknowledged = append(append(acknowledged, saved), o.writeAtRandom()...)
				o.cutPower(away...)
				acknowledged = append(acknowledged, o.writeAtRandom()...)

				o.wipe(o.voters()...)
				var printed int64
				for _, m := range o.shuffled(o.voters()) {
					printed = o.restoreThroughAPowerCut(m, path)
				}
				o.startInTurn(o.voters()...)
				victim := pick(o.random, o.voters())
				o.cutPower(victim)
				o.startInTurn(append(away, victim)...)

				if printed < saved.revision {
					o.must(fmt.Errorf("the restore names revision %d, and the backup came after %d", printed, saved.revision))
				}
				o.requireRestoredTo(printed, acknowledged)
			})
		})
	}
}

func (o operator) writeAtRandom() (saved []marker) {
	for range 1 + o.random.IntN(10) {
		saved = append(saved, o.write(pick(o.random, o.voters())))
	}
	return saved
}

// restoreThroughAPowerCut runs the command again if it was interrupted, and returns the revision that it prints.
func (o operator) restoreThroughAPowerCut(m *machine, path string) (revision int64) {
	restore := func(p *process) error {
		restored, err := backup.Restore(o.ctx, path, p.dataDir, backup.Options{})
		if p.alive() { // one that was killed ends beside the next
			revision = restored.Revision
		}
		return err
	}
	m.disk.setPlan(fault.Plan{Rules: []fault.Rule{{Step: "*", Action: fault.Die, Skip: o.random.IntN(40)}}})
	err := m.command("restore", restore)
	m.disk.setPlan(fault.Plan{})
	if o.cutPower(m); err != nil {
		m.note("runs the restore again")
		o.must(m.command("restore", restore))
	}
	return revision
}

// requireRestoredTo requires every machine to go on above all of the writes, with exactly those up to a revision.
func (o operator) requireRestoredTo(revision int64, acknowledged []marker) {
	next := o.write(o.machines[0])
	o.read(next, o.machines...)
	for _, write := range acknowledged {
		if write.revision >= next.revision {
			o.must(fmt.Errorf("the revision has gone back from %d to %d", write.revision, next.revision))
		}
		for _, m := range o.machines {
			if write.revision <= revision {
				o.read(write, m)
			} else {
				o.requireAbsent(write, m)
			}
		}
	}
	o.awaitVoters(o.voters()...)
}
