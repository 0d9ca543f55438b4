package pump_test

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/swapline/swapline/internal/pump"
)

// synctest fails the test if a goroutine outlives it, so this also shows that an idle queue has none.
func TestItemsPushedDuringADrainFormTheNextBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batches := make(chan []int)
		var q pump.Queue[int]
		q.Init(func(batch []int) { batches <- batch })
		q.Push(1)
		synctest.Wait()
		q.Push(2)
		q.Push(3)
		if q.Len() != 3 {
			t.Errorf("Len = %d, want 3", q.Len())
		}
		if first, second := <-batches, <-batches; !slices.Equal(first, []int{1}) || !slices.Equal(second, []int{2, 3}) {
			t.Errorf("drained %v and %v", first, second)
		}
		q.Wait()
		if q.Len() != 0 {
			t.Errorf("Len = %d after Wait", q.Len())
		}
	})
}

func TestAReservedPlaceComesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var drained []int
		var q pump.Queue[int]
		q.Init(func(batch []int) { drained = append(drained, batch...) })
		for _, c := range []struct{ pushed, released, want []int }{
			{nil, nil, nil}, {[]int{2}, nil, []int{2}}, {nil, []int{1}, []int{1}}, {[]int{2, 3}, []int{1}, []int{1, 2, 3}},
		} {
			drained = nil
			if !q.Reserve() || q.Reserve() {
				t.Fatal("an empty queue has not exactly one place to reserve")
			}
			q.Push(c.pushed...)
			synctest.Wait()
			if drained != nil {
				t.Errorf("%v went ahead of the reserved place", drained)
			}
			q.Release(c.released...)
			q.Wait()
			if !slices.Equal(drained, c.want) {
				t.Errorf("drained %v, want %v", drained, c.want)
			}
		}
	})
}
