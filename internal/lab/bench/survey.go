package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/alecthomas/kong"

	"github.com/swapline/swapline/internal/lab/testbed"
)

// Survey finds the machines held in each fleet, with each kind of values, through each fault.
// The least of them is the number that the store is judged by.
type Survey struct {
	Fleets   []string `default:"kubernetes,proxied,direct" help:"Also direct-idle, many-keys and large-objects."`
	Faults   []string `default:"swap,kill-leader,dark-zone,rolling-restart" help:"Or any other fault of 'bench run'."`
	Values   []string `default:"encrypted,real" help:"The kinds of values."`
	Machines int      `default:"125000" help:"The size to try first. With --runs 1 it is the only one."`
	Seed     uint64   `help:"The seed of the first run. The default is a fresh one."`
	Ramp     Ramp     `embed:""`

	Server     string   `placeholder:"COMMAND" help:"Another build to measure, as in 'OTHER/swapline serve'."`
	Dir        string   `type:"existingdir" default:"." help:"Where the replicas keep their files."`
	Prepared   string   `type:"existingdir" placeholder:"DIR" help:"Keep the aged files here, for later commands."`
	Results    string   `type:"existingdir" placeholder:"DIR" help:"Write each run's result here as JSON."`
	ServerCPUs string   `name:"server-cpus" placeholder:"8-31" help:"The default is the last three quarters."`
	LoadCPUs   string   `name:"load-cpus" placeholder:"0-7" help:"The default is the first quarter."`
	Flags      []string `arg:"" optional:"" help:"After --, more flags of 'bench run' for every run, such as --plain."`
}

// A trial is one fleet with one kind of values through one fault, and what was found of it.
type trial struct {
	fleet, values, fault string
	options              Options

	Bounds
	held, notHeld *Result // the runs at those bounds; nil if there was none, or the fleet could not start
	err           error
}

func (t *trial) String() string { return fmt.Sprintf("%s, %s values, %s", t.fleet, t.values, t.fault) }

// Run writes each run's verdict as it comes, and then the table. An error in one trial does not stop the others.
func (s Survey) Run(ctx context.Context, out io.Writer) error {
	trials, err := s.plan()
	if err != nil {
		return err
	}
	if s.Prepared == "" {
		if s.Prepared, err = os.MkdirTemp(s.Dir, "swapline-prepared-"); err != nil {
			return err
		}
		defer os.RemoveAll(s.Prepared)
	}
	const seeds = 1_000_000_000
	seed := cmp.Or(s.Seed, 1+rand.Uint64N(seeds))
	lastHeld := map[string]int{}
	var problems []error
	for _, t := range trials {
		t.options.Seed = seed
		seed += uint64(s.Ramp.Runs)
		if s.Ramp.Runs > 1 { // a fleet's trials end near each other
			t.options.Machines = cmp.Or(lastHeld[t.fleet], s.Machines)
		}
		if t.options.Age > 0 {
			t.options.Prepared = s.Prepared
		}
		fmt.Fprintf(out, "%v, from seed %d\n", t, t.options.Seed)
		t.Bounds, t.err = s.Ramp.Run(ctx, t.options, out, func(r *Result) error { return s.keep(t, r) })
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if t.err != nil {
			problems = append(problems, fmt.Errorf("%v: %w", t, t.err))
		}
		lastHeld[t.fleet] = t.Held
	}
	writeSurvey(out, trials)
	return errors.Join(problems...)
}

// plan parses the options of every trial, so that a bad flag is refused before the first run.
func (s Survey) plan() ([]*trial, error) {
	if s.Machines < 1 || s.Ramp.Runs < 1 || min(len(s.Fleets), len(s.Faults), len(s.Values)) == 0 {
		return nil, errors.New("--machines and --runs must be above zero, and no list may be empty")
	}
	cpus, err := s.cpuFlags()
	if err != nil {
		return nil, err
	}
	var trials []*trial
	for _, fleet := range s.Fleets {
		for _, values := range s.Values {
			for _, fault := range s.Faults {
				t := &trial{fleet: fleet, values: values, fault: fault}
				if fault == "swap" {
					fault = string(Pause)
				}
				flags := []string{
					"--scene", fleet, "--values", values, "--fault", fault,
					"--machines", fmt.Sprint(s.Machines), "--dir", s.Dir, "--server", s.Server,
				}
				if t.options, err = parseOptions(slices.Concat(flags, cpus, s.Flags)); err != nil {
					return nil, err
				}
				if t.options.RatedFor == 0 {
					return nil, fmt.Errorf("the scene %s is no fleet", fleet)
				}
				if err := t.options.Begin(); err != nil {
					return nil, err
				}
				trials = append(trials, t)
			}
		}
	}
	return trials, nil
}

func parseOptions(flags []string) (options Options, err error) {
	parser, err := kong.New(&options)
	if err == nil {
		_, err = parser.Parse(flags)
	}
	return options, err
}

// cpuFlags keeps the load off the last processor, which often takes the disk's interrupts.
func (s Survey) cpuFlags() ([]string, error) {
	if (s.ServerCPUs == "") != (s.LoadCPUs == "") {
		return nil, errors.New("--server-cpus and --load-cpus go together")
	}
	if s.ServerCPUs == "" {
		all, err := testbed.AllowedCPUs()
		quarter := len(all.List) / 4
		if err != nil || quarter == 0 {
			return nil, err
		}
		s.LoadCPUs = testbed.CPUs{List: all.List[:quarter]}.String()
		s.ServerCPUs = testbed.CPUs{List: all.List[quarter:]}.String()
	}
	return []string{"--server-cpus", s.ServerCPUs, "--load-cpus", s.LoadCPUs}, nil
}

// keep relies on the ramp, whose every run narrows the bounds.
func (s Survey) keep(t *trial, r *Result) error {
	if r.Summary.Passed {
		t.held = r
	} else {
		t.notHeld = r
	}
	if s.Results == "" {
		return nil
	}
	name := fmt.Sprintf("%s-%s-%s-%d-%d.json", t.fleet, t.values, t.fault, r.Load.Machines, r.Load.Seed)
	return r.Save(filepath.Join(s.Results, name))
}

func writeSurvey(out io.Writer, trials []*trial) {
	fmt.Fprintln(out)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "FLEET\tVALUES\tFAULT\tHELD\tNOT HELD\tHISTORY\tWHAT GAVE WAY")
	for _, t := range trials {
		history := "-"
		if shown := cmp.Or(t.held, t.notHeld); shown != nil {
			history = shown.Load.describeHistory()
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
			t.fleet, t.values, t.fault, countOrDash(t.Held), countOrDash(t.NotHeld), history, t.gaveWay())
	}
	_ = table.Flush() // as any other failed print
	worst := slices.MinFunc(trials, func(a, b *trial) int { return a.Held - b.Held })
	fmt.Fprintf(out, "\n%v, in the worst case: %v\n", worst.Bounds, worst)
}

func countOrDash(machines int) string {
	if machines == 0 {
		return "-"
	}
	return Count(machines)
}

// gaveWay names the failed gates of the smallest run that was not held, and any doubts about the two bounds.
func (t *trial) gaveWay() string {
	var parts []string
	switch {
	case t.err != nil:
		return "an error ended the search"
	case t.NotHeld == 0:
	case t.notHeld == nil || t.notHeld.Load.Machines != t.NotHeld:
		parts = append(parts, "The fleet could not start.")
	default:
		for _, gate := range failed(t.notHeld.Summary.Gates) {
			parts = append(parts, fmt.Sprintf("%s (%s).", gate.Name, gate.Detail))
		}
		parts = append(parts, t.notHeld.doubts()...)
	}
	if t.held != nil && len(t.held.doubts()) > 0 {
		parts = append(parts, "When it was held: "+strings.Join(t.held.doubts(), " "))
	}
	return strings.Join(parts, " ")
}
