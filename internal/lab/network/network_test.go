package network

import (
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// unavailable says why this process has no network of its own.
var unavailable error

func TestMain(m *testing.M) {
	if len(os.Args) == 4 && os.Args[1] == "relay" {
		tunnels, countErr := strconv.Atoi(os.Args[2])
		delay, delayErr := time.ParseDuration(os.Args[3])
		if err := errors.Join(countErr, delayErr, RunRelay(tunnels, delay)); err != nil {
			panic(err)
		}
		return
	}
	_, tcErr := exec.LookPath("tc")
	unavailable = errors.Join(tcErr, unix.Access("/dev/net/tun", unix.W_OK))
	if unavailable == nil {
		unavailable = Isolate()
	}
	m.Run()
}

// open makes two hosts in one zone, and a third in another.
func open(tb testing.TB, bitsPerSecond int64, roundTrip time.Duration) *Network {
	if unavailable != nil {
		tb.Skip(unavailable)
	}
	self, err := os.Executable()
	if err != nil {
		tb.Fatal(err)
	}
	n, err := Open(Layout{
		Zones: []int{0, 0, 1}, BitsPerSecond: bitsPerSecond, RoundTrip: roundTrip, Relay: []string{self, "relay"},
	})
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(n.Close)
	return n
}

// within makes sockets on a host. The zero Host is where the clients are.
func within(tb testing.TB, host cluster.Host, run func() error) {
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends here
		if host.Namespace != nil {
			if err := unix.Setns(int(host.Namespace.Fd()), unix.CLONE_NEWNET); err != nil {
				done <- err
				return
			}
		}
		done <- run()
	}()
	if err := <-done; err != nil {
		tb.Fatal(err)
	}
}

func connect(tb testing.TB, from, to cluster.Host) (near, far net.Conn) {
	var listener net.Listener
	within(tb, to, func() (err error) {
		listener, err = net.Listen("tcp4", to.Address.String()+":0")
		return err
	})
	defer listener.Close()
	within(tb, from, func() (err error) {
		if near, err = net.DialTimeout("tcp4", listener.Addr().String(), time.Minute); err == nil {
			far, err = listener.Accept()
		}
		return err
	})
	tb.Cleanup(func() { _ = errors.Join(near.Close(), far.Close()) })
	return near, far
}

// roundTrips returns that many, the shortest first.
func roundTrips(tb testing.TB, from, to cluster.Host, count int) []time.Duration {
	near, far := connect(tb, from, to)
	go func() { _, _ = io.Copy(far, far) }()
	times, message := make([]time.Duration, count), make([]byte, 1)
	for i := range times {
		began := time.Now()
		_, writeErr := near.Write(message)
		if _, err := near.Read(message); err != nil || writeErr != nil {
			tb.Fatal(writeErr, err)
		}
		times[i] = time.Since(began)
	}
	slices.Sort(times)
	return times
}

// bitRate is that of all the flows together. Each is a sender and a receiver.
func bitRate(tb testing.TB, megabytesEach int, flows ...[2]net.Conn) float64 {
	const megabyte = 1_000_000
	var group errgroup.Group
	began := time.Now()
	for _, flow := range flows {
		group.Go(func() error {
			piece := make([]byte, megabyte)
			for range megabytesEach {
				if _, err := flow[0].Write(piece); err != nil {
					return err
				}
			}
			return nil
		})
		group.Go(func() error {
			piece := make([]byte, megabyte)
			for range megabytesEach {
				if _, err := io.ReadFull(flow[1], piece); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		tb.Fatal(err)
	}
	return float64(8*megabyte*megabytesEach*len(flows)) / time.Since(began).Seconds()
}

func TestOnlyPacketsBetweenZonesAreDelayed(t *testing.T) {
	const roundTrip = 50 * time.Millisecond
	n := open(t, 1e9, roundTrip)
	quickest := func(from, to cluster.Host) time.Duration { return roundTrips(t, from, to, 5)[0] }
	if took := quickest(n.Hosts[0], n.Hosts[2]); took < roundTrip*3/4 || took >= 2*roundTrip {
		t.Errorf("a round trip between zones takes %v", took)
	}
	peer, client := quickest(n.Hosts[0], n.Hosts[1]), quickest(cluster.Host{}, n.Hosts[2])
	if max(peer, client) >= roundTrip/2 {
		t.Errorf("a round trip within a zone takes %v, and a client's %v", peer, client)
	}
	if usage, err := n.Usage(); err != nil || usage.Late.Count < 10 {
		t.Errorf("the relay reports %+v, %v", usage, err)
	}
}

func TestClientsAndPeersShareAHostsCapEachWay(t *testing.T) {
	const rate = 200e6
	n := open(t, rate, 2*time.Millisecond)
	client, forClient := connect(t, cluster.Host{}, n.Hosts[0])
	peer, forPeer := connect(t, n.Hosts[2], n.Hosts[0])
	out := bitRate(t, 4, [2]net.Conn{forClient, client}, [2]net.Conn{forPeer, peer})
	in := bitRate(t, 4, [2]net.Conn{client, forClient}, [2]net.Conn{peer, forPeer})
	if max(out, in) > 1.05*rate {
		t.Errorf("it sends %.0f bits a second, and receives %.0f", out, in)
	}
}

// BenchmarkPaths measures the network of the real conditions by itself.
func BenchmarkPaths(b *testing.B) {
	n := open(b, 10e9, 2*time.Millisecond)
	for name, from := range map[string]cluster.Host{"client": {}, "same-zone": n.Hosts[1], "other-zone": n.Hosts[2]} {
		b.Run(name, func(b *testing.B) {
			const trips, megabytes = 1000, 2000
			times := roundTrips(b, from, n.Hosts[0], trips)
			b.ReportMetric(float64(times[trips/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(times[trips*99/100].Microseconds()), "p99-µs")
			near, far := connect(b, from, n.Hosts[0])
			_, resetErr := n.Usage()
			b.ReportMetric(bitRate(b, megabytes, [2]net.Conn{far, near})/1e9, "Gbit/s")
			usage, err := n.Usage()
			if err != nil || resetErr != nil {
				b.Fatal(err, resetErr)
			}
			b.ReportMetric(usage.Cores, "relay-cores")
		})
	}
}

func TestARelayThatWasStalledReleasesNoPacketEarly(t *testing.T) {
	const delay, stall = time.Minute, time.Hour
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(ends[0])
	defer unix.Close(ends[1])
	sent := time.Now()
	_, writeErr := unix.Write(ends[1], []byte("packet"))
	l := &line{fd: ends[0], delay: delay}
	_, takeErr := l.take(sent.Add(delay - stall/2))
	err = errors.Join(writeErr, takeErr, l.release())
	if err != nil || l.count != 1 {
		t.Errorf("it still holds %d packets of one: %v", l.count, err)
	}
}
