package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/history"
	"github.com/swapline/swapline/internal/lab/torture"
)

type tortureCommand struct {
	Local  tortureRun    `cmd:"" name:"run" default:"withargs" help:"Start clusters on this machine, break them under load, and check every answer."`
	Record tortureRecord `cmd:"" help:"Put a running cluster under load, and record and check its answers while you break it."`
	Check  tortureCheck  `cmd:"" help:"Check recorded histories."`
}

type tortureLoad struct {
	Duration      time.Duration `default:"30s" help:"How long the load runs."`
	Seed          uint64        `help:"Fixes the choice of requests and faults. Default: a random one."`
	Rate          int           `default:"1000" help:"Checked reads and writes a second."`
	BallastMiB    int64         `name:"ballast-mib" help:"MiB of other data to load first, to make the file large."`
	BallastRate   int           `help:"Values of that other data to rewrite each second. A quarter as many are read back."`
	BallastValue  uint16        `default:"3072" help:"Bytes in each of those values. Small ones make the index large."`
	StaleCompares bool          `help:"Let a transaction that only compares be stale, as it is in etcd."`
	StaleReplicas bool          `help:"Let a replica decide by an older state than it has shown, as etcd and the first release do."`
	Guards        bool          `help:"Also write under a quota, and hold ALL of the cluster's leases for seconds at a time. Only Swapline has these."`
}

func (l tortureLoad) load() torture.Load {
	if l.Seed == 0 {
		l.Seed = rand.Uint64N(1e9)
	}
	return torture.Load{
		Seed: l.Seed, Rate: l.Rate, StaleCompares: l.StaleCompares, StaleReplicas: l.StaleReplicas, Guards: l.Guards,
		Ballast: l.BallastMiB << 20, BallastRate: l.BallastRate, BallastValue: int(l.BallastValue),
	}
}

type tortureRun struct {
	tortureLoad
	tortureOutput
	Voters          int           `default:"5" enum:"3,5,7" help:"Voters in each cluster: 3, 5 or 7."`
	ReadReplicas    int           `help:"Read replicas in each cluster."`
	PartialReplicas int           `help:"Further read replicas in each cluster, which hold only some prefixes."`
	Secure          bool          `help:"Use TLS for clients and peers, and turn authentication on."`
	Together        bool          `help:"Add quotas, holds, transactions of every shape, the operator's commands, backups, and an archive on the first read replica. Each replica gets settings of its own."`
	Client          bool          `help:"Also send requests through package client, and through a proxy."`
	Replacements    bool          `help:"Also give voters' places to a read replica, by command and as a spare."`
	Faults          []string      `help:"Kinds of fault to use. Default: all that this build has. An unknown name lists them."`
	Rest            time.Duration `help:"Pause up to this much longer between faults, so that replicas also reach a steady state."`
	Runs            int           `default:"1" help:"How many clusters to run, each with the next seed."`
	Parallel        int           `default:"1" help:"How many of them run at once."`
	Server          []string      `sep:" " help:"The server's command, such as 'etcd'. Default: this program's serve."`
	Dir             string        `type:"existingdir" help:"Where to make each run's directory. Default: the temporary directory."`
	Keep            bool          `help:"Keep the history, logs and data of runs that pass, too."`
}

func (c *tortureRun) Run(ctx context.Context) error {
	options := torture.Options{
		Load: c.load(), Command: c.Server, Voters: c.Voters, ReadReplicas: c.ReadReplicas,
		Secure: c.Secure, Together: c.Together, Faults: c.Faults, Duration: c.Duration, Rest: c.Rest,
	}
	options.PartialReplicas, options.Roaming = max(c.PartialReplicas, 0), c.Client
	options.Replacements = c.Replacements
	if len(c.Server) == 0 {
		self, err := os.Executable()
		if err != nil {
			return err
		}
		options.Command = []string{self, "serve"}
	}
	var mu sync.Mutex
	var runs errgroup.Group
	runs.SetLimit(max(1, c.Parallel))
	total := history.NewReport()
	for i := 0; i < c.Runs && ctx.Err() == nil; i++ {
		runs.Go(func() error {
			options := options
			options.Seed += uint64(i)
			report, err := c.runOne(ctx, options)
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				total.Merge(report)
			}
			return err
		})
	}
	return c.verdict(total, runs.Wait())
}

func (c *tortureRun) runOne(ctx context.Context, options torture.Options) (report *history.Report, err error) {
	if options.Dir, err = os.MkdirTemp(c.Dir, fmt.Sprintf("swapline-torture-%d-", options.Seed)); err != nil {
		return nil, err
	}
	if len(c.Server) == 0 {
		if options.Disks, err = ownDisks(options); err != nil {
			return nil, err
		}
	}
	fmt.Fprintf(os.Stderr, "seed %d: running for %v in %s\n", options.Seed, options.Duration, options.Dir)
	report, err = torture.Run(ctx, options)
	switch {
	case ctx.Err() != nil:
		return nil, errors.Join(ctx.Err(), os.RemoveAll(options.Dir))
	case err != nil:
		fmt.Fprintf(os.Stderr, "seed %d: NO VERDICT; kept %s: %v\n", options.Seed, options.Dir, err)
		return nil, errors.New("a run could not be completed")
	case !report.Passed():
		fmt.Fprintf(os.Stderr, "seed %d: FAILED; kept %s\n", options.Seed, options.Dir)
		return report, os.WriteFile(filepath.Join(options.Dir, "report.txt"), []byte(report.String()), 0o600)
	}
	fmt.Fprintf(os.Stderr, "seed %d: passed, with %d installs\n", options.Seed, report.Counts[history.Installs])
	if c.Keep {
		return report, nil
	}
	return report, os.RemoveAll(options.Dir)
}

type tortureRecord struct {
	tortureLoad
	tortureOutput
	Endpoints     []string `required:"" help:"The client URL of each replica."`
	History       string   `required:"" type:"path" help:"The file to write."`
	OthersCompact bool     `help:"Another program uses and compacts this cluster. Without this, the recorder compacts ALL of its history."`
	CACert        string   `name:"cacert" type:"existingfile" help:"The authority to trust for https endpoints."`
	Cert          string   `type:"existingfile" and:"pair" help:"A client certificate."`
	Key           string   `type:"existingfile" and:"pair" help:"Its key."`
	User          string   `and:"login" help:"A user with the root role, if authentication is on."`
	Password      string   `and:"login" env:"SWAPLINE_TORTURE_PASSWORD" help:"That user's password."`
}

func (c *tortureRecord) Run(ctx context.Context) error {
	tls, err := transport.TLSInfo{TrustedCAFile: c.CACert, CertFile: c.Cert, KeyFile: c.Key}.ClientConfig()
	if err != nil {
		return err
	}
	remote := torture.Remote{Load: c.load(), Endpoints: c.Endpoints, TLS: tls, Path: c.History, Duration: c.Duration}
	remote.User, remote.Password, remote.OthersCompact = c.User, c.Password, c.OthersCompact
	remote.Certified = c.Cert != ""
	remote.Began = func() {
		fmt.Fprintf(os.Stderr, "seed %d: recording for %v, or until interrupted\n", remote.Seed, c.Duration)
	}
	if err := torture.Record(ctx, remote); err != nil {
		return err
	}
	return (&tortureCheck{tortureOutput: c.tortureOutput, Histories: []string{c.History}}).Run()
}

type tortureCheck struct {
	tortureOutput
	Histories []string `arg:"" type:"existingfile" help:"Files written by a torture run."`
}

func (c *tortureCheck) Run() error {
	total := history.NewReport()
	for _, path := range c.Histories {
		report, err := torture.Check(path)
		if err != nil {
			return err
		}
		total.Merge(report)
	}
	return c.verdict(total, nil)
}

type tortureOutput struct {
	JSON bool `help:"Print the report as JSON."`
}

// verdict prints a report, and fails unless every run ended and every promise held.
func (o tortureOutput) verdict(report *history.Report, err error) error {
	if !report.Passed() {
		err = errors.Join(errors.New("a promise was broken"), err)
	}
	if o.JSON {
		return errors.Join(err, json.NewEncoder(os.Stdout).Encode(report))
	}
	if len(report.Counts) > 0 {
		fmt.Print(report)
	}
	if err == nil {
		fmt.Println("PASS: every promise held")
	}
	return err
}
