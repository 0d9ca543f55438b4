package bench

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/dataset"
	"github.com/swapline/swapline/internal/lab/fleet"
	"github.com/swapline/swapline/internal/lab/testbed"
)

const (
	// A small value needs room for its stamp, and a hundred of them must fit in one transaction.
	leastSmallBytes = 128
	mostSmallBytes  = 8000
	// leastHistory outlasts a swap's absence, and the pings by which clients notice a silent replica.
	leastHistory = 20 * time.Second
)

// Load is the fleet and its traffic. The defaults are the Tidewater load.
type Load struct {
	Data         testbed.Bytes `group:"Load" json:"data" default:"1GB" help:"Bytes of values to load. The file is somewhat larger."`
	SmallValues  bool          `group:"Load" json:"small_values,omitempty" help:"Values of 250 to 750 B, so about three times as many keys."`
	Even         bool          `group:"Load" json:"even,omitempty" help:"Read and write all keys evenly, with no hot ones."`
	Skew         float64       `group:"Load" json:"skew" default:"0.99" help:"The exponent of the Zipf law that keys follow otherwise."`
	Machines     int           `group:"Load" json:"machines" default:"40000" help:"Machines, each with a lease, and by default a connection and a watch."`
	Reads        float64       `group:"Load" json:"reads" default:"60000" help:"One-key reads each second."`
	Serializable float64       `group:"Load" json:"serializable" default:"0.1" help:"The fraction of reads that are serializable."`
	Writes       float64       `group:"Load" json:"writes" default:"6000" help:"Writes each second."`
	KeepAlives   float64       `group:"Load" json:"keep_alives" default:"4000" help:"Keep-alives each second. With zero there are no leases."`
	LeaseTTL     time.Duration `group:"Load" name:"lease-ttl" json:"lease_ttl_ns" default:"30s" help:"A lease lasts this long, or three rounds of keep-alives if that is more."`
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
	Ping         time.Duration `group:"Load" json:"ping_ns,omitempty" help:"A client pings a connection that has been quiet for this long. The default is never."`
	PingTimeout  time.Duration `group:"Load" json:"ping_timeout_ns" default:"2s" help:"If no answer comes in this time, it connects elsewhere."`
	Shape        `embed:""`
	Contents     `embed:"" group:"Load"`
	Clients      `embed:"" group:"Load"`
}

// Clients is how the machines behave towards the store.
type Clients struct {
	Client string `json:"client" enum:"lean,clientv3,swapline,lean-swapline" default:"lean" help:"One of ${enum}."`

	RealOneIn int     `json:"real_one_in" default:"100" help:"With lean-swapline: one client in so many is real."`
	Cached    float64 `json:"cached,omitempty" help:"The fraction of --reads that Follow's copy answers."`
}

// Contents is what the values are like, and what the file has been through.
type Contents struct {
	Values dataset.Values `json:"values" enum:"unrelated,real,encrypted" default:"unrelated" help:"Their kind: ${enum}."`

	SmallBytes   int     `json:"small_bytes" default:"500" help:"The mean size of a small value."`
	LargeObjects bool    `json:"large_objects,omitempty" help:"The others are Pods of 15 KB and Nodes of 55 KB."`
	Age          float64 `json:"age,omitempty" help:"The most times to rewrite the data before the traffic."`

	HistoryRoom testbed.Bytes `json:"history_room,omitempty" help:"Cut the history to this size, but not below 20 s."`
}

// Shape is how a fleet reaches the store, where that is not by a connection and a prefix for each machine.
type Shape struct {
	RatedFor        int           `group:"Fleet" json:"rated_for,omitempty" help:"The rates are those of this many machines, and scale with --machines. The run then says whether they were held."`
	Connections     int           `group:"Fleet" json:"connections,omitempty" help:"Clients that share the machines' traffic. The default is one for each machine."`
	Groups          int           `group:"Fleet" json:"groups,omitempty" help:"Prefixes that the data is divided among, each watched by one client. The default is one for each connection."`
	SmallGroups     int           `group:"Fleet" json:"small_groups,omitempty" help:"Those of them that hold small values, such as heartbeats or services' addresses."`
	Racks           int           `group:"Fleet" json:"racks,omitempty" help:"Deal the groups out among this many prefixes. With as many copies, each copy uses only one."`
	SmallWrites     float64       `group:"Fleet" json:"small_writes,omitempty" help:"Those of --writes that go round the small groups' keys."`
	SharedWatches   int           `group:"Fleet" json:"shared_watches,omitempty" help:"More watches, on small groups. A client watches a group at most once."`
	Observers       int           `group:"Fleet" json:"observers,omitempty" help:"More clients, which each watch everything with previous values, in place of a watch for each group."`
	Compare         bool          `group:"Fleet" json:"compare,omitempty" help:"Make each write a compare-and-swap."`
	PrefixReads     float64       `group:"Fleet" json:"prefix_reads,omitempty" help:"The fraction of --reads that take a whole group. They are linearizable."`
	Page            int           `group:"Fleet" json:"page,omitempty" help:"Scan and list in pages of this many keys."`
	WaveWrites      float64       `group:"Fleet" json:"wave_writes,omitempty" help:"More writes each second, for 3 s in every 10. A wave starts when the replica returns."`
	Lapse           float64       `group:"Fleet" json:"lapse,omitempty" help:"The fraction of the leases that end in the second after it returns."`
	Relist          float64       `group:"Fleet" json:"relist,omitempty" help:"The fraction of the clients that reconnect and list again when it returns."`
	RelistOver      time.Duration `group:"Fleet" json:"relist_over_ns" default:"3s" help:"The time over which they do."`
	MostConnections int           `group:"Fleet" json:"most_connections,omitempty" help:"Add read replicas until the fault leaves no more than this on each. Zero adds none."`

	ColdGroups int  `group:"Fleet" json:"cold_groups,omitempty" help:"Groups of small values that only waves write."`
	Resume     bool `group:"Fleet" json:"resume,omitempty" help:"Ask for progress, and resume before a --relist."`
}

func (l Load) check() error {
	fractions := []float64{l.PrefixReads, l.Lapse, l.Relist}
	switch {
	case min(l.RatedFor, l.Connections, l.Groups, l.SmallGroups, l.Racks, l.SharedWatches, l.Observers, l.Page, l.MostConnections) < 0 || min(l.SmallWrites, l.WaveWrites, l.KeepAlives) < 0:
		return errors.New("rates and counts cannot be negative")
	case !(slices.Min(fractions) >= 0 && slices.Max(fractions) <= 1 && l.Skew >= 0 && l.Skew < 1):
		return errors.New("--prefix-reads, --lapse and --relist are fractions, and --skew is one below 1")
	case !(l.Cached >= 0 && l.Cached < 1) || l.RealOneIn < 0:
		return errors.New("--cached is a fraction below 1, and --real-one-in is a count")
	case l.Cached > 0 && (!l.roams() || l.Observers > 0):
		return errors.New("--cached needs --client swapline or lean-swapline, and no --observers")
	case l.roams() && (l.AimReaders || l.Watches > 0):
		return errors.New("our client chooses its own replica, so it takes no --aim-readers or --watches")
	case l.ColdGroups < 0:
		return errors.New("--cold-groups cannot be negative")
	case l.groups() < l.connections() || l.SmallGroups+l.ColdGroups >= l.groups():
		return errors.New("--groups must be at least the connections, and more than --small-groups and --cold-groups")
	case l.SmallValues && (l.ColdGroups > 0 || l.LargeObjects):
		return errors.New("--small-values leaves no room for --cold-groups or --large-objects")
	case l.SmallBytes != 0 && (l.SmallBytes < leastSmallBytes || l.SmallBytes > mostSmallBytes):
		return fmt.Errorf("--small-bytes must be from %d to %d", leastSmallBytes, mostSmallBytes)
	case (l.SmallWrites > 0 || l.SharedWatches > 0) && (l.SmallGroups == 0 || l.SmallValues):
		return errors.New("--small-writes and --shared-watches need --small-groups, without --small-values")
	case l.Racks > 0 && (l.Scans > 0 || l.Streams > 0 || l.Observers > 0):
		return errors.New("--racks needs --scans, --streams and --observers at zero")
	case l.SmallWrites > l.Writes:
		return errors.New("--small-writes is a part of --writes, and cannot be more")
	case l.Lapse > 0 && l.KeepAlives == 0:
		return errors.New("--lapse needs --keep-alives")
	}
	return nil
}

// roams reports whether the load uses package client or its lean copy, which hide failures from it.
func (c Clients) roams() bool { return c.Client == "swapline" || c.isCopy() }

func (c Clients) isCopy() bool { return c.Client == "lean-swapline" }

func (l Load) connections() int { return cmp.Or(l.Connections, l.Machines) }
func (l Load) groups() int      { return cmp.Or(l.Groups, l.connections()) }

// growth is the factor that --machines puts on every rate.
func (l Load) growth() float64 {
	if l.RatedFor == 0 {
		return 1
	}
	return float64(l.Machines) / float64(l.RatedFor)
}

func (l Load) keepAlives() float64 { return l.KeepAlives * l.Scale * l.growth() }

func (l Load) config() fleet.Config {
	config := fleet.Config{
		Data: l.dataset(), Seed: l.Seed, Pings: client.Pings{After: l.Ping, Timeout: l.PingTimeout},
		Connections: l.connections(), Observers: l.Observers, SharedWatches: l.SharedWatches, Page: l.Page,
		Broadcast: l.Broadcasts > 0, Audience: l.Audience, Roaming: l.roams(), AskProgress: l.Resume,
	}
	config.Stock, config.Mirrors = l.Client != "lean" && !l.isCopy(), l.Cached > 0
	if l.isCopy() {
		config.RealOneIn = l.RealOneIn
	}
	if l.KeepAlives > 0 {
		config.Leases, config.KeepAlives, config.LeaseTTL, config.Lapse = l.Machines, l.keepAlives(), l.leaseTTL(), l.Lapse
	}
	return config
}

func (l Load) dataset() dataset.Dataset {
	if l.SmallValues {
		l.SmallGroups = l.groups()
	}
	data := dataset.Dataset{
		Groups: l.groups(), SmallGroups: l.SmallGroups, ColdGroups: l.ColdGroups, Racks: l.Racks,
		Values: l.Values, SmallBytes: l.SmallBytes, LargeObjects: l.LargeObjects,
	}
	if l.Racks > 0 && l.SharedWatches > 0 {
		data.SharedGroups = l.SmallGroups
	}
	return data.Sized(int64(l.Data))
}

// traffic is the writes of a second, averaged over the waves.
func (l Load) traffic() dataset.Traffic {
	pace := l.pace()
	waves := pace.WaveWrites * fleet.WaveShare
	switch {
	case l.SmallValues:
		return dataset.Traffic{Small: pace.Writes + waves}
	case l.ColdGroups > 0:
		return dataset.Traffic{Small: pace.SmallWrites, Objects: pace.Writes - pace.SmallWrites, Cold: waves}
	}
	return dataset.Traffic{Small: pace.SmallWrites, Objects: pace.Writes - pace.SmallWrites + waves}
}

// history is the least that a compaction keeps.
func (l Load) history() time.Duration {
	wanted := cmp.Or(l.History, l.CompactEvery)
	rate := l.dataset().Bytes(l.traffic())
	if l.HistoryRoom == 0 || rate*wanted.Seconds() <= float64(l.HistoryRoom) {
		return wanted
	}
	fits := time.Duration(float64(l.HistoryRoom) / rate * float64(time.Second))
	return min(wanted, max(fits.Truncate(l.CompactEvery), leastHistory))
}

// aimed reports whether some of the load goes to the victim alone. It then needs one, even with no fault.
func (l Load) aimed() bool { return l.AimReaders || l.Streams > 0 || l.Watches > 0 }

func (l Load) pace() fleet.Pace {
	if l.Even {
		l.Skew = 0
	}
	scale := l.Scale * l.growth()
	return fleet.Pace{
		Reads: l.Reads * scale, Serializable: l.Serializable, PrefixReads: l.PrefixReads, Skew: l.Skew,
		Cached: l.Cached,
		Writes: l.Writes * scale, SmallWrites: l.SmallWrites * scale, WaveWrites: l.WaveWrites * scale, Compare: l.Compare,
		Scans: l.Scans * l.growth(), ScanKeys: l.ScanKeys, Broadcasts: l.Broadcasts * l.growth(),
		Relist: l.Relist, RelistOver: l.RelistOver, Resume: l.Resume,
		Readers: l.Readers, AimReaders: l.AimReaders, Herd: l.Herd, LeaseChurn: l.LeaseChurn,
		Streams: l.Streams, StreamBytes: int64(l.StreamSize), StreamRate: int64(l.StreamRate),
	}
}

func (l Load) leaseTTL() time.Duration {
	round := float64(l.Machines) / l.keepAlives()
	return time.Duration(math.Round(max(l.LeaseTTL.Seconds(), 3*round))) * time.Second
}
