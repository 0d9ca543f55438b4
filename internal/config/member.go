package config

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/alecthomas/kong"

	"github.com/swapline/swapline/internal/state"
)

var zoneName = regexp.MustCompile(`^[\w./-]{0,63}$`)

const zoneNameAdvice = "give at most 63 letters, digits, dots, dashes, underscores and slashes"

// Member says who this replica is and where it can be reached.
type Member struct {
	Name                        string        `default:"default" help:"This replica's name."`
	Zone                        string        `placeholder:"NAME" help:"Where it is, such as an availability zone. Files, feeds and forwarded reads stay in a zone where they can."`
	DataDir                     string        `placeholder:"DIR" help:"Where its data is kept (default: NAME.swapline)."`
	ListenClientURLs            URLs          `name:"listen-client-urls" default:"http://localhost:2379" help:"Where to listen for clients, for gRPC and HTTP alike."`
	ListenClientHTTPURLs        URLs          `name:"listen-client-http-urls" placeholder:"URLS" help:"More places to serve HTTP, the JSON gateway included. They are not advertised."`
	AdvertiseClientURLs         URLs          `name:"advertise-client-urls" placeholder:"URLS" help:"Where clients can reach it (default: where it listens)."`
	ListenPeerURLs              URLs          `name:"listen-peer-urls" placeholder:"URLS" help:"Where to listen for other replicas (default: http://localhost:2380)."`
	InitialAdvertisePeerURLs    URLs          `name:"initial-advertise-peer-urls" placeholder:"URLS" help:"Where other replicas can reach it (default: its entry in --initial-cluster, or where it listens)."`
	ListenMetricsURLs           URLs          `name:"listen-metrics-urls" placeholder:"URLS" help:"More places to serve metrics, health checks and the status page, without the store."`
	WatchProgressNotifyInterval time.Duration `default:"10m" help:"How often an idle watch that asked for it is told the revision."`
	BalanceWatches              bool          `default:"true" help:"Move some watch streams of etcd's Go client elsewhere while this replica has more than its share."`

	// IdleWatchProgress spares a fleet that has not asked for progress its lists after broken connections. It is
	// off because programs show the empty responses: kube-apiserver as bookmarks, and etcdctl as lines. Turn it on
	// if every Go client ignores them. See journal/decisions/watches/idle-progress.md.
	IdleWatchProgress bool `help:"Send Go's idle watches progress after a compaction, even unasked."`

	PeerPortUnnamed bool `kong:"-"` // ListenPeerURLs is the default

	CounterDir string `placeholder:"DIR" help:"Where to keep the counter that exposes a rollback (default: root disk)."`
}

// Membership says which cluster this replica belongs to.
type Membership struct {
	StoreID state.StoreID `placeholder:"ID" help:"Its store, from swapline init. An empty disk then only joins that one."`

	InitialCluster      string   `placeholder:"NAME=URL,..." help:"Every voter's name and peer URL (default: this replica alone)."`
	InitialClusterState string   `default:"new" enum:"new,existing" help:"Only with new may it bootstrap a cluster."`
	InitialClusterToken string   `default:"etcd-cluster" help:"Only replicas with the same token bootstrap together."`
	Follow              URLs     `placeholder:"URLS" help:"Be a read replica of the cluster that answers at these peer URLs."`
	FollowPrefix        []string `placeholder:"PREFIX" help:"Have this read replica hold only the keys under these prefixes, and pass other requests up."`
	Region              string   `placeholder:"NAME" help:"Its region. It is then a voter or a read replica, as 'swapline region' decides, and --follow names the other region's replicas."`
	FanOut              uint8    `placeholder:"COUNT" help:"The most read replicas that this replica feeds (default: 3 to 16, by its cores)."`
	LeaderPriority      uint16   `placeholder:"N" help:"The healthy voter with the highest priority leads (default: 0)."`
	HeartbeatInterval   uint32   `default:"100" help:"Milliseconds between a leader's heartbeats."`
	ElectionTimeout     uint32   `default:"1000" help:"Milliseconds of silence before a follower stands for election. Unless this is set, a leader that has been punctual is replaced sooner."`

	UnprovenWait time.Duration `placeholder:"TIME" help:"How long to wait for absent voters. Going on can lose writes."`

	// Spare is off because it gives the machine a vote that nobody has chosen just then. It ends the wait for
	// an operator after a voter is lost. Turn it on for a read replica that is as strong as a voter.
	// See journal/decisions/membership/replacing-a-voter.md.
	Spare      bool          `help:"While this is a read replica, have it take the place of a voter that is lost."`
	SpareAfter time.Duration `default:"5m" help:"How long a voter must be silent before this spare takes its place."`

	ElectionTimeoutGiven bool                `kong:"-"` // ElectionTimeout is not left to its default
	Voters               map[string][]string `kong:"-"` // InitialCluster, by name
}

func (m *Member) complete() error {
	if m.Name == "" || strings.ContainsAny(m.Name, "=,/") {
		return fmt.Errorf("--name %q cannot be used: give a name without '=', ',' or '/'", m.Name)
	}
	if !zoneName.MatchString(m.Zone) {
		return fmt.Errorf("--zone %q cannot be used: %s", m.Zone, zoneNameAdvice)
	}
	if m.DataDir == "" {
		m.DataDir = m.Name + ".swapline"
		if exists(m.Name+".etcd") && !exists(m.DataDir) {
			return fmt.Errorf("--data-dir is not set, so the store would start empty beside etcd's %s.etcd: import a snapshot of that, or set --data-dir", m.Name)
		}
	}
	if len(m.ListenPeerURLs) == 0 {
		u, _ := parseURL("http://localhost:2380")
		m.ListenPeerURLs, m.PeerPortUnnamed = URLs{u}, true
	}
	if len(m.ListenClientURLs) == 0 {
		return errors.New("--listen-client-urls cannot be empty: give it a URL, or leave it out")
	}
	if len(m.AdvertiseClientURLs) == 0 {
		if err := m.ListenClientURLs.checkReachable("advertise-client-urls"); err != nil {
			return err
		}
		m.AdvertiseClientURLs = m.ListenClientURLs
	}
	m.WatchProgressNotifyInterval = cmp.Or(m.WatchProgressNotifyInterval, defaultInterval)
	return errors.Join(
		m.ListenPeerURLs.checkTCP("listen-peer-urls"),
		checkInterval("watch-progress-notify-interval", m.WatchProgressNotifyInterval),
	)
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// clientURLs returns every place at which the store may be served.
func (m *Member) clientURLs() URLs { return slices.Concat(m.ListenClientURLs, m.ListenClientHTTPURLs) }

func (c *Membership) complete(m *Member) error {
	if c.HeartbeatInterval == 0 || c.ElectionTimeout/minHeartbeats < c.HeartbeatInterval {
		return fmt.Errorf("--election-timeout is %d and --heartbeat-interval is %d: make the first at least %d times the second, and neither zero",
			c.ElectionTimeout, c.HeartbeatInterval, minHeartbeats)
	}
	if c.HeartbeatInterval > maxHeartbeatInterval {
		return fmt.Errorf("--heartbeat-interval is %d: make it at most %d", c.HeartbeatInterval, maxHeartbeatInterval)
	}
	if c.UnprovenWait != 0 {
		if err := checkInterval("unproven-wait", c.UnprovenWait); err != nil {
			return err
		}
	}
	if c.StartsAsReadReplica() && c.InitialCluster != "" {
		return errors.New("--follow and --initial-cluster are both set: keep the first for a read replica, or the second for a voter")
	}
	if c.StartsAsReadReplica() && !c.Spare && c.LeaderPriority != 0 {
		return errors.New("--follow and --leader-priority are both set: a read replica never leads")
	}
	if err := cmp.Or(c.checkPrefixes(), c.checkRegion(), c.checkSpare()); err != nil {
		return err
	}
	voters, err := parseVoters(c.InitialCluster)
	if err != nil {
		return fmt.Errorf("--initial-cluster: %w", err)
	}
	own, listed := voters[m.Name]
	if len(voters) > 0 && !listed {
		return fmt.Errorf("--initial-cluster has no entry for --name %q: add one, or use one of the names %q", m.Name, slices.Sorted(maps.Keys(voters)))
	}
	if !listed {
		own = m.ListenPeerURLs
	}
	if len(m.InitialAdvertisePeerURLs) == 0 {
		m.InitialAdvertisePeerURLs = own
	}
	if listed && !own.samePlaces(m.InitialAdvertisePeerURLs) {
		return fmt.Errorf("--initial-advertise-peer-urls is %s but --initial-cluster puts %q at %s: make them the same", m.InitialAdvertisePeerURLs, m.Name, own)
	}
	if listed {
		m.InitialAdvertisePeerURLs = own
	} else if !c.StartsAsReadReplica() {
		voters[m.Name] = m.InitialAdvertisePeerURLs
	}
	mistakes := []error{
		m.InitialAdvertisePeerURLs.checkTCP("initial-advertise-peer-urls"), m.InitialAdvertisePeerURLs.checkReachable("initial-advertise-peer-urls"),
		c.Follow.checkTCP("follow"), c.Follow.checkReachable("follow"),
	}
	c.Voters = map[string][]string{}
	for name, urls := range voters {
		c.Voters[name] = urls.Strings()
		mistakes = append(mistakes, urls.checkTCP("initial-cluster"))
	}
	return errors.Join(mistakes...)
}

// parseVoters reads NAME=URL entries. A name appears once for each of its URLs.
func parseVoters(entries string) (map[string]URLs, error) {
	voters, seen := map[string]URLs{}, map[URL]bool{}
	for _, entry := range splitList(entries) {
		name, text, found := strings.Cut(entry, "=")
		if name = strings.TrimSpace(name); !found || name == "" {
			return nil, fmt.Errorf("%q has no name: write NAME=URL", entry)
		}
		u, err := parseURL(text)
		if err != nil {
			return nil, err
		}
		if seen[u] {
			return nil, fmt.Errorf("%s appears twice: give each replica a URL of its own", u)
		}
		seen[u] = true
		voters[name] = append(voters[name], u)
	}
	return voters, nil
}

// AfterApply is kong's hook. It sees the flags that were given, on the command line or elsewhere.
func (c *Membership) AfterApply(command *kong.Context) error {
	c.ElectionTimeoutGiven = slices.ContainsFunc(command.Path, func(p *kong.Path) bool { return p.Flag != nil && p.Flag.Name == "election-timeout" })
	return nil
}

// StartsAsReadReplica reports whether the replica is one until it is given a voter's place.
func (c *Membership) StartsAsReadReplica() bool { return len(c.Follow) > 0 && c.Region == "" }

func (c *Membership) checkRegion() error {
	switch {
	case c.Region == "":
	case !zoneName.MatchString(c.Region):
		return fmt.Errorf("--region %q cannot be used: %s", c.Region, zoneNameAdvice)
	case len(c.FollowPrefix) > 0:
		return errors.New("--region and --follow-prefix are both set: a partial replica can never be promoted")
	case c.StoreID == 0:
		return errors.New("--region needs --store-id, so that no region bootstraps a store of its own: " +
			"`swapline status` shows the ID")
	}
	return nil
}

// leastSpareAfter is only a check on the unit. Anything near it replaces a voter that restarts.
const leastSpareAfter = time.Second

func (c *Membership) checkSpare() error {
	switch {
	case !c.Spare:
	case len(c.FollowPrefix) > 0:
		return errors.New("--spare and --follow-prefix are both set: a partial replica can never vote")
	case c.SpareAfter < leastSpareAfter:
		return fmt.Errorf("--spare-after is %v: give longer than a voter takes to restart, such as 5m", c.SpareAfter)
	}
	return nil
}

// mostPrefixBytes bounds --follow-prefix in all, since it travels with every request for a feed and every census.
const mostPrefixBytes = 4096

func (c *Membership) checkPrefixes() error {
	switch all := strings.Join(c.FollowPrefix, ","); {
	case len(c.FollowPrefix) == 0:
	case len(c.Follow) == 0:
		return errors.New("--follow-prefix is set without --follow: only a read replica can hold part of the keys")
	case slices.Contains(c.FollowPrefix, ""):
		return errors.New("--follow-prefix has an empty prefix: to hold every key, drop the flag")
	case len(all) > mostPrefixBytes || !utf8.ValidString(all):
		return fmt.Errorf("--follow-prefix must be UTF-8, of at most %d bytes in all", mostPrefixBytes)
	}
	for i, prefix := range c.FollowPrefix {
		if i > 0 && strings.HasPrefix(prefix, " ") {
			return fmt.Errorf("in --follow-prefix, the keys under %q would begin with a space: put none after a comma", prefix)
		}
	}
	return nil
}
