//go:build faults

package scenarios

import (
	"errors"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/lab/knownbug"
)

// On a slow disk the leader's log may not be trimmed yet, and the witness then sees the difference.
func TestWitnessThatReturnsBehindTheTrimmedLogKeepsItsDisk(t *testing.T) {
	s, trio, witnesses := unwitnessedRevert(t, shortLog...)
	witness := witnesses[0]
	s.lead(trio[1])
	s.lag(witnesses...)
	s.Heal()
	s.runApart(witness, trio[0])
	s.whole(witness)
	var fault error
	if !strings.Contains(witness.Log(), "has lost acknowledged writes") {
		fault = errors.New("the witness swapped a file in over the only copy of an acknowledged write")
	}
	knownbug.FailsAtTimes(t, fault)
}
