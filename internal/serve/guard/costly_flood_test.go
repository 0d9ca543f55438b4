package guard

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/swapline/swapline/internal/lab/knownbug"
)

func TestAFloodOnSlowProcessorsSparesOthers(t *testing.T) {
	const commit, work = 3 * time.Millisecond, time.Millisecond
	var fault error
	synctest.Test(t, func(t *testing.T) {
		if _, median := newModel(commit, work).flood(t, 300, "modest"); median > 4*(commit+work) {
			fault = fmt.Errorf("another user's median write took %v, and takes %v alone", median, commit+work)
		}
	})
	knownbug.Fails(t, fault)
}
