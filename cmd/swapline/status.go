package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"

	"github.com/swapline/swapline/internal/status"
)

type statusCommand struct {
	Endpoints []string      `default:"localhost:2379" env:"SWAPLINE_ENDPOINTS" help:"Client URLs. Any one reports on every voter; a read replica is listed only if it is named here."`
	CACert    string        `name:"cacert" placeholder:"FILE" env:"SWAPLINE_CACERT" help:"Authority that signed the replicas' certificates."`
	Cert      string        `placeholder:"FILE" and:"pair" env:"SWAPLINE_CERT" help:"Certificate to show, if the replicas ask for one."`
	Key       string        `placeholder:"FILE" and:"pair" env:"SWAPLINE_KEY" help:"Its key."`
	Timeout   time.Duration `default:"3s" help:"How long to wait for an answer."`
	JSON      bool          `name:"json" help:"Print JSON instead of a table."`
}

func (c *statusCommand) Run(ctx context.Context) error {
	security, err := transport.TLSInfo{TrustedCAFile: c.CACert, CertFile: c.Cert, KeyFile: c.Key}.ClientConfig()
	if err != nil {
		return err
	}
	scheme := "http://"
	if c.CACert+c.Cert != "" {
		scheme = "https://"
	}
	for i, endpoint := range c.Endpoints {
		if !strings.Contains(endpoint, "://") {
			c.Endpoints[i] = scheme + endpoint
		}
	}

	client := &http.Client{Transport: &http.Transport{TLSClientConfig: security}, Timeout: c.Timeout}
	cluster, err := status.Fetch(ctx, client, c.Endpoints)
	if len(cluster.Replicas) == 0 {
		return fmt.Errorf("no replica answered at --endpoints: %w", err)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
	if !c.JSON {
		return cluster.WriteTable(os.Stdout)
	}
	for i := range cluster.Replicas {
		cluster.Replicas[i].Traffic = nil // only the page has a use for it
	}
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(cluster)
}
