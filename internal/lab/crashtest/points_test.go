//go:build crashpoints

package crashtest

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

// A blow is one kind of fault at a step.
type blow struct {
	name   string
	action fault.Action
	after  bool
	// loss takes from the disk of a process that has died.
	loss func(d *fault.Disk, seed uint64) error
}

var blows = []blow{
	{"crash after", fault.Die, true, nil},
	{"power cut before", fault.Die, false, func(d *fault.Disk, _ uint64) error { return d.PowerCut() }},
	{"torn power cut after", fault.Die, true, (*fault.Disk).TornPowerCut},
	{"no space before", fault.NoSpace, false, nil},
	{"error after", fault.IOError, true, nil},
}

// Promises: swap-3.
func TestCrashPoints(t *testing.T) {
	t.Parallel()
	for _, s := range scenarios() {
		for i, p := range s.points {
			for j, b := range blows {
				if testing.Short() && j != i%len(blows) {
					continue
				}
				t.Run(fmt.Sprintf("%s/%s@%d/%s", s.name, p.step, p.skip+1, b.name), func(t *testing.T) {
					t.Parallel()
					r := newRig(t, s.voters)
					r.heavy = (i+j)%2 == 1
					attack(r, s, p, b)
				})
			}
		}
	}
}

// attack strikes the victim at one point of a scenario. It must recover with
// nothing lost, and do so again after a power cut, which takes whatever the
// recovery has relied on without syncing it.
func attack(r *rig, s scenario, p point, b blow) {
	trigger := s.prepare(r)
	member := r.memberOnDisk()
	r.set(fault.Plan{Rules: []fault.Rule{{Step: p.step, Skip: p.skip, Times: 1, Action: b.action, After: b.after}}})
	trigger()
	r.awaitFired(p.step)
	if b.action == fault.Die {
		r.awaitExit()
	}
	r.must(r.disk().Set(fault.Plan{}))
	if b.loss != nil {
		r.victim.LoseCounter()
		r.must(b.loss(r.disk(), uint64(crc32.ChecksumIEEE([]byte(r.t.Name())))))
	}
	if s.resume != nil {
		s.resume(r)
	}
	r.restarts = 1 // an error may stop the process, now or a little later
	r.converge()

	if member != 0 && !s.newMember {
		r.wantMember(member)
	}
	r.survivePowerCut()
}

// A missing sync may do no harm until the log has let go of the entries that
// could make up for it. So each scenario also runs well, and is cut much later.
func TestPowerCutLongAfter(t *testing.T) {
	t.Parallel()
	for i, s := range scenarios() {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, s.voters)
			r.heavy = i%2 == 0
			trigger := s.prepare(r)
			r.set(fault.Plan{})
			trigger()
			r.restarts = 1
			r.converge()
			r.startLoad()
			step := "log.trim.remove"
			if r.victim == r.partial { // whose log stays empty
				step = "flush.rootsync"
			}
			for range 2 { // the first segment to go may hold only older entries
				r.set(fault.Plan{})
				r.await("the step "+step, func(ctx context.Context) error {
					_, err := r.ledger.write(ctx, r.victim, 64<<10)
					if passed, _ := r.disk().Passed(); !slices.Contains(passed, step) {
						return errors.Join(err, errors.New("it has not been passed"))
					}
					return nil
				})
			}
			r.survivePowerCut()
		})
	}
}

func (r *rig) survivePowerCut() {
	r.t.Helper()
	member := r.memberOnDisk()
	r.startLoad()
	r.write(r.victim, 1, valueBytes)
	r.victim.LoseCounter()
	r.must(r.disk().PowerCut())
	r.restarts = 1
	r.converge()
	r.wantMember(member)
}

// wantMember fails if the victim has rejoined under a new ID. That repairs any
// loss, and so would hide it.
func (r *rig) wantMember(member uint64) {
	r.t.Helper()
	if now := r.memberOnDisk(); now != member {
		r.t.Errorf("the disk was doubted: member %x became %x", member, now)
	}
}

// memberOnDisk returns the victim's member ID, or zero if it has none yet.
func (r *rig) memberOnDisk() uint64 {
	identity, _ := r.live().Identity()
	return identity.Member
}
