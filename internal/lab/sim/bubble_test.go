package sim

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"
)

// dirVariable names the directory of the one seed that this process is for.
const dirVariable = "SWAPLINE_SIM_DIR"

// TestOneSeed is the process that TestSeeds starts for each seed.
func TestOneSeed(t *testing.T) {
	dir := os.Getenv(dirVariable)
	if dir == "" {
		t.Skip("TestSeeds runs this")
	}
	seed, _, err := parseRange(*seeds)
	if err != nil {
		t.Fatal(err)
	}
	schedule, err := NewSchedule(seed, strings.FieldsFunc(*faults, func(r rune) bool { return r == ',' })...)
	if err != nil {
		t.Fatal(err)
	}
	cryptotest.SetGlobalRandom(t, seed) // for raft's election timeouts
	var o outcome
	inBubble(t, func() {
		began := time.Now()
		o.Report, err = Run(context.Background(), schedule, dir)
		o.Simulated = time.Since(began)
	})
	if err != nil {
		t.Fatal(err)
	}
	encoded, _ := json.Marshal(o) // numbers and strings cannot fail
	if err := os.WriteFile(filepath.Join(dir, outcomeFile), encoded, 0o600); err != nil {
		t.Fatal(err)
	}
}

// inBubble runs a function on a virtual clock. The clock then stops for good, with all else that the function started.
func inBubble(t *testing.T, run func()) {
	var ticks atomic.Int64
	done := make(chan struct{})
	go synctest.Test(t, func(*testing.T) {
		// Packages note the real time as they start, and count from there.
		time.Sleep(time.Until(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)))
		go func() {
			for range time.Tick(time.Second) {
				ticks.Add(1)
			}
		}()
		run()
		done <- struct{}{}
		<-done // which is from outside the bubble, so the wait stops its clock
	})
	for last, suspected := int64(-1), false; ; {
		select {
		case <-done:
			return
		case <-time.After(2 * time.Second):
		}
		if now := ticks.Load(); now != last {
			last, suspected = now, false
		} else if culprits, stopped := whatStopsTheClock(); !stopped || !suspected { // one look may find a goroutine inside the runtime
			suspected = stopped
		} else {
			fmt.Printf("The virtual clock has stopped. These goroutines wait for a lock that is held while time passes, "+
				"which must be a wait.Mutex, or for something outside the simulator:\n\n%s\n", culprits)
			os.Exit(1)
		}
	}
}

// whatStopsTheClock returns the stacks of the bubble's goroutines that are not durably blocked, if none can run.
func whatStopsTheClock() (stacks string, stopped bool) {
	dump := make([]byte, 64<<20)
	culprits := slices.DeleteFunc(strings.Split(string(dump[:runtime.Stack(dump, true)]), "\n\n"), func(stack string) bool {
		state, _, _ := strings.Cut(stack, "\n")
		return !strings.Contains(state, "synctest bubble") || strings.Contains(state, "(durable)")
	})
	stopped = !slices.ContainsFunc(culprits, func(stack string) bool {
		state, _, _ := strings.Cut(stack, "\n")
		return strings.Contains(state, "[runn") || strings.Contains(state, "[syscall") || strings.Contains(state, "[GC")
	})
	return strings.Join(culprits, "\n\n"), stopped && len(culprits) > 0
}
