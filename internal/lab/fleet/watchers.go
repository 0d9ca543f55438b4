package fleet

import (
	"cmp"
	"fmt"
	"math/rand/v2"
)

// assignWatchers decides who watches what. Every agent's watcher of its own group comes first.
func (s *shard) assignWatchers() {
	for i := range s.portion(s.Data.Groups) {
		// Where observers do the watching, the list alone is wanted: a comparison needs each key's revision.
		team := s.teams[i%len(s.teams)]
		owner := team[i/len(s.teams)%len(team)]
		owner.follow(s.groups(i*s.count+s.index, 1)).listOnly = s.Observers > 0
	}
	for _, a := range s.agents {
		if s.Broadcast && a.number < cmp.Or(s.Audience, s.Connections) {
			a.follow(oneKey(broadcastID))
		}
		a.followShared((s.SharedWatches + s.Connections - 1 - a.number) / s.Connections)
	}
	for _, observer := range s.everyone[len(s.agents):] {
		observer.follow(s.groups(0, s.Data.Groups)).previous = true
	}
}

func (a *agent) follow(keys span) *watcher {
	w := &watcher{span: keys}
	a.watchers = append(a.watchers, w)
	if s := a.shard; s.Mirrors {
		s.mirrors = append(s.mirrors, mirror{a, w})
	}
	return w
}

// followShared picks that many of the small groups, each once. A few are wanted by nearly everyone.
func (a *agent) followShared(count int) {
	s, taken := a.shard, map[int]bool{}
	random := rand.New(rand.NewPCG(^s.Seed, uint64(a.number)))
	for len(taken) < min(count, s.Data.SmallGroups) {
		draw := random.Float64()
		if group := s.scatter(int(draw*draw*float64(s.Data.SmallGroups)), s.Data.SmallGroups); !taken[group] {
			taken[group] = true
			a.follow(s.groups(group, 1))
		}
	}
}

// addWatches makes the shard's part of the extra watches. Their keys are spread evenly over its own.
func (s *shard) addWatches(more MoreWatches) error {
	var added []*watcher
	count := s.portion(more.Count)
	s.do(func() {
		agents := s.agentsAt(more.Endpoint)
		for i := 0; i < count && len(agents) > 0; i++ {
			added = append(added, agents[i%len(agents)].follow(oneKey(s.keyID(i*len(s.keys)/count))))
		}
		for _, a := range agents {
			a.resume("")
		}
	})
	if len(added) < count {
		return fmt.Errorf("some workers have no connection to %s to hold watches", more.Endpoint)
	}
	left := s.await(func() int {
		for len(added) > 0 && added[0].created {
			added = added[1:]
		}
		return len(added)
	})
	if left > 0 {
		return fmt.Errorf("%s did not make all of its watches", more.Endpoint)
	}
	return nil
}
