// Package clustertest builds the swapline binary and runs clusters of it
// inside tests.
package clustertest

import (
	"context"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
)

const (
	// startTimeout is generous, because tests share small, busy machines.
	startTimeout = time.Minute
	// failureLogLines is how much of each node's log a failed test prints.
	failureLogLines = 60
)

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
			if err := n.Raced(); err != nil {
				t.Error(err)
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

// FreeAddress returns a loopback address that is the test's own. Any connection could take a port that was merely found free.
func FreeAddress(t testing.TB) string {
	t.Helper()
	address, release, err := cluster.ReservePort()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	return address
}
