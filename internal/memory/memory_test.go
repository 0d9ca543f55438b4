package memory

import (
	"math"
	"testing"
)

func TestBudgetFollowsTheLimit(t *testing.T) {
	for limit, want := range map[int64]int64{math.MaxInt64: 256 << 20, 1 << 30: 256 << 20, 256 << 20: 64 << 20, 32 << 20: 32 << 20} {
		if got := budgetWithin(limit, 256<<20); got != want {
			t.Errorf("under a limit of %d: got %d, want %d", limit, got, want)
		}
	}
}

func TestOnlyAProcessWithMoreThanAmpleMemoryHasAnyToSpare(t *testing.T) {
	for limit, want := range map[int64]int64{math.MaxInt64: 70 << 20, 8 << 30: 70 << 20, 2 << 30: 10 << 20, 1 << 30: 0, 0: 0} {
		if got := spareWithin(limit, 70<<20); got != want {
			t.Errorf("under a limit of %d: got %d, want %d", limit, got, want)
		}
	}
}
