package rpc

import (
	"math/rand/v2"
	"testing"
)

func TestStreamTableAgreesWithAMap(t *testing.T) {
	var table streamTable
	model := map[uint32]*Stream{}
	for _, ids := range []uint32{3, 40, 5000, 6} {
		for range 10 * ids {
			id := 2*rand.Uint32N(ids) + 1
			s := table.get(id)
			if s != model[id] || table.count != len(model) {
				t.Fatalf("stream %d is %p of %d, want %p of %d", id, s, table.count, model[id], len(model))
			}
			if s == nil {
				model[id] = &Stream{pipe: pipe{id: id}}
				table.add(model[id])
			} else {
				delete(model, id)
				table.remove(s)
				table.remove(s)
			}
		}
		for s := range table.all {
			delete(model, s.id)
			table.remove(s)
		}
		if len(model) > 0 || table.count > 0 || table.many != nil {
			t.Fatalf("%d streams were not visited, and %d are left in %d buckets", len(model), table.count, len(table.many))
		}
	}
}
