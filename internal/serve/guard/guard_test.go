package guard

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestIdleBucketsAreDroppedAndBusyOnesKept(t *testing.T) {
	var b buckets
	now := time.Now()
	for i := range 100_000 {
		now = now.Add(time.Millisecond)
		b.get(fmt.Append(nil, i), 1, now).AllowN(now, 1)
		if passed := b.get([]byte("busy"), 1, now).AllowN(now, 1); passed != (i%1000 == 0) {
			t.Fatalf("request %d: passed is %v", i, passed)
		}
	}
	if len(b.byName) > 3000 {
		t.Errorf("%d buckets are kept", len(b.byName))
	}
}

func TestSuspectsLeaveUnlessAddedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s suspects
		s.add("old/")
		for range 3 {
			s.add("lasting/")
			time.Sleep(suspicionTime - time.Second)
		}
		if s.hasPrefixOf([]byte("old/k")) || !s.hasPrefixOf([]byte("lasting/k")) || s.hasPrefixOf([]byte("last")) {
			t.Error("the wrong names are suspect")
		}
		if time.Sleep(2 * suspicionTime); !s.empty() {
			t.Error("a name is suspect for good")
		}
	})
}
