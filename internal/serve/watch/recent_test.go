package watch

import (
	"fmt"
	"strings"
	"testing"
)

func TestAWatcherThatStallsIsServedFromMemoryAndThenFromTheFile(t *testing.T) {
	const valueBytes = 1 << 20
	for name, writes := range map[string]int{
		"briefly":                 streamBytes/valueBytes + 4,
		"past what the hub keeps": (streamBytes+recentBytes)/valueBytes + 4,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 0)
			c := f.connect(nobody)
			request := key("a")
			request.PrevKv = true
			c.watch(request)
			var want []string
			for i := range writes {
				f.Do(put("a", fmt.Sprintf("%08d%s", i, strings.Repeat("v", valueBytes))))
				f.settle()
				want = append(want, fmt.Sprintf("%d PUT a=%08d was %08d", i+2, i, i-1))
			}
			want[0] = "2 PUT a=00000000"
			f.hub.await(func() {
				kept, stalledAt := &f.hub.recent, c.watchers[0].next
				if kept.bytes > recentBytes || !kept.has(int64(writes+1)) || kept.has(stalledAt) != (name == "briefly") {
					t.Errorf("%d bytes from revision %d are kept for a watcher at %d", kept.bytes, kept.from, stalledAt)
				}
			})
			c.expect(want...)
			f.settle()
			f.hub.await(func() {
				if f.hub.recent.bytes > 0 {
					t.Error("events are kept though no watcher is behind")
				}
			})
		})
	}
}
