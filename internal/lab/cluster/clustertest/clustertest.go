// Package clustertest builds the swapline binary and runs clusters of it
// inside tests.
package clustertest

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/lab/cluster"
)

const (
	// startTimeout is generous, because tests share small, busy machines.
	startTimeout = time.Minute
	// failureLogLines is how much of each node's log a failed test prints.
	failureLogLines = 60
)

// builds maps build flags, or a release's commit, to a func() (string, error) that builds once.
var builds sync.Map

// Binary returns the path of ./cmd/swapline, built with the given flags, such
// as "-race" or "-tags=crashpoints". It is built once for each set of flags.
func Binary(t testing.TB, buildFlags ...string) string {
	t.Helper()
	return buildOnce(t, strings.Join(buildFlags, " "), func() (string, error) { return build(buildFlags) })
}

func buildOnce(t testing.TB, name string, build func() (string, error)) string {
	t.Helper()
	once, _ := builds.LoadOrStore(name, sync.OnceValues(build))
	path, err := once.(func() (string, error))()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// build keeps one binary for each checkout and set of flags in the temporary
// directory. Test packages share it, and go build relinks it only when the
// source has changed.
func build(flags []string) (string, error) {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("find the module: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(module)))
	key := sha256.Sum256(fmt.Append(nil, os.Getuid(), root, flags))
	dir := filepath.Join(os.TempDir(), fmt.Sprintf("swapline-test-%x", key[:8]))
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return "", err
	}
	path := filepath.Join(dir, "swapline")
	cmd := exec.Command("go", append(append([]string{"build", "-buildvcs=false", "-o", path}, flags...), "./cmd/swapline")...)
	cmd.Dir = root
	if output, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build swapline: %w\n%s", err, output)
	}
	return path, nil
}

// New lays out a cluster that ends with the test, and starts none of it.
// Command defaults to "swapline serve" and Dir to a temporary directory. A
// data race in a server fails the test, and a failed test prints the logs.
func New(t testing.TB, options cluster.Options) *cluster.Cluster {
	t.Helper()
	if options.Command == nil {
		options.Command = []string{Binary(t), "serve"}
	}
	if options.Dir == "" {
		options.Dir = t.TempDir()
	}
	c, err := cluster.New(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		c.Close()
		for _, n := range c.Nodes() {
			if _, race, found := strings.Cut(n.Log(), "WARNING: DATA RACE"); found {
				report, _, _ := strings.Cut(race, "==================")
				t.Errorf("data race in %s:%s", n.Name, report)
			}
			if t.Failed() {
				t.Logf("log of %s:\n%s", n.Name, n.LogTail(failureLogLines))
			}
		}
	})
	return c
}

// Start is New, with every node started and healthy.
func Start(t testing.TB, options cluster.Options) *cluster.Cluster {
	t.Helper()
	c := New(t, options)
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	if err := c.StartAll(); err != nil {
		t.Fatal(err)
	}
	if err := c.WaitHealthy(ctx); err != nil {
		t.Fatal(err)
	}
	return c
}
