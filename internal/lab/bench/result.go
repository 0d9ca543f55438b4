package bench

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/lab/network"
	"github.com/swapline/swapline/internal/lab/record"
	"github.com/swapline/swapline/internal/lab/testbed"
)

// resultVersion is the format of a result file.
const resultVersion = 1

// Result is all that a run measured. Summary is derived from the rest.
type Result struct {
	Version int       `json:"version"`
	Name    string    `json:"name"`
	Summary Summary   `json:"summary"`
	Load    Load      `json:"load"`
	Fault   Fault     `json:"fault"`
	Staging Staging   `json:"staging"`
	Mishap  Mishap    `json:"mishap,omitempty"`
	Setup   Setup     `json:"setup"`
	Start   time.Time `json:"start"`
	// Copy is which part of the load this is. A merged result is copy 0 of 1.
	Copy   int `json:"copy"`
	Copies int `json:"copies"`

	Timeline    Timeline   `json:"timeline"`
	Earlier     []Timeline `json:"earlier,omitempty"` // the rounds before that one, with --swaps
	Compactions int        `json:"compactions"`
	Elections   int        `json:"elections"`        // terms that passed
	Broken      string     `json:"broken,omitempty"` // why the run could not be finished
	KeptIn      string     `json:"kept_in,omitempty"`
	// StolenCores is how many processors, on average, were kept waiting by the machine's host.
	StolenCores float64 `json:"stolen_cores,omitempty"`
	// Relay is the work of delaying packets between the zones, which is done on the replicas' processors.
	Relay network.Usage `json:"relay,omitzero"`
	// Casualty names the replica that the mishap struck, and Defragmented says how that request ended.
	Casualty     string `json:"casualty,omitempty"`
	Defragmented string `json:"defragmented,omitempty"`
	// WatchStreams is how a rolling restart left them.
	WatchStreams Spread `json:"watch_streams,omitempty"`

	Device   []DiskSample   `json:"device,omitempty"` // the one under all the replicas
	Replicas []Trace        `json:"replicas"`
	Record   *record.Record `json:"record"`
}

// Setup is the surroundings of a run, and what came before its traffic.
type Setup struct {
	Cores          int           `json:"cores"`
	ServerCores    int           `json:"server_cores,omitempty"`
	Workers        int           `json:"workers"`
	TLS            bool          `json:"tls"`
	Auth           bool          `json:"auth"`
	CertifiedUsers int           `json:"certified_users,omitempty"`
	Link           float64       `json:"link_gbit_s,omitempty"`
	RoundTrip      time.Duration `json:"round_trip_ns,omitempty"`
	Prepared       string        `json:"prepared,omitempty"` // the name of the backup that it started from
	Load           time.Duration `json:"load_ns"`
	Ageing         Aged          `json:"ageing,omitzero"`
	Restart        time.Duration `json:"restart_ns"` // of all replicas together, until all were healthy
	Join           time.Duration `json:"join_ns"`
}

// Timeline says when things happened, from the start of the traffic. What did
// not happen is zero.
type Timeline struct {
	Steady   record.Window `json:"steady"`
	Away     time.Duration `json:"away_ns"`
	Returned time.Duration `json:"returned_ns"`
	Mishap   time.Duration `json:"mishap_ns,omitempty"`
	Serving  time.Duration `json:"serving_ns"`
	CaughtUp time.Duration `json:"caught_up_ns"`
	End      time.Duration `json:"end_ns"`
}

// end closes the timeline, cutting the steady stretch short if need be.
func (t *Timeline) end(at time.Duration) {
	t.End = at
	t.Steady = record.Window{From: min(t.Steady.From, at), To: min(t.Steady.To, at)}
}

// Trace is one replica over a run.
type Trace struct {
	Name     string        `json:"name"`
	Leader   bool          `json:"leader"` // at the start
	Victim   bool          `json:"victim"`
	Lost     bool          `json:"lost"` // it should have answered at the end, and did not
	Installs int           `json:"installs"`
	File     testbed.Bytes `json:"file"`
	Samples  []Sample      `json:"samples"`
	Disk     []DiskSample  `json:"disk,omitempty"`
}

// Sample is a replica's usage at one time.
type Sample struct {
	At time.Duration `json:"at_ns"`
	testbed.Usage
}

func newResult(o Options) *Result {
	return &Result{
		Version: resultVersion, Name: cmp.Or(o.Name, o.System()), Load: o.Load, Fault: o.Fault, Copy: o.Copy, Copies: o.Copies,
		Staging: o.Staging, Mishap: o.Mishap,
		Setup: Setup{
			Cores: runtime.NumCPU(), ServerCores: len(o.ServerCPUs.List), Workers: o.placement().Shards,
			TLS: o.TLS || o.CACert != "" || o.Certs != "", Auth: o.Auth || o.User != "",
			CertifiedUsers: o.certifiedUsers(), Link: o.Link, RoundTrip: o.RoundTrip,
		},
	}
}

// Save writes the result as JSON.
func (r *Result) Save(path string) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}

// Open reads what Save wrote.
func Open(path string) (*Result, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r := &Result{}
	if err := json.Unmarshal(text, r); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if r.Version != resultVersion || r.Record == nil {
		return nil, fmt.Errorf("%s is not a benchmark result of version %d", path, resultVersion)
	}
	return r, nil
}

// Merge joins the results of all the copies that shared one load. The
// timeline and the replicas' traces are copy 0's.
func Merge(parts []*Result) (*Result, error) {
	// earlyEnd allows for copies seeing the catch-up a few polls apart.
	const earlyEnd = 2 * time.Second
	if len(parts) == 0 {
		return nil, errors.New("there is nothing to merge")
	}
	parts = slices.SortedFunc(slices.Values(parts), func(a, b *Result) int { return a.Copy - b.Copy })
	whole := *parts[0]
	whole.Record, whole.Copies, whole.Setup.Workers = record.New(), 1, 0
	for i, part := range parts {
		switch {
		case part.Copy != i || part.Copies != len(parts):
			return nil, fmt.Errorf("the load had %d copies; give the result of each exactly once", part.Copies)
		case part.Load != whole.Load || part.Start.Sub(whole.Start).Abs() > time.Millisecond:
			return nil, fmt.Errorf("copy %d is of another load or another start time", i)
		case part.Timeline.End < whole.Timeline.End-earlyEnd:
			return nil, fmt.Errorf("copy %d stopped after %v, but the run lasted %v", i, part.Timeline.End, whole.Timeline.End)
		}
		whole.Record.Merge(part.Record)
		whole.Broken = cmp.Or(whole.Broken, part.Broken)
		whole.Setup.Workers += part.Setup.Workers
	}
	whole.Summary = summarize(&whole)
	return &whole, nil
}
