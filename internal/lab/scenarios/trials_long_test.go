//go:build faults

package scenarios

import (
	"fmt"
	"testing"
)

// inTrials runs a trial, which fails the test itself for any fault that is surely the system's, and returns one
// that the machine may have caused. Such a trial is void unless it is the last, so a fault that repeats still fails.
func inTrials(t *testing.T, most int, trial func(*testing.T) (doubt error)) {
	t.Helper()
	for number, void := 1, true; void; number++ {
		void = false
		t.Run(fmt.Sprint("trial ", number), func(t *testing.T) {
			doubt := trial(t)
			if void = doubt != nil && number < most; void {
				t.Log("this trial is void:", doubt)
			} else if doubt != nil {
				t.Error(doubt)
			}
		})
	}
}
