package bench

import (
	"cmp"
	"errors"
	"math"
	"os"
	"runtime"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/lab/dataset"
	"github.com/swapline/swapline/internal/lab/fleet"
	"github.com/swapline/swapline/internal/lab/testbed"
)

// Fault is what happens in the middle of a run.
type Fault string

// The first three force a swap.
const (
	Pause      Fault = "pause"     // freeze a follower until the log is trimmed
	Partition  Fault = "partition" // cut it off from its peers instead
	Outside    Fault = "outside"   // hooks or somebody else take it away and bring it back
	KillLeader Fault = "kill-leader"
	Restart    Fault = "restart"   // kill a follower and start it again at once
	PowerCut   Fault = "power-cut" // kill every replica, and start them all with cold files
	Reconnect  Fault = "reconnect" // every client drops its connection at once
	NoFault    Fault = "none"
)

// Swaps reports whether the fault is meant to force an install.
func (f Fault) Swaps() bool { return f == Pause || f == Partition || f == Outside }

// hitsReplica reports whether the fault has a victim.
func (f Fault) hitsReplica() bool { return f != NoFault && f != Reconnect && f != PowerCut }

// Load is the fleet and its traffic. The defaults are the Tidewater load.
type Load struct {
	Data         testbed.Bytes `group:"Load" json:"data" default:"1GB" help:"Bytes of values to load. The file is somewhat larger."`
	SmallValues  bool          `group:"Load" json:"small_values,omitempty" help:"Values of 250 to 750 B, so about three times as many keys."`
	Age          float64       `group:"Load" json:"age,omitempty" help:"Before the traffic, overwrite and compact until the file's size has settled, or this many times the data have been written."`
	Even         bool          `group:"Load" json:"even,omitempty" help:"Read and write all keys evenly, with no hot ones."`
	Machines     int           `group:"Load" json:"machines" default:"40000" help:"Connections, each with a lease and a watch."`
	Reads        float64       `group:"Load" json:"reads" default:"60000" help:"One-key reads each second."`
	Serializable float64       `group:"Load" json:"serializable" default:"0.1" help:"The fraction of reads that are serializable."`
	Writes       float64       `group:"Load" json:"writes" default:"6000" help:"Writes each second."`
	KeepAlives   float64       `group:"Load" json:"keep_alives" default:"4000" help:"Keep-alives each second. A lease lasts three rounds of them, and at least 30 s."`
	Scale        float64       `group:"Load" json:"scale" default:"1" help:"Multiplies the three rates above."`
	Scans        float64       `group:"Load" json:"scans" default:"1" help:"Scans each second."`
	ScanKeys     int           `group:"Load" json:"scan_keys" default:"10000" help:"Keys in each scan."`
	Broadcasts   float64       `group:"Load" json:"broadcasts" help:"Writes each second to one more key, which every machine watches."`
	Audience     int           `group:"Load" json:"audience,omitempty" help:"Only this many machines watch that key."`
	Herd         int           `group:"Load" json:"herd,omitempty" help:"Reads that each of them makes on hearing of a write to it."`
	LeaseChurn   float64       `group:"Load" json:"lease_churn,omitempty" help:"Short leases each second. Each gets a key; half are revoked, and half expire."`
	Readers      int           `group:"Load" json:"readers" help:"Reads to keep in flight at all times, on top of the scheduled ones."`
	AimReaders   bool          `group:"Load" json:"aim_readers,omitempty" help:"Send all of those to the victim."`
	Streams      int           `group:"Load" json:"streams,omitempty" help:"Streamed scans to keep running on the victim."`
	StreamSize   testbed.Bytes `group:"Load" json:"stream_size" default:"100MB" help:"Bytes of values in each."`
	StreamRate   testbed.Bytes `group:"Load" json:"stream_rate" default:"10MB" help:"The bytes that each takes in a second. Zero means no limit."`
	Watches      int           `group:"Load" json:"watches,omitempty" help:"More watches on the victim, each on one key."`
	History      time.Duration `group:"Load" json:"history_ns,omitempty" help:"The history that a compaction keeps. The default is the time between two."`
	CompactEvery time.Duration `group:"Load" json:"compact_every_ns" default:"10s" help:"How often to compact. Zero means never."`
	Seed         uint64        `group:"Load" json:"seed" default:"1" help:"Decides the requests."`
	Client       string        `group:"Load" json:"client" enum:"lean,clientv3" default:"lean" help:"What makes the connections: ${enum}."`
}

// Script is the course of a run.
type Script struct {
	Fault      Fault         `group:"Course" enum:"pause,partition,outside,kill-leader,restart,power-cut,reconnect,none" default:"pause" help:"What happens after the steady stretch: ${enum}."`
	Warmup     time.Duration `group:"Course" default:"3s" help:"Traffic before anything is measured."`
	Steady     time.Duration `group:"Course" default:"20s" help:"Measured traffic before the fault."`
	Retain     time.Duration `group:"Course" default:"3s" help:"Its own replicas keep the log of this much traffic, and at most twice that. Zero leaves the log to the server's defaults."`
	Settle     time.Duration `group:"Course" default:"5s" help:"Measured traffic after the replica has caught up."`
	CatchUp    time.Duration `group:"Course" default:"3m" help:"How long to wait for a replica to return, and then to catch up."`
	Victim     string        `group:"Course" placeholder:"NAME|URL" help:"The replica to take away. The default is the last voter that does not lead."`
	LinkRate   testbed.Bytes `group:"Course" placeholder:"125MB" help:"For --fault partition: the bytes each second that a peer can send the replica once it is back."`
	Defragment bool          `group:"Course" help:"Ask the replica to defragment its file the moment that it is back."`
	Mishap     Mishap        `group:"Course" enum:"none,kill-leader,kill-donor,silence-leader,silence-donor" default:"none" help:"What happens to another replica in the middle of the swap: ${enum}."`
	AwayHook   string        `group:"Course" placeholder:"COMMAND" help:"For --fault outside: a shell command that takes the replica at $VICTIM away."`
	ReturnHook string        `group:"Course" placeholder:"COMMAND" help:"For --fault outside: a shell command that brings it back."`
	Outage     time.Duration `group:"Course" default:"10s" help:"The time between the two hooks."`
}

// Generator says where the load runs.
type Generator struct {
	Workers  int          `group:"Load generator" help:"Worker processes. The default suits the connections and the rates."`
	LoadCPUs testbed.CPUs `group:"Load generator" name:"load-cpus" placeholder:"20-31" help:"Processors for the workers."`
	Copies   int          `group:"Load generator" default:"1" help:"How many copies of this command share the load."`
	Copy     int          `group:"Load generator" help:"Which of them this is, from 0. Copy 0 compacts, monitors and runs the hooks."`
	StartAt  int64        `group:"Load generator" placeholder:"UNIX-SECONDS" help:"When every copy starts its traffic. Leave time to load and connect."`
	SkipLoad bool         `group:"Load generator" help:"The running cluster already holds the data."`
	LoadOnly bool         `group:"Load generator" help:"Load this copy's share of the data, and stop."`

	// Worker is the command that calls fleet.Work. Without one the load runs in
	// this process.
	Worker []string `kong:"-"`
}

// Options describe one run. The tags make them command-line flags.
type Options struct {
	Name            string `help:"What to call the system in reports. The default comes from the server command."`
	Staging         `embed:""`
	Load            `embed:""`
	Script          `embed:""`
	testbed.Options `embed:""`
	Generator       `embed:""`

	// Notify, if set, hears of every phase, and of the progress of loading.
	Notify func(Progress) `kong:"-"`
}

// Defaults are the options of a run with no flags: the Tidewater load.
func Defaults() Options {
	var options Options
	if err := kong.ApplyDefaults(&options); err != nil {
		panic(err) // a malformed tag above
	}
	return options
}

const (
	// leastLeaseTTL is three of the Tidewater fleet's keep-alive intervals.
	leastLeaseTTL = 30 * time.Second
	// leastRetention keeps a slow run's log longer than an ordinary hiccup.
	leastRetention = 300
	// A worker gets at most this many connections and, if there are cores to
	// spare, about this many requests each second, which leaves it half idle.
	workerConnections = 10_000
	workerRate        = 12_000
	// workerBurst is how many replies that arrive together a worker should have
	// to get through.
	workerBurst = 2500
)

func (o Options) check() error {
	running := len(o.Endpoints) > 0
	switch {
	case o.Machines < 1 || o.Data < 1 || o.KeepAlives <= 0 || o.Scale <= 0 || o.Steady <= 0 || o.Replicas < 1:
		return errors.New("--machines, --data, --keep-alives, --scale, --steady and --replicas must be above zero")
	case o.Reads < 0 || o.Writes < 0 || o.Serializable < 0 || o.Serializable > 1 || o.Workers < 0:
		return errors.New("rates and counts cannot be negative, and --serializable is a fraction")
	case min(o.Age, o.LeaseChurn) < 0 || min(o.Audience, o.Herd, o.Streams, o.Watches) < 0 || min(o.History, o.Retain, o.RoundTrip) < 0:
		return errors.New("rates, counts and times cannot be negative")
	case (o.Audience > 0 || o.Herd > 0) && o.Broadcasts <= 0:
		return errors.New("--audience and --herd need --broadcasts")
	case running && (o.Memory > 0 || o.RoundTrip > 0 || o.Mishap.happens()):
		return errors.New("--memory, --round-trip and --mishap act on a cluster that the benchmark starts; with --endpoints, turn them off and set that up yourself")
	case o.Age > 0 && o.Copies > 1 && !o.SkipLoad:
		return errors.New("--age needs a single loader: run --load-only without --copies first, and then add --skip-load")
	case o.Copy < 0 || o.Copy >= o.Copies:
		return errors.New("--copy counts from 0 and must be below --copies")
	case !running && (o.Copies > 1 || o.SkipLoad || o.LoadOnly):
		return errors.New("--copies, --skip-load and --load-only need --endpoints")
	case o.LoadOnly:
		return nil
	case o.Copies > 1 && o.StartAt == 0:
		return errors.New("--copies needs --start-at, the same for every copy")
	case running && o.Fault != Outside && o.Fault != NoFault && o.Fault != Reconnect:
		return errors.New("with --endpoints, use --fault outside, reconnect or none")
	case !running && o.Fault.hitsReplica() && o.Replicas < 3:
		return errors.New("a fault needs at least three replicas; use --fault none")
	case o.Fault.hitsReplica() && o.Writes == 0:
		return errors.New("a fault needs writes; use --fault none")
	case o.Mishap.happens() && (o.Replicas < 5 || (o.Fault != Pause && o.Fault != Partition)):
		return errors.New("--mishap needs five replicas, and --fault pause or partition")
	case o.LinkRate != 0 && o.Fault != Partition:
		return errors.New("--link-rate needs --fault partition")
	case (o.AwayHook == "") != (o.ReturnHook == "") || (o.AwayHook != "" && o.Fault != Outside):
		return errors.New("--away-hook and --return-hook go together, with --fault outside")
	}
	return nil
}

func (l Load) dataset() dataset.Dataset {
	return dataset.OfSize(l.Machines, int64(l.Data), l.SmallValues)
}

// aimed reports whether some of the load goes to the victim alone. It then needs one, even with no fault.
func (l Load) aimed() bool { return l.AimReaders || l.Streams > 0 || l.Watches > 0 }

func (l Load) pace() fleet.Pace {
	return fleet.Pace{
		Reads: l.Reads * l.Scale, Serializable: l.Serializable, Writes: l.Writes * l.Scale,
		Scans: l.Scans, ScanKeys: l.ScanKeys, Broadcasts: l.Broadcasts, Readers: l.Readers,
		AimReaders: l.AimReaders, Even: l.Even, Herd: l.Herd, LeaseChurn: l.LeaseChurn,
		Streams: l.Streams, StreamBytes: int64(l.StreamSize), StreamRate: int64(l.StreamRate),
	}
}

func (l Load) leaseTTL() time.Duration {
	round := float64(l.Machines) / (l.KeepAlives * l.Scale)
	return max(leastLeaseTTL, time.Duration(math.Ceil(3*round))*time.Second)
}

// retention is Retain in log entries, or zero for the server's default.
func (o Options) retention() int {
	if o.Retain == 0 {
		return 0
	}
	return max(leastRetention, int(o.Writes*o.Scale*o.Retain.Seconds()))
}

func (o Options) placement() fleet.Placement {
	place := fleet.Placement{Copy: o.Copy, Copies: o.Copies, Shards: o.Workers, Worker: o.Worker, CPUs: o.LoadCPUs.List}
	if place.Shards > 0 {
		return place
	}
	connections := float64(workerConnections)
	var files unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &files) == nil {
		connections = min(connections, float64(files.Max)/2)
	}
	wanted := max((o.Reads+o.Writes+o.KeepAlives)*o.Scale/workerRate, float64(o.Readers)/workerBurst)
	if o.Broadcasts > 0 || o.Fault == Reconnect {
		wanted = max(wanted, float64(o.Machines)/workerBurst)
	}
	cores := cmp.Or(len(o.LoadCPUs.List), runtime.NumCPU()/2)
	copies := float64(o.Copies)
	place.Shards = int(math.Ceil(max(float64(o.Machines)/connections/copies, min(wanted/copies, float64(cores)))))
	return place
}

// WorkerCommand is this binary's own "bench worker".
func WorkerCommand() ([]string, error) {
	self, err := os.Executable()
	return []string{self, "bench", "worker"}, err
}
