package server

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestOnlyASmallBusyHeapIsCollectedLessOften(t *testing.T) {
	const mb, most = 1 << 20, 256 << 20
	for name, c := range map[string]struct {
		live, rate, most float64
		percent          int
	}{
		"idle":                  {10 * mb, 0.1 * mb, most, 100},
		"lightly used":          {10 * mb, 6 * mb, most, 300},
		"busy":                  {64 * mb, 500 * mb, most, 300},
		"large":                 {200 * mb, 500 * mb, most, 100},
		"larger than the bound": {2000 * mb, 500 * mb, most, 100},
		"in little memory":      {20 * mb, 500 * mb, most / 8, 100},
		"empty":                 {0, 500 * mb, most, 6400},
	} {
		if got := percentFor(c.live, c.rate, c.most); got != c.percent {
			t.Errorf("%s: GOGC is %d, want %d", name, got, c.percent)
		}
	}
}

func TestAHighGOGCComesWithAMemoryLimit(t *testing.T) {
	const given = 2 << 30
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	p := pacer{percent: usualPercent, givenLimit: given}
	for _, c := range []struct {
		percent     int
		held, limit int64
	}{{1000, 0, pacedMemory}, {900, 1 << 30, 1 << 30}, {800, 3 << 30, given}, {700, 0, pacedMemory}, {usualPercent, 0, given}} {
		p.set(c.percent, c.held)
		if got := debug.SetMemoryLimit(-1); got != c.limit {
			t.Errorf("GOGC %d with %d bytes held: the limit is %d, want %d", c.percent, c.held, got, c.limit)
		}
	}
}

func TestACollectionStartsBeforeTheHeapReachesItsGoal(t *testing.T) {
	const mb = 1 << 20
	for _, rate := range []uint64{1 * mb, 90 * mb, 500 * mb} {
		var growth heapGrowth
		reading := heapReading{live: 60 * mb, goal: 240 * mb}
		for due, gap := false, leastLookGap; !due; {
			reading.allocated += uint64(float64(rate) * gap.Seconds())
			due, gap = growth.note(reading, gap)
		}
		if share := float64(reading.allocated) / (180 * mb); share < aheadShare || share > 0.7 {
			t.Errorf("at %d MB/s it starts %.2f of the way", rate/mb, share)
		}
	}
	if due, _ := new(heapGrowth).note(heapReading{allocated: 9 * mb, live: 100 * mb, goal: 110 * mb}, time.Second); due {
		t.Error("a heap at its memory limit is collected more often than the runtime chooses")
	}
}

func TestTheKernelHasRoomForDescriptorsBeforeClientsCome(t *testing.T) {
	var files unix.Rlimit
	if err := errors.Join(reserveDescriptors(), unix.Getrlimit(unix.RLIMIT_NOFILE, &files)); err != nil {
		t.Fatal(err)
	}
	status, err := os.ReadFile("/proc/self/status")
	_, field, _ := strings.Cut(string(status), "FDSize:")
	var room uint64
	if _, scanErr := fmt.Sscan(field, &room); room < min(files.Cur, reservedDescriptors) {
		t.Errorf("there is room for %d descriptors under a limit of %d: %v", room, files.Cur, errors.Join(err, scanErr))
	}
}
