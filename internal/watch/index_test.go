package watch

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestIndexMatchesWhatAFullSearchDoes(t *testing.T) {
	keys := rapid.SliceOfN(rapid.ByteRange(0, 3), 0, 3)
	rapid.Check(t, func(t *rapid.T) {
		var x index
		var all []*watcher
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				w := &watcher{selection: selection{span: spanOf(keys.Draw(t, "key"), keys.Draw(t, "end"))}}
				w.slot = x.add(w)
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
					return bytes.Compare(key, w.start) < 0 || w.end != nil && bytes.Compare(key, w.end) >= 0
				})
				got := slices.Concat(x.match(key, nil)...)
				if len(got) != len(want) || slices.ContainsFunc(want, func(w *watcher) bool { return !slices.Contains(got, w) }) {
					t.Fatalf("key %q matched %d watchers, want these %d: %v", key, len(got), len(want), want)
				}
			},
		})
	})
}
