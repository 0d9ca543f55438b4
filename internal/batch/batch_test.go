package batch

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// recorder notes each batch, and takes trip to run it.
type recorder struct {
	trip    time.Duration
	mu      sync.Mutex
	batches [][]int
	starts  []time.Time
}

func (r *recorder) run(items []int, _ Info) {
	r.mu.Lock()
	r.batches, r.starts = append(r.batches, items), append(r.starts, time.Now())
	r.mu.Unlock()
	time.Sleep(r.trip)
}

func TestALoneCallerNeverWaitsForTheSpacing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &recorder{trip: time.Millisecond}
		b, began := New(Spacing{Prompt: time.Second}, r.run), time.Now()
		for i := range 3 {
			b.Add(Prompt, i)
			b.Wait()
		}
		if took := time.Since(began); took != 3*r.trip {
			t.Errorf("three calls in turn took %v, want %v", took, 3*r.trip)
		}
	})
}

func TestBatchesOverlapAndNoItemJoinsOneThatHasStarted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const spacing = 10 * time.Millisecond
		r := &recorder{trip: overlap*spacing - 1}
		b := New(Spacing{Prompt: spacing}, r.run)
		var added []time.Time
		for i := range 100 {
			added = append(added, time.Now())
			b.Add(Prompt, i)
			time.Sleep(time.Millisecond)
		}
		b.Wait()
		if all := slices.Concat(r.batches...); len(all) != 100 || !slices.IsSorted(all) || len(r.batches) != 11 {
			t.Fatalf("got batches %v, want all 100 items in order, in 11", r.batches)
		}
		for i, items := range r.batches {
			for _, item := range items {
				if wait := r.starts[i].Sub(added[item]); wait < 0 || wait > spacing {
					t.Errorf("item %d waited %v, want from 0 to %v", item, wait, spacing)
				}
			}
		}
	})
}

func TestRelaxedItemsWaitUntilTheirSpacingOrAPromptOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		r := &recorder{}
		b, began := New(Spacing{Prompt: ms, Relaxed: 100 * ms}, r.run), time.Now()
		for i, pace := range []Pace{Relaxed, Relaxed, Relaxed, Relaxed, Relaxed, Prompt} {
			b.Add(pace, i)
			time.Sleep(30 * ms)
		}
		b.Wait()
		wantBatches := [][]int{{0}, {1, 2, 3}, {4, 5}}
		wantStarts := []time.Time{began, began.Add(100 * ms), began.Add(150 * ms)}
		if !slices.EqualFunc(r.batches, wantBatches, slices.Equal) || !slices.Equal(r.starts, wantStarts) {
			t.Errorf("got %v at %v, want %v at %v", r.batches, r.starts, wantBatches, wantStarts)
		}
	})
}

func TestGatheredItemsLeaveTogetherAndTheLastStopWaitsLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &recorder{}
		b := New(Spacing{Relaxed: time.Second, Linger: func() time.Duration { return time.Minute }}, r.run)
		b.Gather(func() {
			b.Add(Relaxed, 0)
			time.Sleep(time.Millisecond)
			b.Add(Relaxed, 1)
		})
		synctest.Wait()
		b.Add(Relaxed, 2)
		b.Wait()
		if !slices.EqualFunc(r.batches, [][]int{{0, 1}, {2}}, slices.Equal) || r.starts[1].Sub(r.starts[0]) != time.Minute {
			t.Errorf("got %v at %v", r.batches, r.starts)
		}
	})
}

func TestBatchesLeaveLessOftenAsTheirTripsLengthen(t *testing.T) {
	const spacing = time.Millisecond
	for trip, want := range map[time.Duration]time.Duration{3 * spacing: spacing, 48 * spacing: 4 * spacing, time.Hour: widest * spacing} {
		synctest.Test(t, func(t *testing.T) {
			r := &recorder{trip: trip}
			b := New(Spacing{Relaxed: spacing}, r.run)
			for i := range 10_000 {
				b.Add(Relaxed, i)
				time.Sleep(spacing / 10)
			}
			b.Wait()
			last := len(r.starts) - 1
			if got := r.starts[last].Sub(r.starts[last-20]) / 20; got < want*9/10 || got > want*11/10 {
				t.Errorf("with a trip of %v batches left every %v, want about %v", trip, got, want)
			}
		})
	}
}

func TestBatchesFormBehindThoseInFlightAndLingerUnderLoad(t *testing.T) {
	const us = time.Microsecond
	for name, c := range map[string]struct {
		last         bool
		trip, linger time.Duration
		want         []time.Duration
	}{
		"quick trips":        {true, 50 * us, 0, []time.Duration{0, 100 * us, 200 * us}},
		"behind a trip":      {true, 500 * us, 0, []time.Duration{0, 500 * us}},
		"behind a long trip": {true, time.Second, 0, []time.Duration{0, 1000 * us}},
		"under load":         {true, 50 * us, 700 * us, []time.Duration{0, 700 * us}},
		"passing":            {false, 500 * us, 0, []time.Duration{0, 100 * us, 500 * us}},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, began := &recorder{trip: c.trip}, time.Now()
			b := New(Spacing{Prompt: 1000 * us, Last: func() bool { return c.last }, Linger: func() time.Duration { return c.linger }}, r.run)
			for i := range 3 {
				b.Add(Relaxed, i)
				time.Sleep(100 * us)
			}
			b.Wait()
			var got []time.Duration
			for _, start := range r.starts {
				got = append(got, start.Sub(began))
			}
			if !slices.Equal(got, c.want) {
				t.Errorf("%s: batches left at %v, want %v", name, got, c.want)
			}
		})
	}
}

func TestTripsPaceRelaxedBatchesUnlessTheyTakeTooLong(t *testing.T) {
	const ms = time.Millisecond
	for trip, want := range map[time.Duration]time.Duration{2 * ms: 2 * ms, time.Second: 3 * ms} {
		synctest.Test(t, func(t *testing.T) {
			r := &recorder{trip: trip}
			b := New(Spacing{Prompt: ms, Behind: func() time.Duration { return 3 * ms }}, r.run)
			b.Add(Relaxed, 0)
			synctest.Wait()
			b.Add(Relaxed, 1)
			b.Wait()
			if got := r.starts[1].Sub(r.starts[0]); got != want {
				t.Errorf("behind a trip of %v a batch left after %v, want %v", trip, got, want)
			}
		})
	}
}

func TestFullBatchesLeaveAtOnceUntilManyAreInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const full = 10
		r := &recorder{trip: time.Hour}
		b, began := New(Spacing{Prompt: time.Second, Full: full}, r.run), time.Now()
		for i := range 20 * full {
			b.Add(Prompt, i)
			synctest.Wait()
		}
		b.Wait()
		if len(r.batches) != fullDepth+1 || !r.starts[fullDepth].After(began) {
			t.Fatalf("got %v at %v, want %d batches at once and one later", r.batches, r.starts, fullDepth)
		}
		for i := 1; i < fullDepth; i++ { // the first item left alone
			if len(r.batches[i]) != full || !r.starts[i].Equal(began) {
				t.Errorf("batch %d had %d items and waited %v", i, len(r.batches[i]), r.starts[i].Sub(began))
			}
		}
	})
}
