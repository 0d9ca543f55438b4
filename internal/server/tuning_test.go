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

// Promises: read-8.
func TestOnlyABusySmallHeapOrTLSConnectionsEarnRoom(t *testing.T) {
	const mb, most, spare = 1 << 20, 256 << 20, mostConnectionRoom
	for name, c := range map[string]struct {
		heap         heapSize
		small, spare float64
		percent      int
	}{
		"idle":                         {heapSize{10 * mb, 0.1 * mb, 0}, most, spare, 100},
		"lightly used":                 {heapSize{10 * mb, 6 * mb, 0}, most, spare, 300},
		"busy":                         {heapSize{64 * mb, 500 * mb, 0}, most, spare, 300},
		"large":                        {heapSize{200 * mb, 500 * mb, 0}, most, spare, 100},
		"larger than the bound":        {heapSize{2000 * mb, 500 * mb, 0}, most, spare, 100},
		"in little memory":             {heapSize{20 * mb, 500 * mb, 0}, most / 8, 0, 100},
		"empty":                        {heapSize{0, 500 * mb, 0}, most, spare, 6400},
		"a few clients that list":      {heapSize{400 * mb, 2000 * mb, 36}, most, spare, 100},
		"a fleet":                      {heapSize{400 * mb, 100 * mb, 12800}, most, spare, 400},
		"a fleet, with little to give": {heapSize{400 * mb, 100 * mb, 12800}, most, 200 * mb, 150},
		"a fleet, with none to give":   {heapSize{400 * mb, 100 * mb, 12800}, most, 0, 100},
		"a huge fleet":                 {heapSize{2048 * mb, 500 * mb, 100000}, most, spare, 170},
	} {
		if got := c.heap.plan(c.small, c.spare).percent(); got != c.percent {
			t.Errorf("%s: GOGC is %d, want %d", name, got, c.percent)
		}
	}
}

func TestAHighGOGCComesWithAMemoryLimit(t *testing.T) {
	const mb, given = 1 << 20, 2 << 30
	for _, c := range []struct {
		live, room  float64
		held, limit int64
	}{
		{20 * mb, 200 * mb, 0, leastLimit}, {20 * mb, 200 * mb, 1 << 30, 1 << 30}, {20 * mb, 200 * mb, 3 << 30, given},
		{256 * mb, 768 * mb, 0, 4 * leastLimit}, {500 * mb, 2000 * mb, 0, given}, {20 * mb, 0, 0, given},
	} {
		if got := (heapPlan{live: c.live, room: c.room}).limit(given, c.held); got != c.limit {
			t.Errorf("%+v: the limit is %d", c, got)
		}
	}
}

func TestASwapKeepsToTheMemoryThatWasHeld(t *testing.T) {
	const mb, given = 1 << 20, 8 << 30
	for name, c := range map[string]struct {
		plan  heapPlan
		limit int64
	}{
		"with much garbage":   {heapPlan{live: 40 * mb, room: 200 * mb, heldBeforeSwap: 100 * mb}, 110 * mb},
		"with more live":      {heapPlan{live: 100 * mb, heldBeforeSwap: 100 * mb}, 182 * mb},
		"as large as it gets": {heapPlan{live: 40 * mb, room: 200 * mb, heldBeforeSwap: leastLimit}, leastLimit},
		"as a fleet connects": {
			heapPlan{live: 200 * mb, room: 700 * mb, forConnections: 500 * mb, heldBeforeSwap: 100 * mb, madeInSwap: 6000},
			832 * mb,
		},
		"beside a fleet that has not filled its room": {
			heapPlan{live: 400 * mb, room: 1600 * mb, forConnections: 1200 * mb, heldBeforeSwap: 700 * mb}, 770 * mb,
		},
		"as some of that fleet connects again": {
			heapPlan{live: 400 * mb, room: 1600 * mb, forConnections: 1200 * mb, heldBeforeSwap: 700 * mb, madeInSwap: 2048},
			824 * mb,
		},
	} {
		if got := c.plan.limit(given, 0); got != c.limit {
			t.Errorf("%s: the limit is %d MiB, want %d", name, got/mb, c.limit/mb)
		}
	}
}

func TestThePacerSetsTheRuntime(t *testing.T) {
	const given = 2 << 30
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	defer debug.SetGCPercent(debug.SetGCPercent(usualPercent))
	p := pacer{givenLimit: given}
	for _, plan := range []heapPlan{{live: 256 << 20, room: 768 << 20}, {live: 384 << 20, room: 1152 << 20}, {}} {
		p.set(plan)
		got := readMetrics("/gc/gogc:percent", "/gc/gomemlimit:bytes")
		if int(got[0]) != plan.percent() || int64(got[1]) != plan.limit(given, 0) {
			t.Errorf("%+v gives GOGC %d and a limit of %d", plan, got[0], got[1])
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
		{2, 10 * calmPeriods, 8}, {1, 10 * calmPeriods, leastProcessors}, {2.5, 1, 12}, {1, calmPeriods, leastProcessors},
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
