package auth

import (
	"fmt"
	"testing"
)

func TestAnEditCostsOnlyItsOwnEntries(t *testing.T) {
	c := epochCache[*Principal]{mostBytes: 1 << 20}
	at := func(n byte) epoch { return epoch{'e', n} }
	kept := func(e epoch) (names []string) {
		for _, name := range []string{"ann", "bob", "cat"} {
			if _, found := c.get(e, name); found {
				names = append(names, name)
			}
		}
		return names
	}
	edits.add(at(0), at(1), []Subject{{Name: "ann"}})
	for name, role := range map[string]string{"ann": "a", "bob": "b", "cat": "ann"} {
		c.put(at(1), name, &Principal{name: name, roles: []string{role}})
	}
	for _, step := range []struct {
		before, after byte
		changed       Subject
		want          string
	}{
		{1, 2, Subject{Name: "new", Role: true}, "[ann bob cat]"},
		{2, 3, Subject{Name: "ann"}, "[bob cat]"},
		{1, 2, Subject{Name: "new", Role: true}, "[bob cat]"}, // applied again
		{3, 4, Subject{Name: "b", Role: true}, "[cat]"},
		{4, 5, Subject{}, "[]"},
		{1, 6, Subject{Name: "cat"}, "[ann bob]"}, // another history
		{7, 8, Subject{Name: "cat"}, "[]"},        // after a swap
	} {
		if edits.add(at(step.before), at(step.after), []Subject{step.changed}); fmt.Sprint(kept(at(step.after))) != step.want {
			t.Errorf("%+v keeps %v", step, kept(at(step.after)))
		}
		if older := kept(at(0)); older != nil {
			t.Errorf("an earlier state gets %v", older)
		}
	}
}

func TestAFullCacheStaysFull(t *testing.T) {
	const fit, each = 100 * cacheShards, entryOverhead + principalBytes + 6
	c := epochCache[*Principal]{mostBytes: fit * each}
	for i := range 5 * fit {
		c.put(epoch{}, fmt.Sprintf("%06d", i), &Principal{})
	}
	for i := range c.shards {
		if n := len(c.shards[i].entries); n != fit/cacheShards {
			t.Fatalf("a shard has %d entries", n)
		}
	}
}
