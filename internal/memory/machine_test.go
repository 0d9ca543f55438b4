package memory

import "testing"

// Promises: read-8.
func TestBudgetsShrinkOnASmallMachineThatSetsNoLimit(t *testing.T) {
	defer func(was func() int64) { installed = was }(installed)
	for machine, want := range map[int64]int64{512 << 20: ClientBytes / 4, 2 << 30: ClientBytes, 64 << 30: ClientBytes} {
		installed = func() int64 { return machine }
		if got := Budget(ClientBytes); got != want {
			t.Errorf("with %d MiB installed, clients get %d MiB and not %d", machine>>20, got>>20, want>>20)
		}
	}
}
