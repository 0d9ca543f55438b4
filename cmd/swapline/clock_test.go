package main

import (
	"testing"
	"time"
)

func TestATimeIsRefusedIfTheReplicasClockIsAnother(t *testing.T) {
	asked := time.Now()
	answered := asked.Add(5 * time.Second)
	for theirs, refused := range map[time.Time]bool{
		{}: false, asked: false, answered: false, asked.Add(-15 * time.Second): true, answered.Add(2 * time.Second): true,
	} {
		if err := requireSameClock(theirs, asked, answered); refused != (err != nil) {
			t.Errorf("a reading of %v gave %v", theirs.Sub(asked), err)
		}
	}
}
