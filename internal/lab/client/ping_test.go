package client

import (
	"testing"
	"time"
)

func TestAPingsDeadlineDoesNotWaitBehindOtherTimers(t *testing.T) {
	loop, err := NewLoop()
	if err != nil {
		t.Fatal(err)
	}
	defer loop.close()
	for range 10 {
		loop.After(-time.Hour, func() { time.Sleep(fullTurn) })
	}
	noticed := false
	loop.pings.add(0, func() { noticed = true })
	loop.runTimers(time.Now())
	if !noticed {
		t.Error("it was left for a later turn")
	}
}
