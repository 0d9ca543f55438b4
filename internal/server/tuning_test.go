package server

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/cores"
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

func TestProcessorsGrowAtOnceAndShrinkSlowly(t *testing.T) {
	fit := fitter{count: 32, most: 32}
	for i, step := range []struct {
		busy          float64
		periods, want int
	}{
		{2, calmPeriods - 1, 32}, {12, 1, 32}, {2, calmPeriods - 1, 32}, {2, 1, 16},
		{2, 10 * calmPeriods, leastProcessors},
		{5.5, 1, 12}, {5.5, 10 * calmPeriods, 12},
		{11, 1, 24}, {23, 1, 32}, {32, 1, 32},
	} {
		for range step.periods {
			fit.note(step.busy, false)
		}
		if fit.count != step.want {
			t.Errorf("step %d: %d processors, want %d", i, fit.count, step.want)
		}
	}
}

func TestProcessorsGrowWhenGoroutinesQueue(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	waits := waitMeter{sample: []metrics.Sample{{Name: "/sched/latencies:seconds"}}}
	waits.queueing()
	var crowd sync.WaitGroup
	for range 400 {
		crowd.Go(func() {
			for began := time.Now(); time.Since(began) < longWait/4; {
				continue
			}
		})
	}
	crowd.Wait()
	fit := fitter{count: leastProcessors, most: 32}
	if !fit.note(1, waits.queueing()) {
		t.Errorf("still %d processors after %d long waits of %d", fit.count, waits.long, waits.all)
	}
}

func TestProcessorsAreKeptWhileRequestsQueueInTheirSockets(t *testing.T) {
	waits := waitMeter{sample: []metrics.Sample{{Name: "/sched/latencies:seconds"}}}
	defer cores.NoteQueue(time.Time{})
	fit := fitter{count: 16, most: 16}
	for range 2 * calmPeriods {
		cores.NoteQueue(time.Now().Add(-time.Second))
		if fit.note(3, waits.queueing()) {
			t.Fatalf("a replica that gets few cores from a busy machine went down to %d processors", fit.count)
		}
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
