package demo

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/lab/bench"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/testbed"
)

// frameInterval paces the live panel, and the questions that feed it.
const frameInterval = 200 * time.Millisecond

// show narrates a run: a line for each thing that has happened, and below
// them a panel that is redrawn.
type show struct {
	ctx  context.Context
	stop func() // ends the drawing, and waits for it

	mu         sync.Mutex
	screen     *screen
	progress   bench.Progress
	phaseBegan time.Time
}

func newShow(ctx context.Context, out io.Writer) *show {
	return &show{ctx: ctx, screen: newScreen(out), stop: func() {}}
}

// notify hears from the benchmark. The first call comes before any other.
func (s *show) notify(next bench.Progress) {
	switch next.Phase {
	case bench.Starting:
		s.startDrawing()
	case bench.Closing:
		s.stop()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	previous := s.progress.Phase
	if next.Phase == previous {
		s.progress.Loaded = max(s.progress.Loaded, next.Loaded)
		return
	}
	took := time.Since(s.phaseBegan)
	s.progress, s.phaseBegan = next, time.Now()
	s.screen.print(s.narrate(next, took)...)
}

// narrate says what has just been done, on the way into a phase.
func (s *show) narrate(p bench.Progress, took time.Duration) []string {
	done := func(format string, args ...any) string {
		return s.screen.paint(green, "✓ ") + fmt.Sprintf(format, args...)
	}
	timed := s.screen.paint(faint, " ("+bench.Short(took)+")")
	switch p.Phase {
	case bench.Loading:
		return []string{done("Started %d replicas, each a process with its own disk", run.Replicas) + timed}
	case bench.Joining:
		return []string{done("Loaded %v of configuration", run.Data) + timed}
	case bench.Steady:
		return []string{
			done("Connected %d machines, each with a lease and a watch", run.Machines) + timed,
			done("Sending %s reads and %s writes a second, checking each answer", bench.Count(run.Reads), bench.Count(run.Writes)),
		}
	case bench.Away:
		return []string{done("Cut %s off from its peers", p.Victim.Name)}
	case bench.CatchingUp:
		return []string{
			done("The others trimmed their logs: only a snapshot can help it now") + timed,
			done("Healed the link, at %v/s so that there is time to watch", run.LinkRate),
		}
	case bench.Settling:
		m := s.metrics(p.Victim)
		if m["swapline_snapshot_installs_total"] == 0 {
			return nil
		}
		publish := m["swapline_snapshot_publish_duration_seconds_sum"] / m["swapline_snapshot_publish_duration_seconds_count"]
		return []string{
			done("%s received and verified a whole file", p.Victim.Name) + timed,
			done("Meanwhile it had its peers answer %s requests", bench.Count(m["swapline_forwarded_requests_total"])),
			done("It swapped the file in, in %s, and caught up", bench.Short(time.Duration(publish*float64(time.Second)))),
		}
	}
	return nil
}

func (s *show) metrics(r *testbed.Replica) cluster.Metrics {
	metrics, _ := r.Metrics(s.ctx) // the display does without
	return metrics
}

func (s *show) startDrawing() {
	if !s.screen.live() {
		return
	}
	ctx, cancel := context.WithCancel(s.ctx)
	var drawing sync.WaitGroup
	s.stop = func() { cancel(); drawing.Wait() }
	drawing.Go(func() {
		frames := time.NewTicker(frameInterval)
		defer frames.Stop()
		for frame := 0; ; frame++ {
			select {
			case <-ctx.Done():
				return
			case <-frames.C:
			}
			s.mu.Lock()
			progress := s.progress
			s.mu.Unlock()
			lines := s.panel(ctx, progress, frame)
			s.mu.Lock()
			s.screen.draw(lines)
			s.mu.Unlock()
		}
	})
}
