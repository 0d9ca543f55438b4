//go:build external

package clienttest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// rollUnderNode restarts three voters, each so long after the last one was ready. It returns an error if Node shunned all at once.
func rollUnderNode(t *testing.T, pause time.Duration) error {
	voters := clustertest.Start(t, cluster.Options{Size: 3})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	s := &swap{t: t, ctx: ctx, Cluster: voters}
	script := s.start(s.withModules(exec.CommandContext(ctx, "node", append([]string{"testdata/rolling.js"}, s.Endpoints()...)...)))
	script.await("reading")
	for i, n := range s.Nodes() {
		if i > 0 {
			time.Sleep(pause)
		}
		s.check(n.Terminate(ctx))
		time.Sleep(300 * time.Millisecond) // for three calls to find it down
		s.check(n.Start())
		s.check(cluster.Poll(ctx, func() error { _, err := n.Get(ctx, "/readyz"); return err }))
	}
	_, err := fmt.Fprintln(script.input)
	s.check(err)
	script.await("shut out:")
	if count := <-script.lines; count != "0" {
		return fmt.Errorf("%s reads found the circuit breaker of every endpoint open", count)
	}
	return nil
}

// packagedPause returns the seconds that a setting in a packaged file gives, or zero if it is absent.
func packagedPause(t *testing.T, file, setting string) (pause time.Duration) {
	text, err := os.ReadFile("../../../packaging/" + file)
	if seconds := regexp.MustCompile(`(?m)^` + setting + ` (\d+)`).FindSubmatch(text); seconds != nil {
		pause, err = time.ParseDuration(string(seconds[1]) + "s")
	}
	if err != nil {
		t.Fatal(err)
	}
	return pause
}

func TestARollingRestartAtThePackagedPaceDoesNotShutNodeOut(t *testing.T) {
	t.Parallel()
	pause := min(packagedPause(t, "swapline.service", "ExecStartPost=/bin/sleep"), packagedPause(t, "kubernetes.yaml", "  minReadySeconds:"))
	if err := rollUnderNode(t, pause); err != nil {
		t.Error(err)
	}
}

func TestARollingRestartThatWaitsOnlyForReadinessDoesNotShutNodeOut(t *testing.T) {
	t.Parallel()
	knownbug.FailsAtTimes(t, rollUnderNode(t, 0))
}
