package bench

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/lab/fleet"
	"github.com/swapline/swapline/internal/lab/network"
	"github.com/swapline/swapline/internal/lab/testbed"
)

// Fault is what happens in the middle of a run.
type Fault string

// The first three force a swap.
const (
	Pause          Fault = "pause"     // freeze a follower until the log is trimmed
	Partition      Fault = "partition" // cut it off from its peers instead
	Outside        Fault = "outside"   // hooks or somebody else take it away and bring it back
	KillLeader     Fault = "kill-leader"
	SilenceLeader  Fault = "silence-leader" // freeze it
	HangLeader     Fault = "hang-leader"    // no sync of its disk returns
	StallLeader    Fault = "stall-leader"   // the same, but only for the outage
	StallFollower  Fault = "stall-follower"
	DarkZone       Fault = "dark-zone"       // freeze the leader and one more voter, and later restart them
	RollingRestart Fault = "rolling-restart" // drain and restart each replica in turn
	Restart        Fault = "restart"         // kill a follower and start it again at once
	PowerCut       Fault = "power-cut"       // kill every replica, and start them all with cold files
	Reconnect      Fault = "reconnect"       // every client drops its connection at once
	Overload       Fault = "overload"        // the rates are multiplied for a while
	NoFault        Fault = "none"
)

var faults = []Fault{
	Pause, Partition, Outside, KillLeader, SilenceLeader, HangLeader, StallLeader, StallFollower,
	DarkZone, RollingRestart, Restart, PowerCut, Reconnect, Overload, NoFault,
}

// Swaps reports whether the fault is meant to force an install.
func (f Fault) Swaps() bool { return f == Pause || f == Partition || f == Outside }

// hitsReplica reports whether the fault has a victim.
func (f Fault) hitsReplica() bool {
	return f != NoFault && f != Reconnect && f != Overload && f != PowerCut && f != RollingRestart
}

// madeOutside reports whether hooks or somebody else can make the fault in a running cluster.
func (f Fault) madeOutside() bool {
	return f == Outside || f == KillLeader || f == SilenceLeader || f == DarkZone || f == RollingRestart
}

func (f Fault) hitsLeader() bool {
	_, atLeader := parseBlow(f)
	return atLeader
}

// Script is the course of a run.
type Script struct {
	Fault      Fault         `group:"Course" default:"pause" help:"What happens after the steady stretch."`
	Warmup     time.Duration `group:"Course" default:"3s" help:"Traffic before anything is measured."`
	Steady     time.Duration `group:"Course" default:"20s" help:"Measured traffic before the fault."`
	Retain     time.Duration `group:"Course" default:"3s" help:"Its own replicas keep the log of this much traffic, and at most twice that. Zero leaves the log to the server's defaults."`
	Settle     time.Duration `group:"Course" default:"5s" help:"Measured traffic after the replica has caught up."`
	CatchUp    time.Duration `group:"Course" default:"3m" help:"How long to wait for a replica to return, and then to catch up."`
	GiveUp     bool          `group:"Course" help:"End the run early once it is clear that the load is not held."`
	Profiles   string        `group:"Course" type:"existingdir" placeholder:"DIR" help:"Save CPU profiles of the leader and the victim, before and in the swap, and of one worker."`
	Victim     string        `group:"Course" placeholder:"NAME|URL" help:"The replica to take away. The default is the last voter that does not lead."`
	LinkRate   testbed.Bytes `group:"Course" placeholder:"125MB" help:"For --fault partition: the bytes each second that a peer can send the replica once it is back."`
	Defragment bool          `group:"Course" help:"Ask the replica to defragment its file the moment that it is back."`
	WholeFiles bool          `group:"Course" help:"The returning replica takes no record from its old file, as if its disk were empty."`
	Mishap     Mishap        `group:"Course" enum:"none,kill-leader,kill-donor,silence-leader,silence-donor,hang-leader" default:"none" help:"What happens to another replica in the middle of the swap: ${enum}."`
	AwayHook   string        `group:"Course" placeholder:"COMMAND" help:"A shell command to take $VICTIM away."`
	ReturnHook string        `group:"Course" placeholder:"COMMAND" help:"A shell command that brings it back."`
	Outage     time.Duration `group:"Course" default:"10s" help:"How long a fault that ends by itself lasts."`
	Overload   float64       `group:"Course" default:"2" help:"For --fault overload: what the reads, writes and keep-alives are multiplied by."`
	DrainOver  time.Duration `group:"Course" default:"10s" help:"For --fault rolling-restart: the time over which each replica moves its clients."`
	UpgradeTo  string        `group:"Course" placeholder:"COMMAND" help:"The server after a rolling restart."`
	Swaps      int           `group:"Course" default:"1" help:"How often to play the steady stretch and the swap."`
}

// Generator says where the load runs.
type Generator struct {
	Workers  int          `group:"Load generator" help:"Worker processes. The default suits the connections and the rates."`
	LoadCPUs testbed.CPUs `group:"Load generator" name:"load-cpus" placeholder:"20-31" help:"Processors for the workers."`
	Copies   int          `group:"Load generator" default:"1" help:"How many copies of this command share the load."`
	Copy     int          `group:"Load generator" help:"Which of them this is, from 0. Copy 0 compacts, monitors and runs the hooks."`
	StartAt  int64        `group:"Load generator" placeholder:"UNIX-SECONDS" help:"When to start the traffic."`
	SkipLoad bool         `group:"Load generator" help:"The running cluster already holds the data."`
	LoadOnly bool         `group:"Load generator" help:"Load and age the data, and stop."`

	// Worker is the command that calls fleet.Work. Without one the load runs in
	// this process.
	Worker []string `kong:"-"`
	// Relay is the command that calls network.RunRelay.
	Relay []string `kong:"-"`
}

// Options describe one run. The tags make them command-line flags.
type Options struct {
	Name            string `help:"What to call the system in reports. The default comes from the server command."`
	Staging         `embed:""`
	Load            `embed:""`
	Script          `embed:""`
	testbed.Options `embed:""`
	Generator       `embed:""`

	// Prepared keeps the loaded and aged data as a backup, from which later runs start. Only Swapline can do that.
	Prepared string `group:"Own cluster" type:"existingdir" placeholder:"DIR" help:"Keep aged files here, for reuse."`
	// PreparedBy lets builds that store data alike share those files.
	PreparedBy string `group:"Own cluster" placeholder:"COMMAND" help:"The server that makes them, if not --server."`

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
	// leastRetention keeps a slow run's log longer than an ordinary hiccup.
	leastRetention = 300
	// If there are cores to spare, a worker gets at most this many connections, and about
	// this many requests each second, which leaves it half idle. Two on one core would wait for each other.
	workerConnections = 10_000
	workerRate        = 12_000
	// workerBurst is how many replies that arrive together a worker should have
	// to get through.
	workerBurst = 2500
	// fullSet is the voters of which two can fail.
	fullSet = 5
)

func (o Options) check() error {
	if err := o.Load.check(); err != nil {
		return err
	}
	running := o.Running()
	switch {
	case !slices.Contains(faults, o.Fault):
		return fmt.Errorf("--fault must be one of %v", faults)
	case o.Machines < 1 || o.Data < 1 || o.Scale <= 0 || o.Steady <= 0 || o.Replicas < 1:
		return errors.New("--machines, --data, --scale, --steady and --replicas must be above zero")
	case o.Reads < 0 || o.Writes < 0 || o.Serializable < 0 || o.Serializable > 1 || o.Workers < 0:
		return errors.New("rates and counts cannot be negative, and --serializable is a fraction")
	case min(o.Age, o.LeaseChurn) < 0 || min(o.Audience, o.Herd, o.Streams, o.Watches) < 0 || min(o.History, o.Retain, o.RoundTrip, o.Ping, o.PingTimeout, o.DrainOver) < 0:
		return errors.New("rates, counts and times cannot be negative")
	case o.Fault == Overload && (!(o.Overload >= 1) || math.IsInf(o.Overload, 0)):
		return errors.New("--overload must be a number from 1 up")
	case running && o.ClientCerts && o.Certs == "":
		return errors.New("the real conditions need --certs, from 'swapline bench certs'; --plain leaves them out")
	case o.Certs != "" && (!running || o.CACert != "" || o.User != ""):
		return errors.New("--certs needs --endpoints, and takes the place of --cacert and --user")
	case o.Users < 0 || o.Users > 0 && (!o.Auth || running && !o.ClientCerts):
		return errors.New("--users is a count, and needs --auth. With --endpoints it needs --client-certs too")
	case o.Users > 0 && !o.ClientCerts && o.isCopy():
		return errors.New("--client lean-swapline does not log in: add --client-certs, or leave out --users")
	case o.ClientCerts && (!o.TLS || o.Users == 0 || o.Racks > 0):
		return errors.New("--client-certs needs --tls, --auth and --users, and chooses --racks itself")
	case !(o.Link >= 0) || math.IsInf(o.Link, 0):
		return errors.New("--link is a rate in Gbit/s, or zero")
	case o.Link > 0 && o.needsProxies():
		return errors.New("--fault partition and the mishaps that silence need loopback: add --link 0")
	case running && (o.Link > 0 || o.Prepared != ""):
		return errors.New("--link and --prepared are for a cluster that the benchmark starts")
	case (o.Audience > 0 || o.Herd > 0) && o.Broadcasts <= 0:
		return errors.New("--audience and --herd need --broadcasts")
	case running && (o.Memory > 0 || o.RoundTrip > 0 || o.Mishap.happens()):
		return errors.New("--memory, --round-trip and --mishap act on a cluster that the benchmark starts; with --endpoints, turn them off and set that up yourself")
	case o.Copy < 0 || o.Copy >= o.Copies:
		return errors.New("--copy counts from 0 and must be below --copies")
	case !running && (o.Copies > 1 || o.SkipLoad || o.LoadOnly):
		return errors.New("--copies, --skip-load and --load-only need --endpoints")
	case o.LoadOnly:
		return nil
	case running && !o.Fault.madeOutside() && o.Fault != NoFault && o.Fault != Reconnect && o.Fault != Overload:
		return errors.New("with --endpoints, use --fault outside, kill-leader, silence-leader, dark-zone, " +
			"rolling-restart, reconnect, overload or none")
	case o.Fault == DarkZone && (o.Replicas != fullSet || running && len(o.Monitored()) < fullSet):
		return errors.New("--fault dark-zone needs five replicas")
	case !running && (o.Fault.hitsReplica() || o.Fault == RollingRestart) && o.Replicas < 3:
		return errors.New("a fault needs at least three replicas; use --fault none")
	case o.Fault.hitsReplica() && o.Writes == 0:
		return errors.New("a fault needs writes; use --fault none")
	case o.Mishap.happens() && (o.Replicas < fullSet || (o.Fault != Pause && o.Fault != Partition)):
		return errors.New("--mishap needs five replicas, and --fault pause or partition")
	case o.Swaps < 1 || o.Swaps > 1 && (o.Fault != Pause && o.Fault != Partition || o.Mishap.happens()):
		return errors.New("--swaps is a count from 1 up, and needs --fault pause or partition with no mishap")
	case o.UpgradeTo != "" && (running || o.Fault != RollingRestart):
		return errors.New("--upgrade-to needs --fault rolling-restart, in a cluster that the benchmark starts")
	case o.LinkRate != 0 && o.Fault != Partition:
		return errors.New("--link-rate needs --fault partition")
	case (o.AwayHook == "") != (o.ReturnHook == ""):
		return errors.New("--away-hook and --return-hook go together")
	case o.AwayHook != "" && o.Fault != Outside && (!running || !o.Fault.madeOutside()):
		return errors.New("hooks need --fault outside, or --endpoints and a fault that takes replicas away")
	}
	return nil
}

// retention is Retain in log entries, or zero for the server's default.
func (o Options) retention() int {
	if o.Retain == 0 {
		return 0
	}
	return max(leastRetention, int(o.pace().Writes*o.Retain.Seconds()))
}

// readReplicas is at least enough of them to keep within MostConnections while the victims are away.
func (o Options) readReplicas() int {
	if o.MostConnections == 0 || o.Running() || !o.Fault.hitsReplica() && o.Fault != RollingRestart {
		return o.ReadReplicas
	}
	away := 1
	if o.Fault == DarkZone {
		away = 2
	}
	return max(o.ReadReplicas, (o.connections()+o.MostConnections-1)/o.MostConnections+away-o.Replicas)
}

func (o Options) needsProxies() bool { return o.Fault == Partition || o.Mishap.silences() }

// derive fills in what follows from the other options.
func (o Options) derive() Options {
	o.ReadReplicas = o.readReplicas()
	if !o.ClientCerts {
		return o
	}
	o.Users = o.certifiedUsers()
	if readsAcrossGroups := o.Scans > 0 || o.Observers > 0 || o.aimed(); !readsAcrossGroups {
		o.Racks = o.Users
	}
	return o
}

// certifiedUsers leaves each user a connection to every endpoint, and each worker the same number of users.
func (o Options) certifiedUsers() int {
	if !o.ClientCerts {
		return 0
	}
	workers := o.placement().Shards * o.Copies
	endpoints := cmp.Or(len(o.Endpoints), o.Replicas+o.readReplicas())
	most := min(o.Users, o.connections()/endpoints)
	return max(most/workers, 1) * workers
}

func (o Options) placement() fleet.Placement {
	place := fleet.Placement{Copy: o.Copy, Copies: o.Copies, Shards: o.Workers, Worker: o.Worker, CPUs: o.LoadCPUs.List}
	if place.Shards > 0 {
		return place
	}
	connections := math.Inf(1) // that a worker can hold
	var files unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &files) == nil {
		connections = float64(files.Max) * 2 / 3
	}
	wanted := max((o.pace().Reads+o.pace().Writes+o.keepAlives())/workerRate, float64(o.Readers)/workerBurst)
	if o.Fault == Overload {
		wanted *= o.Overload
	}
	if o.Broadcasts > 0 || o.Fault == Reconnect {
		wanted = max(wanted, float64(o.connections())/workerBurst)
	}
	if o.RatedFor > 0 { // events and surges outweigh the rates
		wanted = float64(o.connections()) / float64(o.Replicas)
	}
	wanted = max(wanted, float64(o.connections())/workerConnections)
	cores := cmp.Or(len(o.LoadCPUs.List), runtime.NumCPU()/2)
	copies := float64(o.Copies)
	place.Shards = int(math.Ceil(max(float64(o.connections())/connections/copies, min(wanted/copies, float64(cores)))))
	return place
}

// WorkerCommand is this binary's own "bench worker".
func WorkerCommand() ([]string, error) {
	self, err := os.Executable()
	return []string{self, "bench", "worker"}, err
}

// Begin readies this process for runs with the options, and names its own subcommands in them.
// For a run with links, it first starts the program again in a network namespace.
func (o *Options) Begin() (err error) {
	if o.Worker, err = WorkerCommand(); err != nil {
		return err
	}
	o.Relay = []string{o.Worker[0], "bench", "relay"}
	if err := o.check(); err != nil || o.Link == 0 {
		return err
	}
	if err := network.Isolate(); err != nil {
		return fmt.Errorf("%w; --link 0 plays on loopback instead", err)
	}
	return nil
}
