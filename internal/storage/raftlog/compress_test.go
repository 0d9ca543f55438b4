package raftlog

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/wait/waittest"
)

// textEntry is an entry of which all but a quarter compresses away.
func textEntry(index, term uint64, size int) *raftpb.Entry {
	e := entry(index, term, size)
	copy(e.Data[size/4:], bytes.Repeat(fmt.Appendf(nil, `"index": %d, `, index), size/8))
	return e
}

func syncText(t failer, l *Log, count, size int) (entries []*raftpb.Entry) {
	for i := range uint64(count) {
		entries = append(entries, textEntry(l.last+1+i, 1, size))
	}
	l.Append(entries, &raftpb.HardState{Term: new(uint64(1)), Commit: new(l.last + uint64(count))})
	must(t, l.Sync())
	return entries
}

func TestOnlyLargeFramesOfAnUpgradedLogArePacked(t *testing.T) {
	l := open(t, t.TempDir())
	defer l.Close()
	shrinks := func(count int) bool {
		before := l.writer.end
		syncText(t, l, count, 1000)
		return l.writer.end-before < int64(count)*1000
	}
	if shrinks(30) {
		t.Error("the third release could not read that frame")
	}
	if l.Upgrade(); shrinks(10) || !shrinks(30) {
		t.Error("want 10 KB as they are, and 30 KB packed")
	}
}

func TestKeysAroundEncryptedValuesArePacked(t *testing.T) {
	l := open(t, t.TempDir())
	defer l.Close()
	l.Upgrade()
	const count, size = 100, 1000
	var entries []*raftpb.Entry
	for i := range uint64(count) {
		e := entry(1+i, 1, size)
		copy(e.Data, bytes.Repeat(fmt.Appendf(nil, "/registry/leases/kube-node-lease/%04d", i), 3))
		entries = append(entries, e)
	}
	l.Append(entries, &raftpb.HardState{Term: new(uint64(1)), Commit: new(uint64(count))})
	must(t, l.Sync())
	if l.writer.end > count*size*95/100 {
		t.Errorf("%d bytes of entries take %d", count*size, l.writer.end)
	}
	wantEntries(t, l, entries)
}

// Retention and holds go by weight, and must not stretch with how well the values compress.
func TestPackedEntriesKeepTheirBytesAndWeight(t *testing.T) {
	dir := t.TempDir()
	l := open(t, dir)
	l.Upgrade()
	var want []*raftpb.Entry
	waittest.Until(t, "summaries", func() bool {
		want = slices.Concat(want, syncText(t, l, 2, 1000), syncText(t, l, 20, 1000), syncText(t, l, 200, 1000))
		all := l.keeper.all()
		return len(all) > 2 && len(all[1].loadSummary().frames) > 0
	})
	weight, half := l.Weight(0, math.MaxUint64), l.KeepFrom(int64(len(want))*500)
	if weight < int64(len(want))*1000 || weight > int64(len(want))*1010 || half == 0 || half > uint64(len(want))*51/100 {
		t.Errorf("%d entries weigh %d, and half of that follows entry %d", len(want), weight, half)
	}
	must(t, l.Close())
	for _, mustRead := range []int64{0, readAtStart} {
		l, err := openReading(options(dir), mustRead)
		must(t, err)
		if got := l.Weight(0, math.MaxUint64); got != weight {
			t.Errorf("after a start they weigh %d, want %d", got, weight)
		}
		wantDigests(t, l, want)
		wantEntries(t, l, want)
		must(t, l.Close())
	}
	salvaged := 0
	for entries, err := range Salvage(dir, 0, 0) {
		must(t, err)
		salvaged += len(entries)
	}
	if salvaged != len(want) {
		t.Errorf("salvaged %d of %d", salvaged, len(want))
	}
}

func TestPackedFrameIsTornOrDamagedAsAnyOther(t *testing.T) {
	for _, marked := range []bool{false, true} {
		dir := t.TempDir()
		l := open(t, dir)
		l.Upgrade()
		want := syncText(t, l, 30, 1000)
		sector := l.writer.end/sectorSize + 2
		syncText(t, l, 30, 1000)
		must(t, l.Close())
		edit(t, segmentPath(dir, 1), func(data []byte) []byte { clear(data[sector*sectorSize:][:sectorSize]); return data })
		if marked {
			wantOpenError(t, dir, vfs.ErrDamaged)
			continue
		}
		staleMark(t, dir)
		l = open(t, dir)
		wantEntries(t, l, want)
		must(t, l.Close())
	}
}

// An operator who wants a value out of the log writes filler, which has to fill the files too.
func TestFillerTakesRoomHoweverWellItCompresses(t *testing.T) {
	const batches, size = 40, 100 << 10
	l := open(t, t.TempDir())
	defer l.Close()
	l.Upgrade()
	var written int64
	for range batches {
		filler := entry(l.last+1, 1, size)
		clear(filler.Data)
		l.Append([]*raftpb.Entry{filler}, &raftpb.HardState{Term: new(uint64(1))})
		must(t, l.Sync())
		written += l.writer.end - l.writer.frames[0].start
	}
	if written < batches*size/5 || written > batches*size/3 {
		t.Errorf("%d bytes of zeros took %d on disk, want about a quarter", batches*size, written)
	}
}
