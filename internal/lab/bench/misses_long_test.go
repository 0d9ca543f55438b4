//go:build faults

package bench

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/lab/record"
)

// overloaded requires only that the run is made, and that no answer is wrong.
func overloaded(t *testing.T, flags string) *Result {
	o, binary := mustParse(t, flags), clustertest.Binary(t)
	o.Server, o.Worker, o.Dir = binary+" serve", []string{binary, "bench", "worker"}, t.TempDir()
	r, err := Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	if r.Record.Wrong > 0 {
		t.Fatal(r.Report())
	}
	return r
}

func firstProcessor(t *testing.T) (cpu int) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	for !allowed.IsSet(cpu) {
		cpu++
	}
	return cpu
}

func TestACrowdOnFullProcessorsWaitsAtMost500ms(t *testing.T) {
	r := overloaded(t, fmt.Sprint("--replicas 1 --data 10MB --machines 4000 --keep-alives 400 --reads 6000 --writes 600 --readers 20000 ",
		"--fault none --warmup 0s --steady 4s --workers 4 --server-cpus ", firstProcessor(t)))
	var fault error
	if longest := r.Summary.Steady.Latency[record.Wait].Max; longest > 500*time.Millisecond {
		fault = fmt.Errorf("a read waited %v", longest)
	}
	knownbug.FailsAtTimes(t, fault)
}

func TestWatchersThatListAgainDoNotDoubleASwapsMemory(t *testing.T) {
	r := overloaded(t, "--scene forgotten --size 0.25 --scale 0.1 --data 100MB --warmup 0s --steady 3s --retain 3s --settle 2s --workers 2")
	before, during := r.Summary.Steady.VictimMemory.Anonymous, r.Summary.During.VictimMemory.Anonymous
	if during >= 2*before {
		t.Errorf("the swapping replica's memory went from %v to %v", before, during)
	}
}
