package cores

import (
	"runtime"
	"testing"
)

func TestMostOutlastsUsingFewer(t *testing.T) {
	UseAll()
	all := Most()
	runtime.GOMAXPROCS(24)
	for _, n := range []int{12, 6, 12} {
		if Use(n); Most() != 24 || runtime.GOMAXPROCS(0) != n {
			t.Errorf("using %d of %d, want %d of 24", runtime.GOMAXPROCS(0), Most(), n)
		}
	}
	if UseAll(); Most() != all || runtime.GOMAXPROCS(0) != all {
		t.Errorf("using %d of %d, want all %d", runtime.GOMAXPROCS(0), Most(), all)
	}
}

func TestMostOutlastsUsingMore(t *testing.T) {
	defer UseAll()
	runtime.GOMAXPROCS(1)
	if Use(2); Most() != 1 || runtime.GOMAXPROCS(0) != 2 {
		t.Errorf("using %d of %d, want 2 of 1", runtime.GOMAXPROCS(0), Most())
	}
}
