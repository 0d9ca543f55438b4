package server

import (
	"log/slog"
	"os"
	"os/exec"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/memory"
)

// The limit cannot be lifted again, so the test runs itself in a process of its own.
//
// Promises: trouble-6.
func TestTheHeapKeepsWithinALimitOnAddresses(t *testing.T) {
	const confined, room = "CONFINED_TEST", 2 << 30
	if os.Getenv(confined) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), confined+"=1", "GOMEMLIMIT=")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %.2000s", err, output)
		}
		return
	}
	self, err := procfs.Self()
	check(t, err)
	status, err := self.NewStatus()
	check(t, err)
	check(t, unix.Setrlimit(unix.RLIMIT_AS, &unix.Rlimit{Cur: status.VmSize + room, Max: status.VmSize + room}))

	Server{Logger: slog.New(slog.DiscardHandler)}.limitHeap()
	if limit := memory.Limit(); limit > room*heapShare {
		t.Errorf("the heap may grow to %d bytes", limit)
	}
	adviseGrowth(2 * room)
}
