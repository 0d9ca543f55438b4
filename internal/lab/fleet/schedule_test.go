package fleet

import (
	"maps"
	"slices"
	"testing"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/dataset"
)

func idleShard(t *testing.T, index, count int) *shard {
	config := Config{Target: client.Target{Endpoints: []string{"unused"}}, Data: dataset.Dataset{Groups: 1001, KeysPerGroup: 100}, Connections: 1001}
	s, err := newShard(config, index, count)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.close)
	s.plan.Skew = 0.99
	return s
}

func TestKeysAreSeededSkewedAndTheShardsOwn(t *testing.T) {
	const shards, draws = 4, 50_000
	hits := map[int]int{}
	for index := range shards {
		s, twin := idleShard(t, index, shards), idleShard(t, index, shards)
		for range draws {
			id := s.pickKey()
			if hits[id]++; id != twin.pickKey() || s.key(id) == nil {
				t.Fatalf("shard %d drew key %d, which is not repeatable or not its own", index, id)
			}
		}
	}
	counts, top := slices.Sorted(maps.Values(hits)), 0
	for _, count := range counts[len(counts)-1000:] {
		top += count
	}
	if share := float64(top) / (shards * draws); share < 0.55 || share > 0.65 {
		t.Errorf("the hottest 1%% of keys got %.2f of the draws", share)
	}
}

func TestWriteCountsAsUndeliveredUntilItsWatcherHasIt(t *testing.T) {
	s := idleShard(t, 0, 1)
	w := s.agents[0].watchers[0]
	w.heard = make([]sighting, w.count)
	key, owed := s.key(5), func() int { return len(slices.Collect(s.debts)) }
	if err := key.learn(nil, write{revision: 9, serial: 1}); err != nil || owed() != 1 {
		t.Errorf("after an acknowledgement: %v, %d undelivered", err, owed())
	}
	if w.heard[5].revision = 9; owed() != 0 {
		t.Errorf("after the event, %d are undelivered", owed())
	}
	if key.learn(nil, write{revision: 9, serial: 2}) == nil {
		t.Error("two values at one revision pass")
	}
}
