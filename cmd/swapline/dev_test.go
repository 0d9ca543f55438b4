package main

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

func TestDevServesUntilInterrupted(t *testing.T) {
	temporary := t.TempDir()
	dev := exec.CommandContext(t.Context(), clustertest.Binary(t), "dev", "--read-replicas=1")
	dev.Env, dev.Stderr = append(os.Environ(), "TMPDIR="+temporary), os.Stderr
	output, err := dev.StdoutPipe()
	if err == nil {
		err = dev.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	var pids []int
	var endpoint string
	for lines := bufio.NewScanner(output); lines.Scan() && !strings.Contains(lines.Text(), "Ctrl-C"); {
		var name, url string
		var pid int
		if _, err := fmt.Sscanf(lines.Text(), "%s %s pid %d", &name, &url, &pid); err == nil {
			pids, endpoint = append(pids, pid), url
		}
	}
	if len(pids) != 6 {
		t.Fatalf("it lists %d replicas, want five and a read replica", len(pids))
	}
	store, err := client.Target{Endpoints: []string{endpoint}}.Client()
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	if _, err := store.Put(t.Context(), "greeting", "hello"); err != nil {
		t.Error(err)
	}

	if err := dev.Process.Signal(os.Interrupt); err != nil {
		t.Fatal(err)
	}
	if err := dev.Wait(); err != nil {
		t.Errorf("after Ctrl-C: %v", err)
	}
	for _, pid := range pids {
		if syscall.Kill(pid, 0) == nil {
			t.Errorf("replica %d outlived it", pid)
		}
	}
	if left, _ := os.ReadDir(temporary); len(left) > 0 {
		t.Errorf("it left %v behind", left)
	}
}
