package demo

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/lab/bench"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/record"
)

func TestDemoSwapsAndLeavesNothingBehind(t *testing.T) {
	temporary := t.TempDir()
	cmd := exec.CommandContext(t.Context(), clustertest.Binary(t), "demo")
	cmd.Env = append(os.Environ(), "TMPDIR="+temporary)
	output, err := cmd.CombinedOutput()
	if err != nil || !strings.Contains(string(output), "swapped the file in") || !strings.Contains(string(output), "PASS") {
		t.Fatalf("%v\n%s", err, output)
	}
	if strings.Contains(string(output), "\x1b") {
		t.Error("terminal codes went into a pipe")
	}
	if left, _ := os.ReadDir(temporary); len(left) > 0 {
		t.Errorf("it left %v behind", left)
	}
}

func TestVerdictFailsOnAWrongAnswerOrNoSwap(t *testing.T) {
	for name, spoil := range map[string]func(*bench.Result){
		"":             func(*bench.Result) {},
		"wrong answer": func(r *bench.Result) { r.Record.WrongAnswer(errors.New("stale")) },
		"lost lease":   func(r *bench.Result) { r.Record.LeasesLost++ },
		"no install":   func(r *bench.Result) { r.Summary.Installs = 0 },
		"crash":        func(r *bench.Result) { r.Broken = "a replica died" },
	} {
		result := &bench.Result{Record: record.New(), Summary: bench.Summary{Installs: 1, CatchUp: 1}}
		spoil(result)
		if err := verdict(io.Discard, result); (err == nil) != (name == "") {
			t.Errorf("%q gives %v", name, err)
		}
	}
}
