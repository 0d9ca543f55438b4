//go:build external

package clienttest

import (
	"fmt"
	"net/url"
	"os/exec"
	"testing"
)

func TestPythonEtcd3(t *testing.T) {
	t.Parallel()
	s := startSwap(t)
	victim, err := url.Parse(s.victim.ClientURL)
	s.check(err)
	// Debian's packages are installed for its own interpreter.
	python := s.start(exec.CommandContext(s.ctx, "/usr/bin/python3", "-u", "testdata/client.py", victim.Hostname(), victim.Port()))
	s.finish(func(round int) {
		fmt.Fprintln(python.input, round)
		python.await(fmt.Sprint("passed round ", round))
	})
	fmt.Fprintln(python.input, "end")
	python.await("saw every event")
}
