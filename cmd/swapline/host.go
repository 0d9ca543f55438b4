package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/swapline/swapline/internal/host"
	"github.com/swapline/swapline/internal/state"
)

type hostCommand struct {
	Hosts        []string      `required:"" placeholder:"HOST" help:"Every host's name or address, in the same order on each."`
	Index        *int          `help:"This host's place in --hosts, from 0."`
	DataDir      string        `placeholder:"DIR" help:"Gets a data directory and a log for each replica here."`
	Clusters     int           `default:"1" help:"Independent clusters of five voters."`
	ReadReplicas int           `help:"Read replicas in each cluster."`
	BasePort     int           `default:"2379" help:"The first port on each host. Each replica takes two."`
	Listen       string        `placeholder:"ADDRESS" help:"The address to listen on. The default is this host's entry in --hosts."`
	Scheme       string        `default:"http" enum:"http,https" help:"For all URLs. With https, give the TLS flags after --."`
	StoreID      state.StoreID `placeholder:"ID" help:"The first cluster's store ID, from --init. The others' count up from it."`
	Init         bool          `help:"Prepare this host for new stores, print --store-id and exit. Run once on each host."`
	Print        bool          `help:"Print the whole layout, a JSON line for each replica, and start nothing."`
	ServeFlags   []string      `arg:"" optional:"" help:"After --, flags for every replica's serve."`
}

func (c hostCommand) Run(ctx context.Context) error {
	layout := host.Layout{Hosts: c.Hosts, Clusters: c.Clusters, ReadReplicas: c.ReadReplicas, BasePort: c.BasePort, Scheme: c.Scheme, FirstStore: c.StoreID}
	if c.Print {
		return printLayout(layout)
	}
	if c.Index == nil || c.DataDir == "" {
		return errors.New("--index and --data-dir are needed, unless with --print")
	}
	if c.Init {
		layout.FirstStore = cmp.Or(c.StoreID, state.NewStoreID())
		if err := (host.Share{Layout: layout, Index: *c.Index, Dir: c.DataDir}).Init(); err != nil {
			return err
		}
		_, err := fmt.Println(layout.FirstStore)
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	log := serviceLog()
	defer log.Flush()
	return host.Share{
		Layout: layout, Index: *c.Index, Listen: c.Listen, Dir: c.DataDir,
		Command: append([]string{self, "serve"}, c.ServeFlags...),
		Logger:  slog.New(slog.NewTextHandler(log, nil)),
	}.Run(ctx)
}

func printLayout(layout host.Layout) error {
	replicas, err := layout.Replicas()
	out := json.NewEncoder(os.Stdout)
	for _, r := range replicas {
		err = errors.Join(err, out.Encode(r))
	}
	return err
}
