package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/admin"
)

type topCommand struct {
	connection
	Cluster bool          `help:"Also ask every member, at the client URL that it advertises."`
	For     time.Duration `default:"3s" help:"How long to count."`
	By      string        `default:"requests" enum:"requests,bytes,watches" help:"Sort by requests, bytes or watches."`
	Rows    uint8         `default:"10" help:"How many of each to show."`
	Depth   int           `default:"2" help:"How many parts of a key, between slashes, make its prefix."`
}

func (*topCommand) Help() string {
	return "It needs the root role, and counts only at the replicas that it asks."
}

func (c *topCommand) Run(ctx context.Context) error {
	request := admin.TopRequest{For: c.For, Depth: c.Depth}
	if err := request.Validate(); err != nil {
		return fmt.Errorf("--for or --depth: %w", err)
	}
	urls, err := c.targets(ctx)
	if err != nil {
		return err
	}
	replies, failures := make([]admin.TopReply, len(urls)), make([]error, len(urls))
	var asking sync.WaitGroup
	for i, url := range urls {
		asking.Go(func() { replies[i], failures[i] = c.sample(ctx, url, request) })
	}
	asking.Wait()
	var summary admin.Summary
	for i, reply := range replies {
		if failures[i] == nil {
			summary.Add(reply)
		}
	}
	if slices.Contains(failures, nil) {
		failures = append(failures, summary.Write(os.Stdout, c.For, c.By, int(c.Rows)))
	}
	return errors.Join(failures...)
}

func (c *topCommand) targets(ctx context.Context) ([]string, error) {
	urls, _, err := c.resolve()
	if err != nil || !c.Cluster {
		return urls, err
	}
	client, err := c.dial(ctx)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	list, err := client.MemberList(ctx, clientv3.WithSerializable())
	if err != nil {
		return nil, c.explain(err)
	}
	for _, m := range list.Members {
		if len(m.ClientURLs) > 0 && !slices.Contains(urls, m.ClientURLs[0]) {
			urls = append(urls, m.ClientURLs[0])
		}
	}
	return urls, nil
}

func (c *topCommand) sample(ctx context.Context, url string, request admin.TopRequest) (admin.TopReply, error) {
	one := c.connection
	one.Endpoints, one.Timeout = []string{url}, c.Timeout+c.For
	reply, err := ask(ctx, &one, admin.Top, request)
	if err != nil {
		err = fmt.Errorf("%s: %w", url, err)
	}
	return reply, err
}
