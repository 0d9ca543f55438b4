package raftlog

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// Without the marks, a log that has lost its end would pass for whole.
//
// Promises: disk-5.
func TestLostMarksAreDamage(t *testing.T) {
	for name, lose := range map[string]func(marks []byte) []byte{
		"deleted":        nil,
		"emptied":        func([]byte) []byte { return nil },
		"cut short":      func(marks []byte) []byte { return marks[:sectorSize] },
		"zeroed":         func(marks []byte) []byte { clear(marks); return marks },
		"flipped batch":  func(marks []byte) []byte { marks[markSynced] ^= 1; return marks },
		"flipped oldest": func(marks []byte) []byte { marks[markOldest] ^= 2; return marks },
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			l := open(t, dir)
			syncBatch(t, l, 100)
			end := l.writer.end
			syncBatch(t, l, 100)
			must(t, errors.Join(l.Close(), os.Truncate(segmentPath(dir, 1), end)))
			if path := filepath.Join(dir, marksName); lose == nil {
				must(t, os.Remove(path))
			} else {
				edit(t, path, lose)
			}
			wantOpenError(t, dir, vfs.ErrDamaged)
			wantOpenError(t, dir, vfs.ErrDamaged) // the first attempt hid nothing
		})
	}
}

// The releases left a mark blank if it had not been written back, or if they had made the file anew.
func TestMarksOfEarlierReleasesAreAccepted(t *testing.T) {
	for _, blank := range []markSlot{markSynced, markOldest} {
		dir := t.TempDir()
		l := open(t, dir)
		want := syncBatch(t, l, 100)
		must(t, l.Close())
		edit(t, filepath.Join(dir, marksName), func(marks []byte) []byte { clear(marks[blank:][:markSize]); return marks })
		l = open(t, dir)
		wantEntries(t, l, want)
		must(t, l.Close())
	}
}
