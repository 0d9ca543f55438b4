//go:build !race

package sim

import (
	"context"
	"fmt"
	"path/filepath"
	"sort"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/node/archive"
)

// A diary has the true time at which each write was acknowledged.
type diary struct {
	times     []time.Time
	revisions []int64
}

// keep writes, with pauses of up to 3 s, for so long.
func (d *diary) keep(o operator, duration time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); {
		revision := o.write(o.machines[0]).revision
		d.times, d.revisions = append(d.times, time.Now()), append(d.revisions, revision)
		o.pause(min(3*time.Second, duration))
	}
}

func (d *diary) revisionAt(when time.Time) int64 {
	return d.revisions[max(sort.Search(len(d.times), func(i int) bool { return d.times[i].After(when) })-1, 0)]
}

// The archiver's wall clock is wrong for moments or for many seconds, at times across a restart.
//
// Promises: restore-10.
func TestAnArchiveKeepsItsRetentionAndGivesNoWrongStateWhileItsClockIsSet(t *testing.T) {
	playStory(t, 1, func(o operator) {
		var wrong atomic.Int64
		m := o.archiver()
		m.config.ClockError = func() time.Duration { return time.Duration(wrong.Load()) }
		o.install(torture.Load{})
		var written diary
		written.keep(o, 70*time.Second)
		for round := range 12 {
			wrong.Store(int64(pick(o.random, []time.Duration{-48 * time.Hour, -time.Hour, time.Hour, 48 * time.Hour})))
			if o.random.IntN(3) == 0 {
				o.restart(m)
			}
			written.keep(o, pick(o.random, []time.Duration{300 * time.Millisecond, 4 * time.Second, 20 * time.Second}))
			wrong.Store(0)
			written.keep(o, 10*time.Second)
			time.Sleep(5 * time.Second)
			dir := filepath.Join(o.dir, fmt.Sprint("archive-", round))
			o.await(m, "have its archive copied", func(context.Context) error { return copyOut(m.operator.archiveDir(), dir) })
			o.requireTrueStates(dir, &written)
		}
	})
}

// requireTrueStates tries points of the last 50 s, which the retention covers.
func (o operator) requireTrueStates(dir string, written *diary) {
	const behind = 3 * time.Second // which allows for a restart
	now := time.Now()
	drawn := time.Duration(o.random.Int64N(int64(30 * time.Second)))
	for _, age := range []time.Duration{50 * time.Second, 6 * time.Second, 6*time.Second + drawn} {
		when := now.Add(-age)
		revision := written.revisionAt(when)
		got, _, err := o.restoreArchive(dir, o.pointIn(archive.Span{}, revision))
		if got.GetHeader().GetRevision() != revision {
			o.must(fmt.Errorf("revision %d, from %v ago, gave %v and %w", revision, age, got.GetHeader(), err))
		}
		target, err := archive.ParseTarget(when.Format(time.RFC3339Nano))
		o.must(err)
		got, _, err = o.restoreArchive(dir, target)
		if strings.Contains(fmt.Sprint(err), "the archiver's clock was") {
			continue
		}
		if reached := got.GetHeader().GetRevision(); reached > revision || reached < written.revisionAt(when.Add(-behind)) {
			o.must(fmt.Errorf("%v ago the store had revision %d, and a restore gave %d and %w", age, revision, reached, err))
		}
	}
}
