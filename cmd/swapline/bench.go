package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/lab/bench"
	"github.com/swapline/swapline/internal/lab/fleet"
	"github.com/swapline/swapline/internal/lab/network"
	"github.com/swapline/swapline/internal/lab/plot"
	"github.com/swapline/swapline/internal/lab/testbed"
	"github.com/swapline/swapline/internal/lab/wide"
)

type benchCommand struct {
	Run    benchRunCommand    `cmd:"" default:"withargs" help:"Run a fleet's load through a snapshot swap, checking every answer."`
	Held   benchHeldCommand   `cmd:"" help:"Find the machines held in each fleet through each fault."`
	Step   benchStepCommand   `cmd:"" help:"Raise the load, run by run, to find the highest that is held."`
	Ramp   benchRampCommand   `cmd:"" help:"Find the most machines of a fleet that are held through a swap."`
	Wide   benchWideCommand   `cmd:"" help:"Time each feature by itself, beside another server."`
	Certs  benchCertsCommand  `cmd:"" help:"Make the certificates for a benchmark on several machines."`
	Merge  benchMergeCommand  `cmd:"" help:"Join the results of copies that shared one load."`
	Plot   benchPlotCommand   `cmd:"" help:"Plot results side by side."`
	Worker benchWorkerCommand `cmd:"" hidden:""`
	Relay  benchRelayCommand  `cmd:"" hidden:""`
}

var errGateFailed = errors.New("a gate failed")

// benchPlots are the pictures that results can be written as.
type benchPlots struct {
	HTML string `group:"Output" name:"html" type:"path" placeholder:"FILE" help:"Write a self-contained page with plots and the report."`
	SVG  string `group:"Output" name:"svg" type:"path" placeholder:"FILE" help:"Write a plot of read latency and memory."`
}

func (p benchPlots) write(results ...*bench.Result) error {
	if p.SVG != "" {
		if err := os.WriteFile(p.SVG, plot.SVG(results), 0o644); err != nil {
			return err
		}
	}
	if p.HTML == "" {
		return nil
	}
	page, err := plot.Page(results)
	if err != nil {
		return err
	}
	return os.WriteFile(p.HTML, page, 0o644)
}

// benchOutputs are the files that one result can be written to.
type benchOutputs struct {
	JSON  string     `group:"Output" name:"json" type:"path" placeholder:"FILE" help:"Write the whole result as JSON."`
	Plots benchPlots `embed:""`
}

func (o benchOutputs) publish(result *bench.Result) error {
	fmt.Print(result.Report())
	err := o.Plots.write(result)
	if o.JSON != "" {
		err = errors.Join(err, result.Save(o.JSON))
	}
	if err == nil && !result.Summary.Passed {
		return errGateFailed
	}
	return err
}

type benchRunCommand struct {
	bench.Options `embed:""`
	Outputs       benchOutputs `embed:""`
}

func (c *benchRunCommand) Run(ctx context.Context) error {
	if err := c.Begin(); err != nil {
		return err
	}
	c.Notify = announcePhases()
	result, err := bench.Run(ctx, c.Options)
	if result == nil {
		return err
	}
	return c.Outputs.publish(result)
}

// announcePhases prints each phase once, to standard error.
func announcePhases() func(bench.Progress) {
	var mu sync.Mutex
	var last bench.Phase
	began := time.Now()
	return func(p bench.Progress) {
		mu.Lock()
		defer mu.Unlock()
		if p.Phase != last {
			last = p.Phase
			fmt.Fprintf(os.Stderr, "%6.1f s  %s\n", time.Since(began).Seconds(), p)
		}
	}
}

type benchStepCommand struct {
	bench.Options `embed:""`
	Scales        []float64 `default:"0.1,0.25,0.5,0.75,1,1.5,2,3,4,5" help:"The multiples of the rates to try, in order."`
	JSONPrefix    string    `name:"json-prefix" placeholder:"PATH" help:"Write each step's result to PATH-SCALE.json."`
}

func (c *benchStepCommand) Run(ctx context.Context) error {
	if err := c.Begin(); err != nil {
		return err
	}
	steps, err := bench.Step(ctx, c.Options, c.Scales, os.Stdout)
	fmt.Printf("Highest load held: %gx steadily, %gx through the fault with every gate passed\n", steps.Steady, steps.Through)
	for _, result := range steps.Results {
		if c.JSONPrefix != "" {
			err = errors.Join(err, result.Save(fmt.Sprintf("%s-%g.json", c.JSONPrefix, result.Load.Scale)))
		}
	}
	return err
}

type benchRampCommand struct {
	bench.Options `embed:""`
	Ramp          bench.Ramp `embed:""`
	JSONPrefix    string     `name:"json-prefix" placeholder:"PATH" help:"Write each run's result to PATH-MACHINES.json."`
}

func (c *benchRampCommand) Run(ctx context.Context) error {
	if err := c.Begin(); err != nil {
		return err
	}
	bounds, err := c.Ramp.Run(ctx, c.Options, os.Stdout, func(result *bench.Result) error {
		if c.JSONPrefix == "" {
			return nil
		}
		return result.Save(fmt.Sprintf("%s-%d.json", c.JSONPrefix, result.Load.Machines))
	})
	if err == nil {
		fmt.Println(bounds)
	}
	return err
}

type benchHeldCommand struct {
	Survey bench.Survey `embed:""`
}

func (c *benchHeldCommand) Run(ctx context.Context) error { return c.Survey.Run(ctx, os.Stdout) }

type benchWideCommand struct {
	Workloads []string        `arg:"" optional:"" help:"Which to run. The default is all."`
	Against   string          `placeholder:"COMMAND" help:"A second server to run each workload on, such as 'etcd'."`
	Size      float64         `default:"1" help:"Multiplies the counts. At 1 there are 40,000 watchers, leases or clients."`
	Timeout   time.Duration   `default:"3m" help:"For each workload on each server, with its set-up."`
	LoadCPUs  testbed.CPUs    `name:"load-cpus" placeholder:"20-31" help:"Processors for the worker processes of the fleet workloads."`
	Servers   testbed.Options `embed:""`
}

func (c *benchWideCommand) Run(ctx context.Context) error {
	chosen, err := wide.Select(c.Workloads)
	if err != nil {
		return err
	}
	options := wide.Options{Servers: c.Servers, Size: c.Size, Timeout: c.Timeout, LoadCPUs: c.LoadCPUs}
	if options.Worker, err = bench.WorkerCommand(); err != nil {
		return err
	}
	return wide.Compare(ctx, os.Stdout, chosen, options, c.Against)
}

type benchCertsCommand struct {
	Dir   string   `arg:"" help:"A new directory. Copy it to the same path on every replica and load machine."`
	Hosts []string `arg:"" help:"The name or address of each replica, as in its URLs."`
	Users uint16   `default:"1000" help:"How many users get a certificate."`
}

func (c *benchCertsCommand) Help() string {
	return "It prints the flags that every replica needs. The replicas share one key, so use these for benchmarks only."
}

func (c *benchCertsCommand) Run() error {
	for _, host := range c.Hosts {
		if strings.ContainsAny(host, ":/,") && net.ParseIP(host) == nil {
			return fmt.Errorf("%q is not one host's name or address", host)
		}
	}
	flags, err := testbed.WriteCertificates(c.Dir, c.Hosts, int(c.Users))
	if err == nil {
		fmt.Println(strings.Join(flags, " "))
	}
	return err
}

type benchMergeCommand struct {
	Files   []string     `arg:"" type:"existingfile" help:"The JSON result of each copy."`
	Outputs benchOutputs `embed:""`
}

func (c *benchMergeCommand) Run() error {
	parts, err := openResults(c.Files)
	if err != nil {
		return err
	}
	whole, err := bench.Merge(parts)
	if err != nil {
		return err
	}
	return c.Outputs.publish(whole)
}

type benchPlotCommand struct {
	Files []string   `arg:"" type:"existingfile" help:"JSON results, one for each column."`
	Plots benchPlots `embed:""`
}

func (c *benchPlotCommand) Run() error {
	if c.Plots == (benchPlots{}) {
		return errors.New("say where to write, with --svg or --html")
	}
	results, err := openResults(c.Files)
	if err != nil {
		return err
	}
	return c.Plots.write(results...)
}

func openResults(paths []string) ([]*bench.Result, error) {
	var results []*bench.Result
	for _, path := range paths {
		result, err := bench.Open(path)
		if err != nil {
			return nil, err
		}
		results = append(results, result)
	}
	return results, nil
}

// benchWorkerCommand is one process of the load generator. It takes its
// orders from its parent, on standard input.
type benchWorkerCommand struct{}

func (benchWorkerCommand) Run() error { return fleet.Work(os.Stdin, os.Stdout) }

// benchRelayCommand delays the packets between zones. Its parent has opened the tunnels for it.
type benchRelayCommand struct {
	Tunnels int           `arg:""`
	Delay   time.Duration `arg:""`
}

func (c benchRelayCommand) Run() error { return network.RunRelay(c.Tunnels, c.Delay) }
