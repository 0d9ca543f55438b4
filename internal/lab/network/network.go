// Package network gives each replica on one machine a link with a cap, and puts a distance between their zones.
// Loopback has neither, and so hides what bytes and round trips cost.
//
// Each replica gets a network namespace. A veth pair joins it to the namespace of the calling process, which
// holds the clients and routes between the replicas. A token bucket at each end of the pair caps all that the
// replica sends and receives. Packets from one zone to another take a detour through the relay, which holds each
// for half of the round trip, because not every kernel has netem. Clients are at no distance from any replica.
//
// The calling process must first leave the machine's own network, by [Isolate]. So nothing here changes that
// network, and all of it ends with the processes. It needs unshare, ip and tc, and access to /dev/net/tun.
package network

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/lab/cluster"
)

const (
	// isolatedVariable holds the ID of the process that has left the machine's network.
	isolatedVariable = "BENCH_ISOLATED_PID"
	// mtu is a data centre's. The kernel passes larger runs of a stream whole, as a network card's offloads do.
	mtu = 9000
	// A link sends burstTime's worth of bytes at once, and queues queueTime's worth before it drops any.
	burstTime  = 250 * time.Microsecond
	leastBurst = 128 << 10 // two whole runs of a stream
	queueTime  = 10 * time.Millisecond
	// firstTable is above the routing tables that have names.
	firstTable = 1000
	// mostHosts is what the addresses allow.
	mostHosts = 250
)

// Layout describes a network.
type Layout struct {
	Zones         []int // of each host
	BitsPerSecond int64 // of each host's link, each way
	RoundTrip     time.Duration
	// Relay is a command that calls [RunRelay], and CPUs are the processors for it.
	Relay []string
	CPUs  []int
}

// Network is the hosts and what joins them.
type Network struct {
	Hosts []cluster.Host
	relay *relayProcess // nil if there is no distance
}

// Isolate starts this program again, with the same arguments and process ID, in a network namespace
// of its own. In that program it brings loopback up, and returns.
func Isolate() error {
	if isolated() {
		return batch(nil, "ip", "link set lo up")
	}
	flags := []string{"--net"}
	if os.Geteuid() != 0 {
		flags = append(flags, "--map-root-user")
	}
	trial := exec.Command("unshare", append(flags, "true")...)
	if output, err := trial.CombinedOutput(); err != nil {
		return fmt.Errorf("make a network namespace: %w: %s", err, bytes.TrimSpace(output))
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	argv := slices.Concat([]string{"unshare"}, flags, []string{self}, os.Args[1:])
	if err := os.Setenv(isolatedVariable, strconv.Itoa(os.Getpid())); err != nil {
		return err
	}
	return syscall.Exec(trial.Path, argv, os.Environ())
}

func isolated() bool { return os.Getenv(isolatedVariable) == strconv.Itoa(os.Getpid()) }

// Open builds the network. A process can have one at a time.
func Open(layout Layout) (*Network, error) {
	if !isolated() {
		return nil, errors.New("this process has no network namespace of its own")
	}
	if len(layout.Zones) > mostHosts {
		return nil, fmt.Errorf("a network has at most %d hosts", mostHosts)
	}
	n := &Network{}
	if err := n.build(layout); err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

func (n *Network) build(layout Layout) error {
	for name, value := range map[string]string{
		"ip_forward":             "1",
		"conf/all/rp_filter":     "0", // the relay returns packets by another device than they came from
		"conf/default/rp_filter": "0",
		"ip_local_port_range":    "1024 65535", // connect searches for long once half of the ports are taken
	} {
		if err := os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0); err != nil {
			return err
		}
	}
	for range layout.Zones {
		if err := n.addHost(layout.BitsPerSecond); err != nil {
			return err
		}
	}
	if layout.RoundTrip == 0 {
		return nil
	}
	return n.addDistance(layout)
}

func linkName(host int) string { return fmt.Sprint("link", host) }

func (n *Network) addHost(bitsPerSecond int64) error {
	namespace, err := newNamespace()
	if err != nil {
		return err
	}
	index := len(n.Hosts)
	router := netip.AddrFrom4([4]byte{10, 0, byte(index), 1})
	host := cluster.Host{Address: router.Next(), Namespace: namespace}
	n.Hosts = append(n.Hosts, host)

	link := linkName(index)
	path := fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), namespace.Fd())
	err = batch(nil, "ip",
		fmt.Sprintf("link add %s mtu %d type veth peer name eth0 mtu %d netns %s", link, mtu, mtu, path),
		fmt.Sprintf("address add %s/24 dev %s", router, link),
		fmt.Sprintf("link set %s up", link))
	if err != nil {
		return err
	}
	err = batch(namespace, "ip",
		fmt.Sprintf("address add %s/24 dev eth0", host.Address),
		"link set lo up",
		"link set eth0 up",
		fmt.Sprintf("route add default via %s", router))
	if err != nil {
		return err
	}
	burst := max(int64(float64(bitsPerSecond)/8*burstTime.Seconds()), leastBurst)
	bucket := fmt.Sprintf("root tbf rate %dbit burst %d latency %dus", bitsPerSecond, burst, queueTime.Microseconds())
	return errors.Join(
		batch(nil, "tc", "qdisc add dev "+link+" "+bucket),
		batch(namespace, "tc", "qdisc add dev eth0 "+bucket))
}

// addDistance gives each host a tunnel, and routes into it whatever comes for that host from another zone.
func (n *Network) addDistance(layout Layout) error {
	var tunnels []*os.File
	var commands []string
	for to, host := range n.Hosts {
		name, table := fmt.Sprint("tunnel", to), firstTable+to
		tunnel, err := openTunnel(name)
		if err != nil {
			return err
		}
		defer tunnel.Close() // the relay has its own copy
		tunnels = append(tunnels, tunnel)
		commands = append(commands,
			fmt.Sprintf("link set %s mtu %d txqueuelen %d up", name, mtu, tunnelQueue),
			fmt.Sprintf("route add default dev %s table %d", name, table))
		for from, zone := range layout.Zones {
			if zone != layout.Zones[to] {
				commands = append(commands, fmt.Sprintf("rule add iif %s to %s table %d", linkName(from), host.Address, table))
			}
		}
	}
	err := batch(nil, "ip", commands...)
	if err == nil {
		n.relay, err = startRelay(layout, tunnels)
	}
	return err
}

// Close takes the network down, so that another can be opened.
func (n *Network) Close() {
	if n.relay != nil {
		n.relay.stop()
	}
	// A failure here means that build did not get as far, or else it fails the next Open.
	_ = batch(nil, "ip", "rule flush", "rule add priority 32766 table main")
	for i, host := range n.Hosts {
		_ = batch(nil, "ip", "link delete "+linkName(i))
		_ = host.Namespace.Close()
	}
}

// newNamespace makes one that lasts for as long as the file is open, or a process runs in it.
func newNamespace() (namespace *os.File, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // and never unlocked, so that the thread ends here
		if err = unix.Unshare(unix.CLONE_NEWNET); err == nil {
			namespace, err = os.Open("/proc/thread-self/ns/net")
		}
	}()
	<-done
	return namespace, err
}

// batch gives commands to ip or tc, in a namespace. Nil means this process's own.
func batch(namespace *os.File, tool string, commands ...string) error {
	var output bytes.Buffer
	cmd := exec.Command(tool, "-batch", "-")
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(strings.Join(commands, "\n")+"\n"), &output, &output
	ended, err := cluster.StartChildIn(namespace, cmd, nil)
	if err == nil {
		err = <-ended
	}
	if err != nil {
		return fmt.Errorf("%s %s: %w: %s", tool, commands[0], err, bytes.TrimSpace(output.Bytes()))
	}
	return nil
}
