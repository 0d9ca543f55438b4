//go:build crashpoints

package raftlog

import (
	"errors"
	"syscall"
	"testing"

	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
	"github.com/swapline/swapline/internal/storage/vfs/fault/faulttest"
)

// However a batch comes to be acknowledged, its loss after a power cut is damage.
//
// Promises: disk-5.
func TestAcknowledgedBatchIsNeverTakenForTorn(t *testing.T) {
	for name, acknowledge := range map[string]func(t *testing.T, dir string, d *fault.Disk, l *Log) *Log{
		"by a sync": func(t *testing.T, _ string, _ *fault.Disk, l *Log) *Log {
			must(t, l.Sync())
			return l
		},
		"once there is room for the mark": func(t *testing.T, _ string, d *fault.Disk, l *Log) *Log {
			must(t, d.Set(failing(stepMark, fault.NoSpace, false)))
			if err := l.Sync(); !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("sync without a mark: %v", err)
			}
			must(t, errors.Join(d.Set(fault.Plan{}), l.Sync()))
			return l
		},
		"by the next start": func(t *testing.T, dir string, d *fault.Disk, l *Log) *Log {
			must(t, d.Set(failing(stepMark, fault.IOError, true)))
			if err := l.Sync(); !errors.Is(err, ErrBroken) {
				t.Fatalf("sync without a mark: %v", err)
			}
			abandon(t, l)
			must(t, d.Set(fault.Plan{}))
			return open(t, dir)
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir, d := faulttest.New(t)
			l := open(t, dir)
			syncBatch(t, l, 100)
			start := l.writer.end
			want := appendBatch(l, 2_000)
			l = acknowledge(t, dir, d, l)
			wantEntries(t, l, want)
			abandon(t, l)
			must(t, d.PowerCut())
			edit(t, segmentPath(dir, 1), func(data []byte) []byte { clear(data[start:]); return data })
			wantOpenError(t, dir, vfs.ErrDamaged)
		})
	}
}

// Promises: disk-5.
func TestUnmarkedBatchIsDurableAndItsLossIsDamageOnceItIsMarked(t *testing.T) {
	for _, marked := range []bool{false, true} {
		dir, d := faulttest.New(t)
		l := open(t, dir)
		syncBatch(t, l, 100)
		start := l.writer.end
		want := appendBatch(l, 2_000)
		must(t, l.SyncUnmarked())
		if marked {
			must(t, l.Mark())
		}
		abandon(t, l)
		must(t, d.PowerCut())
		if !marked {
			l = open(t, dir) // which marks it
			wantEntries(t, l, want)
			abandon(t, l)
			must(t, d.PowerCut())
		}
		edit(t, segmentPath(dir, 1), func(data []byte) []byte { clear(data[start:]); return data })
		wantOpenError(t, dir, vfs.ErrDamaged)
	}
}
