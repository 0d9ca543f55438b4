//go:build faults || external

package scenarios

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// hostOfAFailingReplica has one voter, which exits at each start before it opens a port.
func hostOfAFailingReplica(ctx context.Context, binary, dir string) *exec.Cmd {
	return exec.CommandContext(ctx, binary, "host", "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3,127.0.0.4,127.0.0.5",
		"--index", "0", "--data-dir", dir, "--", "--no-such-flag")
}

func TestHostRestartsReplicasWhileNothingReadsItsLog(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(r, w *os.File) error{
		"gone": func(r, _ *os.File) error { return r.Close() },
		"stalled": func(_, w *os.File) error {
			for err := w.SetWriteDeadline(time.Now().Add(time.Second)); !errors.Is(err, os.ErrDeadlineExceeded); _, err = w.Write(make([]byte, 1<<20)) {
				if err != nil {
					return err
				}
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			binary, dir := clustertest.Binary(t), t.TempDir()
			r, w, err := os.Pipe()
			if err != nil {
				t.Fatal(err)
			}
			defer r.Close()
			defer w.Close()
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			host := hostOfAFailingReplica(ctx, binary, dir)
			host.Stderr = w
			if err := errors.Join(spoil(r, w), host.Start()); err != nil {
				t.Fatal(err)
			}
			err = cluster.Poll(ctx, func() error {
				log, err := os.ReadFile(filepath.Join(dir, "c0-v0.log"))
				if strings.Count(string(log), "swapline: error") < 3 {
					return errors.Join(err, errors.New("the replica has not been started three times"))
				}
				return nil
			})
			cancel()
			_ = host.Wait() // it is killed
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestHostDoesNotStartBesideABackupThatWasRestoredIntoItsOwnDirectory(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	s.restore(n, s.saveBackup(n))
	output, err := hostOfAFailingReplica(s.within(patience), clustertest.Binary(t), n.DataDir).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "no replica here would use it") {
		t.Errorf("the host ended with %v, and said: %s", err, output)
	}
}

// The variable makes it log a line, and the check needs no port.
func TestReplicaOutlastsTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	serve := exec.Command(clustertest.Binary(t), "serve", "--check")
	serve.Env, serve.Stderr = append(os.Environ(), "SWAPLINE_NO_SUCH_SETTING=1"), w
	if err := errors.Join(r.Close(), serve.Run()); err != nil {
		t.Error(err)
	}
}
