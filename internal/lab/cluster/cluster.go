// Package cluster runs a cluster of real server processes on one machine,
// for tests, benchmarks and demonstrations. It speaks etcd's flags, so it runs
// Swapline and etcd alike.
//
// Invariants:
//  1. No process outlives the one that started it, however that one ends.
//  2. A node keeps its ports and its data directory until the cluster closes,
//     and no other cluster on this machine is given those ports.
//  3. Nothing needs root: faults are signals, and proxies on the peer URLs.
//
// Every method is safe for concurrent use.
package cluster

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// pollInterval paces every wait for a node to change state.
const pollInterval = 20 * time.Millisecond

// Options describe a cluster. Command, Dir and Size are required.
type Options struct {
	Command []string // such as {"swapline", "serve"} or {"etcd"}
	Dir     string   // holds each node's data directory and log
	Size    int      // founding voters

	Flags     []string                 // for every node
	NodeFlags func(index int) []string // for one node; asked again at each start
	// WholeFiles has replicas take nothing from their old files, so that a transfer over a slow link lasts.
	WholeFiles bool
	Env        []string                 // NAME=value, for every node
	NodeEnv    func(index int) []string // for one node; asked again at each start

	// SmallTree holds each voter to four downstreams, so that a few read replicas make a deep tree on any machine.
	SmallTree bool
	// Proxy routes peer traffic through this process, which SetLink needs.
	Proxy bool
	// CPUs confines the servers to these processors. Empty means any.
	CPUs []int
	// TLS serves clients and peers over TLS, with certificates made in Dir.
	// Peers authenticate each other.
	TLS bool
	// MutualTLS, with TLS, has clients show certificates too, which name their users.
	MutualTLS bool
	// Hosts, if set, has a host for each node that there will be. Otherwise all share loopback.
	Hosts []Host
}

// A Host is a network namespace in which one node runs.
type Host struct {
	Address   netip.Addr
	Namespace *os.File
}

// Cluster is a set of nodes and the network between them.
type Cluster struct {
	options Options
	token   string
	ports   portPool
	network *network
	certs   *Authority // nil without TLS
	http    *http.Client

	mu    sync.Mutex
	nodes []*Node
}

// New lays out a cluster and starts none of its nodes.
func New(options Options) (*Cluster, error) {
	if len(options.Command) == 0 || options.Dir == "" || options.Size < 1 {
		return nil, errors.New("a cluster needs a command, a directory and at least one node")
	}
	if options.Proxy && len(options.Hosts) > 0 {
		return nil, errors.New("proxies work only on loopback, and not between hosts")
	}
	if err := os.MkdirAll(options.Dir, 0o700); err != nil {
		return nil, err
	}
	c := &Cluster{options: options, token: rand.Text()}
	if options.TLS {
		var err error
		if c.certs, err = makeCertificates(options); err != nil {
			return nil, err
		}
	}
	c.network = newNetwork(c.Nodes)
	c.http = &http.Client{Transport: &http.Transport{TLSClientConfig: c.ClientTLS()}}
	for range options.Size {
		if _, err := c.addNode(false); err != nil {
			c.Close()
			return nil, err
		}
	}
	for _, n := range c.Nodes() {
		n.setJoinFlags(c.voterFlags("new"))
	}
	return c, nil
}

// Start runs a new cluster and waits until every node is healthy. The context
// bounds only that wait.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	c, err := New(options)
	if err != nil {
		return nil, err
	}
	if err = c.StartAll(); err == nil {
		err = c.WaitHealthy(ctx)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// StartAll starts every node that is not running.
func (c *Cluster) StartAll() error {
	for _, n := range c.Nodes() {
		if n.Running() {
			continue
		}
		if err := n.Start(); err != nil {
			return err
		}
	}
	return nil
}

// KillAll kills every node at the same moment and waits until they are gone.
func (c *Cluster) KillAll() {
	var group sync.WaitGroup
	for _, n := range c.Nodes() {
		group.Go(n.Kill)
	}
	group.Wait()
}

// Close kills every node and frees the ports. It leaves Dir as it is.
func (c *Cluster) Close() {
	c.KillAll()
	c.network.close()
	for _, n := range c.Nodes() {
		n.disconnect()
	}
	c.http.CloseIdleConnections()
	c.ports.release()
}

// Nodes lists voters and read replicas, in the order in which they were added.
func (c *Cluster) Nodes() []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.nodes)
}

// Node returns the node with that index, counted from zero.
func (c *Cluster) Node(index int) *Node { return c.Nodes()[index] }

// Voters lists the nodes that are neither read replicas nor removed.
func (c *Cluster) Voters() []*Node {
	return slices.DeleteFunc(c.Nodes(), func(n *Node) bool { return n.ReadReplica || n.removed.Load() })
}

// Endpoints lists every node's client URL.
func (c *Cluster) Endpoints() []string {
	var urls []string
	for _, n := range c.Nodes() {
		urls = append(urls, n.ClientURL)
	}
	return urls
}

// ClientTLS is what a client needs to reach the nodes, or nil without TLS.
func (c *Cluster) ClientTLS() *tls.Config {
	if c.certs == nil {
		return nil
	}
	return &tls.Config{RootCAs: c.certs.roots, Certificates: c.certs.root, MinVersion: tls.VersionTLS12}
}

// AddMember lays out a node that will join the running cluster. Announce its
// PeerURL with MemberAdd, then call its Start.
func (c *Cluster) AddMember() (*Node, error) {
	n, err := c.addNode(false)
	if err != nil {
		return nil, err
	}
	n.setJoinFlags(c.voterFlags("existing"))
	return n, nil
}

// Remove kills a node and leaves it out of the peer list of later members.
// It does not call MemberRemove.
func (c *Cluster) Remove(n *Node) {
	n.removed.Store(true)
	n.Kill()
}

// AddReadReplica starts a read replica that follows the given nodes, or the
// voters if none are given.
func (c *Cluster) AddReadReplica(upstreams ...*Node) (*Node, error) {
	if len(upstreams) == 0 {
		upstreams = c.Voters()
	}
	return c.addReadReplica(upstreams)
}

// AddPartialReplica starts a read replica that holds only these prefixes.
func (c *Cluster) AddPartialReplica(prefixes ...string) (*Node, error) {
	return c.addReadReplica(c.Voters(), "--follow-prefix="+strings.Join(prefixes, ","))
}

func (c *Cluster) addReadReplica(upstreams []*Node, flags ...string) (*Node, error) {
	n, err := c.addNode(true)
	if err != nil {
		return nil, err
	}
	var urls []string
	for _, upstream := range upstreams {
		urls = append(urls, upstream.PeerURL)
	}
	n.setJoinFlags(append(flags, "--follow="+strings.Join(urls, ",")))
	return n, n.Start()
}

// WaitHealthy waits until every node that should be up answers /health.
// Nodes that were stopped or paused on purpose are left out.
func (c *Cluster) WaitHealthy(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, n := range c.Nodes() {
		if (n.Running() && !n.Paused()) || n.Crashed() != nil {
			group.Go(func() error { return n.WaitHealthy(ctx) })
		}
	}
	return group.Wait()
}

// Leader waits for a node that says it leads, in the highest term that any
// node reports.
func (c *Cluster) Leader(ctx context.Context) (*Node, error) {
	var leader *Node
	err := Poll(ctx, func() error {
		if leader = c.currentLeader(ctx); leader == nil {
			return errors.New("no node says that it leads")
		}
		return nil
	})
	return leader, err
}

func (c *Cluster) currentLeader(ctx context.Context) *Node {
	var leader *Node
	var term uint64
	for _, n := range c.Voters() {
		if !n.Running() || n.Paused() {
			continue
		}
		status, err := n.Status(ctx)
		if err != nil || status.RaftTerm < term {
			continue
		}
		if status.RaftTerm > term {
			leader, term = nil, status.RaftTerm
		}
		if status.Leader != 0 && status.Leader == status.Header.GetMemberId() {
			leader = n
		}
	}
	return leader
}

// Followers waits for a leader and lists the other running voters.
func (c *Cluster) Followers(ctx context.Context) ([]*Node, error) {
	leader, err := c.Leader(ctx)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(c.Voters(), func(n *Node) bool { return n == leader || !n.Running() }), nil
}

// Poll calls try until it succeeds. If the context ends first, the error
// includes try's last one.
func Poll(ctx context.Context, try func() error) error {
	for {
		err := try()
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", context.Cause(ctx), err)
		case <-time.After(pollInterval):
		}
	}
}

func (c *Cluster) addNode(readReplica bool) (*Node, error) {
	addresses, err := c.ports.reserve(3)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	var host Host
	if len(c.options.Hosts) > 0 {
		host = c.options.Hosts[len(c.nodes)]
		addresses = []string{host.Address.String() + ":2379", host.Address.String() + ":2380"}
	}
	client, listen, advertise := addresses[0], addresses[1], addresses[1]
	if c.options.Proxy {
		advertise = addresses[2]
	}
	scheme := "http://"
	if c.options.TLS {
		scheme = "https://"
	}
	name := fmt.Sprintf("replica-%d", len(c.nodes)+1)
	n := &Node{
		Index: len(c.nodes), Name: name, ReadReplica: readReplica,
		ClientURL: scheme + client, PeerURL: scheme + advertise,
		DataDir: filepath.Join(c.options.Dir, name), LogPath: filepath.Join(c.options.Dir, name+".log"),
		cluster: c, namespace: host.Namespace, clientAddress: client, listenPeerURL: scheme + listen,
	}
	if c.options.Proxy {
		if err := c.network.proxy(n, advertise, listen); err != nil {
			return nil, err
		}
	}
	c.nodes = append(c.nodes, n)
	return n, nil
}

func (c *Cluster) voterFlags(state string) []string {
	var members []string
	for _, n := range c.Voters() {
		members = append(members, n.Name+"="+n.PeerURL)
	}
	return []string{
		"--initial-cluster=" + strings.Join(members, ","),
		"--initial-cluster-state=" + state,
		"--initial-cluster-token=" + c.token,
	}
}
