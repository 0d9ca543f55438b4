//go:build external

package clienttest

import (
	"bufio"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

const (
	installs = "swapline_snapshot_installs_total"
	// The filler takes two minutes at slowLink, which outlasts any client's work.
	fillerValues, fillerBytes = 1200, 100 << 10
	slowLink                  = 1 << 20
)

// swap is a cluster whose victim is part-way through fetching a file, and stays so until finish.
type swap struct {
	*cluster.Cluster
	t      *testing.T
	ctx    context.Context
	victim *cluster.Node
}

func startSwap(t *testing.T) *swap {
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	t.Cleanup(cancel)
	s := &swap{t: t, ctx: ctx, Cluster: clustertest.Start(t, cluster.Options{
		Size: 5, Proxy: true, WholeFiles: true, Flags: []string{"--snapshot-count=500", "--snapshot-catchup-entries=100"},
	})}
	followers, err := s.Followers(ctx)
	s.check(err)
	s.victim = followers[0]
	s.Partition(cluster.Reset, s.victim)

	client := clustertest.Client(t, clientv3.Config{Endpoints: []string{followers[1].ClientURL}})
	var writers errgroup.Group
	writers.SetLimit(16)
	for i := range fillerValues {
		writers.Go(func() error {
			value := make([]byte, fillerBytes)
			_, _ = rand.Read(value)
			_, err := client.Put(ctx, fmt.Sprint("filler/", i), string(value))
			return err
		})
	}
	s.check(writers.Wait())
	s.check(followers[1].WaitMetric(ctx, "swapline_log_first_index", fillerValues/2))

	victim := []*cluster.Node{s.victim}
	s.SetLinks(s.Others(s.victim), victim, cluster.Link{BytesPerSecond: slowLink})
	s.SetLinks(victim, s.Others(s.victim), cluster.Link{})
	s.check(s.victim.WaitMetric(ctx, "swapline_snapshot_transfer_received_bytes", 1))
	return s
}

// finish runs work in mid-transfer, then again and again until the file is swapped in, and then once more.
func (s *swap) finish(work func(round int)) {
	work(0)
	if s.installs() != 0 {
		s.t.Fatal("the swap was over before the client had run")
	}
	s.Heal()
	for round, done := 1, false; !done; round++ {
		done = s.installs() > 0
		work(round)
	}
	if count := s.installs(); count != 1 {
		s.t.Errorf("%v installs, want one", count)
	}
}

func (s *swap) installs() float64 {
	count, err := s.victim.Metric(s.ctx, installs)
	s.check(err)
	return count
}

func (s *swap) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// expect runs a command, which must succeed and print want.
func (s *swap) expect(want string, cmd *exec.Cmd) string {
	s.t.Helper()
	output, err := cmd.CombinedOutput()
	if err != nil || !strings.Contains(string(output), want) {
		s.t.Fatalf("%s: %v; want %q in:\n%s", cmd, err, want, output)
	}
	return string(output)
}

// background is a command that runs until it is interrupted or the test ends.
type background struct {
	*exec.Cmd
	swap  *swap
	input io.Writer
	lines chan string // of standard output and error
}

func (s *swap) start(cmd *exec.Cmd) *background {
	input, err := cmd.StdinPipe()
	s.check(err)
	output, printed := io.Pipe()
	cmd.Stdout, cmd.Stderr = printed, printed
	exited, err := cluster.StartChild(cmd, nil)
	s.check(err)
	go func() { printed.CloseWithError(<-exited) }()
	b := &background{Cmd: cmd, swap: s, input: input, lines: make(chan string, 100_000)}
	go func() {
		defer close(b.lines)
		for scanner := bufio.NewScanner(output); scanner.Scan(); {
			b.lines <- scanner.Text()
		}
	}()
	s.t.Cleanup(func() {
		_ = cmd.Process.Kill()
		var unread []string
		for line := range b.lines {
			unread = append(unread, line)
		}
		if s.t.Failed() {
			s.t.Logf("%s last printed:\n%s", cmd, strings.Join(unread[max(0, len(unread)-30):], "\n"))
		}
	})
	return b
}

// await skips lines until one contains want.
func (b *background) await(want string) {
	b.swap.t.Helper()
	var skipped []string
	for line := range b.lines {
		if strings.Contains(line, want) {
			return
		}
		skipped = append(skipped, line)
	}
	b.swap.t.Fatalf("%s ended without printing %q:\n%s", b.Cmd, want, strings.Join(skipped, "\n"))
}
