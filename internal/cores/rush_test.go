package cores

import (
	"testing"
	"testing/synctest"
)

func TestNoFleetIsConnectingOnASimulatedClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if Rushing() {
			t.Error("a fleet is connecting, though no client has come")
		}
	})
}
