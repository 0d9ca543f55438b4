package watch

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/swapline/swapline/internal/state/schema"
)

func TestIndexMatchesWhatAFullSearchDoes(t *testing.T) {
	keys := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 2, 0xff}), 0, 3)
	rapid.Check(t, func(t *rapid.T) {
		var x index
		var all []*watcher
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				start, end := keys.Draw(t, "key"), keys.Draw(t, "end")
				if rapid.Bool().Draw(t, "prefix") {
					end = schema.PrefixEnd(start)
				}
				w := &watcher{selection: selection{span: spanOf(start, end), prevKV: rapid.Bool().Draw(t, "previous"), noPut: rapid.Bool().Draw(t, "filter")}}
				x.add(w)
				all = append(all, w)
			},
			"remove": func(t *rapid.T) {
				if len(all) == 0 {
					t.Skip()
				}
				i := rapid.IntRange(0, len(all)-1).Draw(t, "which")
				x.remove(all[i])
				all = slices.Delete(all, i, i+1)
			},
			"": func(t *rapid.T) {
				key := keys.Draw(t, "probe")
				want := slices.DeleteFunc(slices.Clone(all), func(w *watcher) bool {
					return bytes.Compare(key, []byte(w.start)) < 0 || w.end != "" && bytes.Compare(key, []byte(w.end)) >= 0
				})
				var got []*watcher
				for _, g := range x.match(key, nil) {
					got = append(got, g.members...)
				}
				if len(got) != len(want) || slices.ContainsFunc(want, func(w *watcher) bool { return !slices.Contains(got, w) }) {
					t.Fatalf("key %q matched %d watchers, want these %d: %v", key, len(got), len(want), want)
				}
			},
		})
	})
}
