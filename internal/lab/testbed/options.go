package testbed

import (
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"
)

// Options choose the servers to measure. The tags make them command-line flags.
type Options struct {
	Server       string        `group:"Own cluster" placeholder:"COMMAND" help:"The command that runs one replica, such as 'etcd'. The default is this binary's 'serve'."`
	Replicas     int           `group:"Own cluster" default:"5" help:"Voting replicas."`
	ReadReplicas int           `group:"Own cluster" help:"Read replicas. Clients spread over voters and read replicas alike."`
	Dir          string        `group:"Own cluster" type:"path" help:"Where to make the run's directory. The default is the temporary directory."`
	Keep         bool          `group:"Own cluster" help:"Keep the replicas' data and logs."`
	ServerCPUs   CPUs          `group:"Own cluster" name:"server-cpus" placeholder:"0-19" help:"Processors for the replicas."`
	Quota        Bytes         `group:"Own cluster" placeholder:"4GB" help:"Each replica's quota. The default is too large to matter."`
	Memory       Bytes         `group:"Own cluster" placeholder:"2GB" help:"A limit on each replica's memory, page cache included. Needs --cgroup."`
	Cgroup       string        `group:"Own cluster" type:"path" env:"SWAPLINE_BENCH_CGROUP" placeholder:"DIR" help:"A cgroup in which to make one for each replica."`
	RoundTrip    time.Duration `group:"Own cluster" help:"Put the replicas in three zones this far apart."`
	TLS          bool          `group:"Own cluster" help:"Use TLS for clients and mutual TLS between replicas."`
	Auth         bool          `group:"Own cluster" help:"Turn authentication on, with a role for the benchmark's keys."`
	Users        int           `group:"Own cluster" help:"With --auth: the users that reconnecting clients log in as."`

	ClientCerts bool    `group:"Own cluster" help:"Certificates name the users instead: at most --users of them."`
	Link        float64 `group:"Own cluster" placeholder:"GBIT/S" help:"Cap each replica's link. Zero means loopback."`

	Endpoints []string `group:"Running cluster" placeholder:"URL" help:"Drive these client URLs instead of starting a cluster. Writes under /bench/ and compacts the store's history."`
	Monitor   []string `group:"Running cluster" placeholder:"URL" help:"The replicas whose leader, installs, CPU and memory to follow. The default is the endpoints."`
	Certs     string   `group:"Running cluster" type:"existingdir" placeholder:"DIR" help:"What 'bench certs' made."`
	CACert    string   `group:"Running cluster" name:"cacert" type:"existingfile" help:"The authority of the servers' certificates."`
	User      string   `group:"Running cluster" env:"SWAPLINE_BENCH_USER" placeholder:"NAME:PASSWORD" help:"An administrator, if authentication is on."`
}

// Running reports whether the servers are there already.
func (o Options) Running() bool { return len(o.Endpoints) > 0 }

// System is what reports call the servers.
func (o Options) System() string {
	switch words := strings.Fields(o.Server); {
	case o.Running():
		return "running cluster"
	case len(words) > 0:
		return filepath.Base(words[0])
	}
	return "Swapline"
}

// Monitored lists the replicas of a running cluster that are followed.
func (o Options) Monitored() []string {
	if len(o.Monitor) > 0 {
		return o.Monitor
	}
	return o.Endpoints
}

// Bytes is a size that reads and prints as "1.5 GB".
type Bytes int64

// UnmarshalText reads a size such as "100MB" or "8GiB".
func (b *Bytes) UnmarshalText(text []byte) error {
	size, err := humanize.ParseBytes(string(text))
	*b = Bytes(size)
	return err
}

// MarshalText is exact, unlike String.
func (b Bytes) MarshalText() ([]byte, error) { return strconv.AppendInt(nil, int64(b), 10), nil }

func (b Bytes) String() string { return humanize.Bytes(uint64(max(b, 0))) }

// CPUs is a set of processors, written as taskset takes it: "0-3,8".
type CPUs struct{ List []int }

// AllowedCPUs is the processors that this process may use.
func AllowedCPUs() (CPUs, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return CPUs{}, err
	}
	var allowed CPUs
	for cpu := 0; len(allowed.List) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			allowed.List = append(allowed.List, cpu)
		}
	}
	return allowed, nil
}

func (c CPUs) String() string {
	numbers := make([]string, len(c.List))
	for i, cpu := range c.List {
		numbers[i] = strconv.Itoa(cpu)
	}
	return strings.Join(numbers, ",")
}

// UnmarshalText reads the set.
func (c *CPUs) UnmarshalText(text []byte) error {
	const highest = 1023 // of the kernel's default CPU set
	for part := range strings.SplitSeq(string(text), ",") {
		from, to, isRange := strings.Cut(part, "-")
		if !isRange {
			to = from
		}
		first, firstErr := strconv.Atoi(from)
		last, lastErr := strconv.Atoi(to)
		if firstErr != nil || lastErr != nil || first > last || last > highest {
			return fmt.Errorf("%q is not a list of processors like 0-3,8", text)
		}
		for cpu := first; cpu <= last; cpu++ {
			c.List = append(c.List, cpu)
		}
	}
	return nil
}
