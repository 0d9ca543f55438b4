package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/admin"
)

// longSample is one that is announced, so that it does not pass for a hang.
const longSample = 5 * time.Second

// eachReplica has the flags of the commands that ask replicas one by one.
type eachReplica struct {
	rootClient
	Cluster bool `help:"Also ask every member and read replica, at the client URL that it advertises."`
}

type topCommand struct {
	eachReplica
	For   time.Duration `default:"3s" help:"How long to count."`
	By    string        `default:"requests" enum:"requests,bytes,watches,time" help:"requests, bytes, watches or time."`
	Rows  uint8         `default:"10" help:"How many of each to show."`
	Depth int           `default:"2" help:"How many parts of a key, between slashes, make its prefix."`
}

func (*topCommand) Help() string {
	return "It needs the root role or the power to monitor, and counts only at the replicas that it asks."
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
	if c.For >= longSample {
		fmt.Fprintf(os.Stderr, "Counting at %d endpoints until %s.\n", len(urls), time.Now().Add(c.For).Format(time.TimeOnly))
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

func (c eachReplica) targets(ctx context.Context) ([]string, error) {
	urls := c.urls(c.Endpoints)
	if c.Cluster {
		others, err := ask(ctx, c.rootClient, admin.ListEndpoints, admin.None{})
		if err != nil {
			return nil, err
		}
		urls = append(urls, others...)
	}
	return slices.Compact(slices.Sorted(slices.Values(urls))), nil
}

func (c *topCommand) sample(ctx context.Context, url string, request admin.TopRequest) (admin.TopReply, error) {
	one := c.rootClient
	one.Endpoints, one.Timeout = []string{url}, c.Timeout+c.For
	reply, err := ask(ctx, one, admin.Top, request)
	if err != nil {
		err = fmt.Errorf("%s: %w", url, err)
	}
	return reply, err
}
