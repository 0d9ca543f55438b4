//go:build faults || external

package scenarios

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// Whatever supervises a replica that has failed restarts it only once it exits.
func TestAFailedReplicaExitsThoughNothingReadsItsLog(t *testing.T) { failWithAFullLog(t) }

func TestAReplicaWithAWrongSettingExitsThoughNothingReadsItsLog(t *testing.T) {
	failWithAFullLog(t, "--election-timeout=soon")
}

// failWithAFullLog starts a replica that cannot make its data directory, with more flags.
func failWithAFullLog(t *testing.T, flags ...string) {
	t.Helper()
	s := layOut(t, cluster.Options{Size: 1})
	unread, log, err := os.Pipe()
	s.must(err)
	defer log.Close()
	defer unread.Close()
	go func() { _, _ = log.Write(make([]byte, 4<<20)) }() // keeps the pipe full
	_, err = unread.Read(make([]byte, 1))
	s.must(err)

	file := filepath.Join(t.TempDir(), "file")
	s.must(os.WriteFile(file, nil, 0o600))
	serve := exec.CommandContext(s.within(patience), clustertest.Binary(t), "serve", "--data-dir", filepath.Join(file, "data"),
		"--listen-client-urls", s.Node(0).ClientURL, "--listen-peer-urls", s.spareURL())
	serve.Args, serve.Stderr = append(serve.Args, flags...), log
	if exit, ok := errors.AsType[*exec.ExitError](serve.Run()); !ok || exit.ExitCode() != 1 {
		t.Errorf("the replica ended with %v, want exit status 1", exit)
	}
}
