package server

import (
	"runtime/debug"
	"testing"
	"time"
)

func TestProcessKeepsItsSizeThroughASurge(t *testing.T) {
	const mb, given = 1 << 20, 2 << 30
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	p := pacer{percent: usualPercent, givenLimit: given}
	for _, step := range []struct {
		what       string
		live, held uint64
		surging    bool
		want       int64
	}{
		{"a replica that has just started", 10, 20, true, 128 * mb},
		{"its usual size is 330 MB", 150, 330, false, given},
		{"and now and then less", 120, 290, false, given},
		{"a surge adds 30 MB", 180, 340, true, 330 * mb},
		{"or more than fits", 400, 500, true, 632 * mb},
		{"and lets go of that", 150, 632, true, 330 * mb},
		{"it ends", 150, 330, false, given},
	} {
		p.ceiling.note(step.live*mb, step.held*mb, time.Second, step.surging)
		p.set(usualPercent, 0)
		if got := debug.SetMemoryLimit(-1); got > step.want || got < step.want-2*mb {
			t.Errorf("%s: the limit is %d MiB, want %d", step.what, got/mb, step.want/mb)
		}
	}
}
