package lease

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/state"
)

func TestTableAgreesWithAMap(t *testing.T) {
	var timers table
	model, random := map[int64]timer{}, rand.New(rand.NewPCG(1, 2))
	byID := func(a, b timer) int { return cmp.Compare(a.ID, b.ID) }
	for step := range uint64(20_000) {
		id, at := random.Int64N(12), time.Duration(random.IntN(100))
		switch random.IntN(4) {
		case 0:
			timers.remove(id)
			delete(model, id)
		case 1:
			model[id] = timer{LeaseStamp: state.LeaseStamp{ID: id, Renewed: step}, deadline: at}
			timers.set(model[id])
		case 2:
			if got, ok := timers.get(id); got != model[id] || ok != (model[id] != timer{}) {
				t.Fatalf("step %d: lease %d has %+v, want %+v", step, id, got, model[id])
			}
		default:
			want := slices.DeleteFunc(slices.SortedFunc(maps.Values(model), byID), func(one timer) bool { return one.deadline > at })
			if got := timers.due(dueTest{now: at}, 1); len(got) != min(len(want), 1) {
				t.Fatalf("step %d: found %v of %v", step, got, want)
			}
			got := slices.SortedFunc(slices.Values(timers.due(dueTest{now: at}, math.MaxInt)), byID)
			if !slices.Equal(got, want) {
				t.Fatalf("step %d: %v are due, want %v", step, got, want)
			}
		}
	}
}
