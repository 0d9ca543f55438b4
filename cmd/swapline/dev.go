package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/testbed"
	"github.com/swapline/swapline/internal/node/seed"
	"github.com/swapline/swapline/internal/state"
)

const devStartTimeout = time.Minute

type devCommand struct {
	Replicas     int      `default:"5" help:"Voting replicas."`
	ReadReplicas int      `help:"Read replicas."`
	Flags        []string `arg:"" optional:"" help:"More flags for every replica, after '--'."`
}

func (d *devCommand) Run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "swapline-dev-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	command, err := testbed.ServerCommand("")
	if err != nil {
		return err
	}
	store := state.NewStoreID()
	c, err := cluster.New(cluster.Options{Command: command, Dir: dir, Size: d.Replicas, Flags: append(d.Flags, "--store-id="+store.String())})
	if err != nil {
		return err
	}
	defer c.Close()
	if err := seed.Init(c.Node(0).DataDir, store); err != nil {
		return err
	}
	if err := d.start(ctx, c); err != nil {
		return err
	}
	printDevGuide(c, dir)
	return superviseDev(ctx, c)
}

func (d *devCommand) start(ctx context.Context, c *cluster.Cluster) error {
	ctx, cancel := context.WithTimeout(ctx, devStartTimeout)
	defer cancel()
	if err := c.StartAll(); err != nil {
		return err
	}
	for range d.ReadReplicas {
		if _, err := c.AddReadReplica(); err != nil {
			return err
		}
	}
	return c.WaitHealthy(ctx)
}

func printDevGuide(c *cluster.Cluster, dir string) {
	for _, n := range c.Nodes() {
		role := "voter"
		if n.ReadReplica {
			role = "read replica"
		}
		fmt.Printf("%-11s %s  pid %d  %s\n", n.Name, n.ClientURL, n.PID(), role)
	}
	endpoints := strings.Join(c.Endpoints(), ",")
	fmt.Printf(`
Try:
  etcdctl --endpoints=%s put greeting hello
  etcdctl --endpoints=%s get greeting
  swapline status --endpoints=%s

Data and logs are in %s. Ctrl-C stops the replicas and deletes both.
`, c.Node(0).ClientURL, c.Endpoints()[len(c.Nodes())-1], endpoints, dir)
}

// superviseDev waits for Ctrl-C. Killing a replica is a thing to try, so it is
// only reported, until none is left.
func superviseDev(ctx context.Context, c *cluster.Cluster) error {
	nodes := c.Nodes()
	gone := make(chan *cluster.Node, len(nodes))
	for _, n := range nodes {
		go func() {
			<-n.Exited() // at the latest when the cluster closes
			gone <- n
		}()
	}
	for range nodes {
		select {
		case <-ctx.Done():
			fmt.Println("\nStopping.")
			return nil
		case n := <-gone:
			fmt.Printf("%s has stopped. Its log is %s\n", n.Name, n.LogPath)
		}
	}
	return errors.New("every replica has stopped")
}
