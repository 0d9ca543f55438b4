//go:build faults || external

package scenarios

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// hostProcess is a `swapline host` that has one voter.
type hostProcess struct {
	logPath string
	stop    func()
}

func hostCommand(t *testing.T, dir string, hosts []string, index int, flags ...string) *exec.Cmd {
	layout := []string{"host", "--hosts", strings.Join(hosts, ","), "--index", strconv.Itoa(index), "--data-dir", dir, "--base-port", "2479"}
	return exec.Command(clustertest.Binary(t), append(layout, flags...)...)
}

func startHost(t *testing.T, hosts []string, index int, serveFlags []string) hostProcess {
	t.Helper()
	return startHostIn(t, t.TempDir(), hosts, index, append([]string{"--"}, serveFlags...)...)
}

func startHostIn(t *testing.T, dir string, hosts []string, index int, flags ...string) hostProcess {
	t.Helper()
	cmd := hostCommand(t, dir, hosts, index, flags...)
	exited, err := cluster.StartChild(cmd, nil)
	if err != nil {
		t.Fatal(err)
	}
	stop := sync.OnceFunc(func() {
		_ = cmd.Process.Signal(syscall.SIGTERM) // it may have exited
		if err := <-exited; err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(stop)
	return hostProcess{filepath.Join(dir, fmt.Sprintf("c0-v%d.log", index)), stop}
}

// awaitLog returns the voter's log once it has one of the texts.
func (h hostProcess) awaitLog(t *testing.T, texts ...string) (log string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err := cluster.Poll(ctx, func() error {
		data, err := os.ReadFile(h.logPath)
		if log = string(data); !slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(log, text) }) {
			return errors.Join(err, fmt.Errorf("no line has one of %q:\n%s", texts, log))
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return log
}

// Every layout uses the same names, and a store keeps calling the address of a host that it has lost.
func TestEmptyHostJoinsOnlyItsOwnStore(t *testing.T) {
	const serving, refusing = "caught up and serving", "do not describe"
	subnet := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256))
	ours := []string{subnet + "1", subnet + "2", subnet + "3", subnet + "4", subnet + "5"}
	theirs := []string{subnet + "6", subnet + "7", subnet + "8", subnet + "9", ours[4]}
	token := []string{"--initial-cluster-token=ours"}

	var store []hostProcess
	for i := range ours {
		store = append(store, startHost(t, ours, i, token))
	}
	for _, h := range store {
		h.awaitLog(t, serving)
	}
	store[4].stop()
	for _, c := range []struct {
		hosts, flags []string
		want         string
	}{
		{theirs, nil, refusing},
		{ours, []string{"--initial-cluster-token=theirs"}, refusing},
		{ours, token, serving},
	} {
		h := startHost(t, c.hosts, 4, c.flags)
		if log := h.awaitLog(t, serving, refusing); !strings.Contains(log, c.want) {
			t.Errorf("with the hosts %v and the flags %v, no line has %q:\n%s", c.hosts, c.flags, c.want, log)
		}
		h.stop()
	}
}

func TestHostsFoundTheirStoreOnlyByInit(t *testing.T) {
	t.Parallel()
	subnet := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256))
	hosts, dir := []string{subnet + "1", subnet + "2", subnet + "3", subnet + "4", subnet + "5"}, t.TempDir()
	printed, err := hostCommand(t, dir, hosts, 0, "--init").Output()
	if err != nil {
		t.Fatal(err)
	}
	id := "--store-id=" + strings.TrimSpace(string(printed))
	var store []hostProcess
	for i := range hosts {
		store = append(store, startHostIn(t, t.TempDir(), hosts, i, id))
	}
	store[0].awaitLog(t, "an empty disk does not bootstrap it again")
	store[0].stop()
	store[0] = startHostIn(t, dir, hosts, 0, id)
	for _, h := range store {
		h.awaitLog(t, "caught up and serving")
	}
}
