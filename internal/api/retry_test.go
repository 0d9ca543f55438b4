package api

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestEachRetryPolicyTriesAtItsTimes(t *testing.T) {
	const callersDeadline = 4950 * time.Millisecond
	every := func(pause, last int64) (times []int64) {
		for at := int64(0); at <= last; at += pause {
			times = append(times, at)
		}
		return times
	}
	for name, c := range map[string]struct {
		policy retryPolicy
		wantMs []int64
	}{
		"untilReady":      {untilReady, every(100, 4900)},
		"untilJobEnds":    {untilJobEnds, every(20, 4940)},
		"untilTokenKnown": {untilTokenKnown, every(100, 4000)},
		"pastAnElection":  {pastAnElection, every(20, 180)},
		"untilWithdrawn":  {untilWithdrawn, []int64{0, 100, 300, 700, 1500, 2500, 3500, 4500}},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), callersDeadline)
			defer cancel()
			began := time.Now()
			var gotMs []int64
			done := retry(ctx, c.policy, func() bool {
				gotMs = append(gotMs, time.Since(began).Milliseconds())
				return false
			})
			if done || !slices.Equal(gotMs, c.wantMs) {
				t.Errorf("%s: done is %t after tries at %v ms, want %v", name, done, gotMs, c.wantMs)
			}
		})
	}
}

func TestACallThatHasEndedIsStillTriedOnce(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if !retry(ctx, untilReady, func() bool { return true }) {
		t.Error("a try that succeeds was not reported")
	}
}
