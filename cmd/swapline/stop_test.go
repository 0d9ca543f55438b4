package main

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStopEndsWithin30sThoughTheDiskTakesLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for closing, clean := range map[time.Duration]bool{25 * time.Second: true, time.Minute: false} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			began := time.Now()
			err := stopInTime(ctx, func(ctx context.Context) error { <-ctx.Done(); time.Sleep(closing); return nil })
			if took := time.Since(began) - time.Hour; took >= 30*time.Second || (err == nil) != clean {
				t.Errorf("a stop that needs %v ended after %v with %v", closing, took, err)
			}
			cancel()
			time.Sleep(closing)
		}
	})
}
