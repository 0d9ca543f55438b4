package state

import "testing"

func TestALifeIsForetoldByAKeysUsualPaceUnlessThatHasChanged(t *testing.T) {
	const now = 1_000_000
	for name, c := range map[string]struct {
		number, age, last int64
		want              uint64
	}{
		"new":             {number: 1, last: now, want: 0},
		"created again":   {number: 1, last: 70, want: 70},
		"deleted":         {number: 0, last: 5000, want: 1},
		"early by chance": {number: 11, age: 10_000, last: 100, want: 1000},
		"after a bump":    {number: 11, age: 900_000, last: 100, want: 100},
	} {
		next := version{at: locator{revision: now}, number: c.number, created: now - c.age}
		same(t, name, next.likelyLife(&version{at: locator{revision: now - c.last}}), c.want)
	}
}
