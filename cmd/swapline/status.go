package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/swapline/swapline/internal/status"
	"github.com/swapline/swapline/internal/wait"
)

type statusCommand struct {
	Endpoints []string `default:"localhost:2379" env:"SWAPLINE_ENDPOINTS" help:"Client URLs. Any one reports on all."`
	clientTLS
	Timeout time.Duration `default:"3s" help:"How long to wait for an answer."`
	For     time.Duration `help:"Time the syncs of logs for this long (default: since each replica started)."`
	JSON    bool          `name:"json" help:"Print JSON instead of a table."`
	Check   bool          `help:"Also fail if the cluster cannot take writes, or the endpoints are of several."`
}

func (c *statusCommand) Run(ctx context.Context) error {
	security, err := c.config()
	if err != nil {
		return err
	}
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: security}, Timeout: c.Timeout}
	cluster, err := status.Fetch(ctx, client, c.urls(c.Endpoints))
	if c.For > 0 && len(cluster.Replicas) > 0 && wait.Sleep(ctx, c.For) {
		earlier := cluster
		cluster, err = status.Fetch(ctx, client, c.urls(c.Endpoints))
		cluster.CountSyncsSince(earlier)
	}
	if len(cluster.Replicas) == 0 {
		return fmt.Errorf("no replica answered at --endpoints: %w", err)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
	if err := c.print(cluster); err != nil || !c.Check {
		return err
	}
	if errors.Is(err, status.ErrSeveralClusters) {
		return status.ErrSeveralClusters
	}
	return cluster.Writable()
}

func (c *statusCommand) print(cluster status.Cluster) error {
	if !c.JSON {
		return cluster.WriteTable(os.Stdout)
	}
	for i := range cluster.Replicas {
		cluster.Replicas[i].Traffic = nil // only the page has a use for it
	}
	return printJSON(cluster)
}
