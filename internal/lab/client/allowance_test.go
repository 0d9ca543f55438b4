package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAVisitReadsMoreOfInputThatHasWaitedInFrontOfAReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, lapAgo := &leanConn{}, time.Now().Add(-100*time.Millisecond)
		if got := c.allowance(lapAgo); got != readBytes {
			t.Errorf("with no call in progress, a visit reads %d bytes", got)
		}
		c.streams.calls = append(c.streams.calls, &leanStream{})
		if got := c.allowance(time.Now()); got != readBytes {
			t.Errorf("a loop that is on time reads %d bytes", got)
		}
		if got := c.allowance(lapAgo); got < 2<<20 {
			t.Errorf("after a long lap, a visit reads %d bytes", got)
		}
	})
}
