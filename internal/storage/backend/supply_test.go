package backend

import (
	"testing"
	"time"
)

func TestOnlyLastingSlowWritesShowAShortageOfPages(t *testing.T) {
	const quick, slow = 500 * time.Microsecond, 7 * time.Millisecond
	for name, c := range map[string]struct {
		slow  func(step int) bool
		takes time.Duration
		short bool
	}{
		"free memory":                    {func(int) bool { return false }, slow, false},
		"long stalls":                    {func(step int) bool { return step%5 == 0 }, time.Second, false},
		"free memory runs out":           {func(step int) bool { return step > 900 }, slow, true},
		"the old file's pages have come": {func(step int) bool { return step < 20 }, slow, true},
	} {
		var supply pageSupply
		var writing time.Duration
		for step := range 1000 {
			if writing += quick; c.slow(step) {
				writing += c.takes
			}
			supply.step(writing)
		}
		if supply.short != c.short {
			t.Errorf("%s: short is %t", name, supply.short)
		}
	}
}
