package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/node/datadir"
)

// commandIn has credentials of its own, for a storage on loopback.
func commandIn(t *testing.T, dir, arguments string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), clustertest.Binary(t), strings.Fields(arguments)...)
	command.Dir, command.Env = dir, []string{"AWS_ACCESS_KEY_ID=id", "AWS_SECRET_ACCESS_KEY=secret"}
	return command
}

// Promises: restore-4.
func TestARestoreMarksItsDirectoryWhateverFails(t *testing.T) {
	for _, arguments := range []string{
		"s3://backups/prod --s3-endpoint http://127.0.0.1:1 --decrypt-with missing --until 5",
		"s3://backups/prod --until 5",
		"gs://backups/prod",
		"",
		"backup.db --name=",
		"backup.db --name",
		"backup.db --bump-revision 1e9",
		"backup.db --keep-revision --bump-revision 1000",
		". --until yesterday",
		". --skip-hash-check",
		"backup.db --mark-compacted",
		"backup.db --initial-cluster other=http://127.0.0.1:1",
	} {
		dir := t.TempDir()
		said, err := commandIn(t, dir, "snapshot restore --data-dir data "+arguments).CombinedOutput()
		if _, missing := os.Stat(filepath.Join(dir, "data", datadir.RestoringName)); err == nil || missing != nil {
			t.Errorf("a replica could start after %q, which said: %s", arguments, said)
		}
	}
}

func TestASecondKeygenKeepsTheKeyAndPrintsItsPublicKeyAgain(t *testing.T) {
	dir := t.TempDir()
	first, firstErr := commandIn(t, dir, "archive keygen key").Output()
	second, secondErr := commandIn(t, dir, "archive keygen key").Output()
	if firstErr != nil || secondErr == nil || string(second) != string(first) {
		t.Errorf("it gave %q and %v, and then %q and %v", first, firstErr, second, secondErr)
	}
}

func TestAClosedTerminalLeavesNothingInScratch(t *testing.T) {
	// This process must not ignore the signal, as it does under nohup, or the commands would too.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	defer signal.Reset(syscall.SIGHUP)
	for _, arguments := range []string{"history k --archive", "snapshot status", "snapshot restore --until 5"} {
		dir, scratch := t.TempDir(), t.TempDir()
		silent, err := net.Listen("tcp", "127.0.0.1:0")
		if err := errors.Join(err, commandIn(t, dir, "archive keygen key").Run()); err != nil {
			t.Fatal(err)
		}
		reach := fmt.Sprintf("--decrypt-with key --scratch %s --s3-endpoint http://%s", scratch, silent.Addr())
		command := commandIn(t, dir, arguments+" s3://backups/prod "+reach)
		if err := command.Start(); err != nil {
			t.Fatal(err)
		}
		ended := make(chan error, 1)
		go func() { ended <- errors.Join(command.Wait(), silent.Close()) }()
		conn, err := silent.Accept() // the command has its directory in scratch by now
		if err := errors.Join(err, command.Process.Signal(syscall.SIGHUP)); err != nil {
			t.Fatal(err)
		}
		err = errors.Join(<-ended, conn.Close())
		if left, _ := os.ReadDir(scratch); len(left) > 0 {
			t.Errorf("%s ended with %v, and left %v", arguments, err, left)
		}
	}
}
