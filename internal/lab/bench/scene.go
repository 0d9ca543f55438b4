package bench

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/swapline/swapline/internal/lab/testbed"
)

// A scene is a named set of flags.
type scene struct {
	name  string
	flags string
	// smaller replaces some of them below size 1, where scaling would not do.
	smaller string
	// real is added for a fleet, unless it is played plain. inSwap is added to that if the fault is a swap.
	real, inSwap string
	// missing is what one machine cannot play.
	missing string
}

const (
	defaultScene = "tidewater"
	// fleetFlags are common to the three fleets.
	fleetFlags = "machines=250000 rated-for=250000 page=500 steady=10s catch-up=1m "
	// realFlags are the conditions in which users run a fleet.
	realFlags = "tls=true auth=true client-certs=true users=1000 values=encrypted age=1 " +
		"history=1m history-room=4GB "
	// networkFlags are added to those, unless the cluster is running already and has a network of its own.
	networkFlags = "link=10 round-trip=2ms"
	// kubernetesFlags lack only the objects.
	kubernetesFlags = fleetFlags + "connections=40 observers=5 small-groups=2500 skew=0.7 keep-alives=0 " +
		"writes=40000 small-writes=25000 wave-writes=15000 compare=true reads=20000 serializable=0 scans=2 "
	// leaseObjects have the size of Kubernetes' heartbeats.
	leaseObjects = "small-bytes=575 "
	directFlags  = fleetFlags + "connections=90000 most-connections=19000 small-values=true skew=0.9 " +
		"keep-alives=25000 writes=10000 reads=100000 broadcasts=0.5 relist=0.333 scans=0 "
	// leastMemory keeps a scaled limit above what an idle replica needs.
	leastMemory = 256 << 20
)

var scenes = []scene{
	{name: defaultScene},
	{
		name: "standard", flags: "data=6GB age=1 retain=0 history=2m tls=true auth=true",
		smaller: "retain=4s history=20s compact-every=5s", // a server's default log does not shrink with the load
	},
	{name: "forgotten", flags: "retain=8s compact-every=2s", smaller: "retain=4s"},
	{name: "crowd", flags: "data=7GB readers=20000 aim-readers=true streams=32 defragment=true"},
	{name: "push", flags: "broadcasts=1 audience=8000 herd=2 lease-churn=500"},
	{name: "small-keys", flags: "data=6GB small-values=true even=true"},
	{name: "tight", flags: "data=2GB memory=2800MB streams=8 stream-rate=2MB"},
	{name: "watchers", flags: "watches=232000"}, // beside the 8,000 of its machines
	{name: "cloud", flags: "round-trip=2ms", missing: "separate machines, and disks of 3,000 IOPS and 125 MiB/s"},
	{name: "cold", flags: "fault=power-cut settle=20s", missing: "slow disks, and the loss of writes that were not synced"},
	{name: "failure", flags: "fault=partition link-rate=500MB mishap=kill-donor"},
	{
		name: "kubernetes", real: realFlags + leaseObjects + "data=1216MB",
		flags: kubernetesFlags + "data=1200MB groups=10000",
	},
	{
		name: "proxied", real: realFlags,
		flags: fleetFlags + "connections=1000 groups=250000 small-groups=2500 shared-watches=250000 skew=0.8 " +
			"keep-alives=50000 lease-ttl=20s lapse=0.05 writes=22000 small-writes=9780 reads=20000 prefix-reads=0.5 scans=0",
	},
	{name: "direct", flags: directFlags, real: realFlags, inSwap: "most-connections=0"},
	{ // Our client leaves a replica that is away and lists nothing again, so its crowd is that replica's clients.
		name: "direct-cached", real: realFlags,
		flags: directFlags + "client=lean-swapline cached=0.95 serializable=0 relist=0",
	},
	{ // with a history so short that compaction passes the watches that hear nothing
		name: "direct-idle", real: realFlags + "history=10s", inSwap: "most-connections=0",
		flags: directFlags + "resume=true",
	},
	{
		name: "many-keys", real: realFlags + "history-room=1GB",
		flags: kubernetesFlags + leaseObjects + "data=9950MB groups=200000 cold-groups=190000 catch-up=3m",
	},
	{ // 7,400 objects and 25,000 heartbeats a second are 65 MB/s for each 100,000 machines
		name: "large-objects", real: realFlags,
		flags: kubernetesFlags + leaseObjects + "data=2GB groups=3430 large-objects=true " +
			"writes=32400 wave-writes=0 scan-keys=1000",
	},
}

// pinging is for clients that must notice a silent replica by themselves. Leases and history outlast that.
const pinging = "ping=10s lease-ttl=30s history=20s "

// faultFlags go with a fault in any scene, and override the scene's.
var faultFlags = map[Fault]string{
	SilenceLeader:  pinging + "settle=15s",
	HangLeader:     "settle=10s",
	DarkZone:       pinging + "outage=32s", // which leaves 5 s in which the latencies must be back
	RollingRestart: "catch-up=3m",
}

// scaledFlags are the ones that the size multiplies. Zero stays zero.
var scaledFlags = []string{
	"data", "machines", "scale", "scan-keys", "readers", "audience", "lease-churn", "stream-size", "stream-rate", "watches", "memory", "link-rate",
	"rated-for", "connections", "groups", "small-groups", "cold-groups", "shared-watches", "history-room",
}

// Staging chooses a scene. It acts when a command line is parsed, by changing the
// defaults of the other flags.
type Staging struct {
	Scene string  `group:"Scene" json:"scene" default:"tidewater" help:"A named set of flags, which yours override."`
	Size  float64 `group:"Scene" json:"size" default:"1" help:"Multiplies the data, the machines, the rates and the scene's own amounts, except those given as flags."`
	Plain bool    `group:"Scene" json:"plain,omitempty" help:"Play a fleet without the real conditions."`
}

// BeforeResolve is kong's hook. It supplies the flags that the command line leaves out.
func (*Staging) BeforeResolve(parsed *kong.Context) error {
	var chosen Staging
	var fault Fault
	var running bool
	for _, flag := range parsed.Flags() {
		switch flag.Name {
		case "scene":
			chosen.Scene, _ = parsed.FlagValue(flag).(string)
		case "fault":
			fault, _ = parsed.FlagValue(flag).(Fault)
		case "plain":
			chosen.Plain, _ = parsed.FlagValue(flag).(bool)
		case "endpoints":
			endpoints, _ := parsed.FlagValue(flag).([]string)
			running = len(endpoints) > 0
		case "size":
			chosen.Size, _ = parsed.FlagValue(flag).(float64)
		}
	}
	if !(chosen.Size > 0) || math.IsInf(chosen.Size, 0) {
		return errors.New("--size must be a number above zero")
	}
	if chosen.scene().name == "" {
		var names []string
		for _, known := range scenes {
			names = append(names, known.name)
		}
		return fmt.Errorf("--scene must be one of %s", strings.Join(names, ", "))
	}
	values := chosen.values(fault, running)
	parsed.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		value := values[flag.Name]
		if full := cmp.Or(value, flag.Default); full != "" && slices.Contains(scaledFlags, flag.Name) {
			return scale(flag, full, chosen.Size)
		}
		if value == "" {
			return nil, nil
		}
		return value, nil
	}))
	return nil
}

// scene is empty for an unknown name.
func (s Staging) scene() scene {
	if i := slices.IndexFunc(scenes, func(c scene) bool { return c.name == s.Scene }); i >= 0 {
		return scenes[i]
	}
	return scene{}
}

// values gives each flag the last value that any of its sources has.
func (s Staging) values(fault Fault, running bool) map[string]string {
	chosen := s.scene()
	sources := []string{chosen.flags}
	if s.Size < 1 {
		sources = append(sources, chosen.smaller)
	}
	sources = append(sources, faultFlags[fault])
	if !s.Plain {
		sources = append(sources, chosen.real)
	}
	if !s.Plain && chosen.real != "" && !running {
		sources = append(sources, networkFlags)
	}
	if !s.Plain && fault.Swaps() {
		sources = append(sources, chosen.inSwap)
	}
	return parseFlags(strings.Join(sources, " "))
}

func parseFlags(flags string) map[string]string {
	values := map[string]string{}
	for flag := range strings.FieldsSeq(flags) {
		name, value, _ := strings.Cut(flag, "=")
		values[name] = value
	}
	return values
}

// scale multiplies a size, a count or a rate. Only a rate may fall below one.
func scale(flag *kong.Flag, full string, size float64) (string, error) {
	if flag.Target.CanFloat() {
		rate, err := strconv.ParseFloat(full, 64)
		return fmt.Sprint(rate * size), err
	}
	var amount testbed.Bytes // a plain count reads as that many bytes
	err := amount.UnmarshalText([]byte(full))
	least := 1.0
	if flag.Name == "memory" {
		least = leastMemory
	}
	return fmt.Sprintf("%.0f", max(float64(amount)*size, least)), err
}

// describe is the report's line about a scene, or empty for the plain load.
func (s Staging) describe() string {
	chosen := s.scene()
	if chosen.flags == "" {
		return ""
	}
	text := fmt.Sprintf("Scene: %s at size %g", s.Scene, s.Size)
	if chosen.missing != "" {
		text += ". The benchmark itself does not supply " + chosen.missing
	}
	return text
}
