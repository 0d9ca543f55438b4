package snapshot

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/swapline/swapline/internal/storage/backend"
)

var benchEntries = flag.Int("entries", 800_000, "entries of 1 KB in the file that BenchmarkTransfer sends")

func randomValue(rng *rand.ChaCha8) []byte {
	value := make([]byte, 1000)
	_, _ = rng.Read(value)
	return value
}

func jsonValue(rng *rand.ChaCha8) (value []byte) {
	for len(value) < 950 {
		n := rng.Uint64()
		value = fmt.Appendf(value, `{"service":"worker-%d","image":"registry/app:%x","replicas":%d,"healthy":%t},`,
			n%500, n>>32, n>>10%40, n>>20%9 > 0)
	}
	return value
}

func recordKey(i int) []byte {
	return append(binary.BigEndian.AppendUint64(nil, uint64(i+1)), 0, 0, 0, 0)
}

// newLargeDonor returns a donor whose file is a seventh garbage, as under load.
func newLargeDonor(b *testing.B, value func(*rand.ChaCha8) []byte) *replica {
	r, rng, total := newReplica(b), rand.NewChaCha8([32]byte{}), *benchEntries*7/6
	for i := 0; i < total; i += 100 {
		<-r.Room()
		batch := r.Begin()
		for j := i; j < i+100; j++ {
			batch.Put(backend.Records, recordKey(j), value(rng))
		}
		batch.Publish()
	}
	var old []int
	for j := 0; j < total; j += 7 {
		old = append(old, j)
	}
	r.sweepOut(b, old)
	return r
}

// slowLink delivers no faster than its limiter allows.
type slowLink struct {
	net.Conn
	limiter *rate.Limiter
	bytes   int
}

func (l *slowLink) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p)
	l.bytes += n
	time.Sleep(l.limiter.ReserveN(time.Now(), n).Delay())
	return n, err
}

// syncLoop plays a raft log on the same disk, until stop returns its latencies.
func syncLoop(b *testing.B) (stop func() []time.Duration) {
	log, err := os.Create(filepath.Join(b.TempDir(), "log"))
	check(b, err)
	ctx, cancel := context.WithCancel(b.Context())
	var latencies []time.Duration
	var loop sync.WaitGroup
	loop.Go(func() {
		for record := make([]byte, 12<<10); ctx.Err() == nil; time.Sleep(time.Millisecond) {
			began := time.Now()
			if _, err := log.Write(record); err != nil || syscall.Fdatasync(int(log.Fd())) != nil {
				b.Error("the log failed")
			}
			latencies = append(latencies, time.Since(began))
		}
	})
	return func() []time.Duration {
		cancel()
		loop.Wait()
		check(b, log.Close())
		slices.Sort(latencies)
		return latencies
	}
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// A networkConn does not show that it is on loopback.
type networkConn struct{ net.Conn }

func (networkConn) LocalAddr() net.Addr  { return nil }
func (networkConn) RemoteAddr() net.Addr { return nil }

// A route is what a file crosses, and whether the receiver holds its records.
type route struct {
	name          string
	speed         rate.Limit
	network, held bool
}

func benchFetch(b *testing.B, donor *replica, way route) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(b, err)
	defer listener.Close()
	for b.Loop() {
		b.StopTimer()
		r := newReplica(b)
		if way.held {
			file, err := r.fetchFrom(b, donor, 0)
			check(b, err)
			check(b, file.Commit())
			r.Install(file.Staged)
		}
		b.StartTimer()
		near, err := net.Dial("tcp", listener.Addr().String())
		check(b, err)
		far, err := listener.Accept()
		check(b, err)
		if way.network {
			near, far = networkConn{near}, networkConn{far}
		}
		link := &slowLink{Conn: near, limiter: rate.NewLimiter(way.speed, 4<<20)}
		stop, cpuBefore := syncLoop(b), cpuTime(b)
		served := make(chan error)
		go func() { served <- donor.donor.Serve(b.Context(), far) }()
		file, err := r.receiver.Fetch(b.Context(), link, 0)
		check(b, err)
		check(b, <-served)

		b.StopTimer()
		syncs := stop()
		b.ReportMetric((cpuTime(b) - cpuBefore).Seconds(), "cpu-s")
		b.ReportMetric(float64(file.Size()>>20), "file-MiB")
		b.ReportMetric(float64(link.bytes>>20), "wire-MiB")
		b.ReportMetric(syncs[len(syncs)*99/100].Seconds()*1000, "sync-p99-ms")
		b.ReportMetric(syncs[len(syncs)-1].Seconds()*1000, "sync-max-ms")
		check(b, file.Commit())
		r.Install(file.Staged)
		b.ReportMetric(r.History()[len(r.History())-1].Verify.Seconds(), "verify-s")
		b.StartTimer()
	}
}

// BenchmarkTransfer times a Fetch over loopback TCP, with both files in $TMPDIR.
// CPU time is that of both ends.
func BenchmarkTransfer(b *testing.B) {
	for _, values := range []struct {
		name string
		make func(*rand.ChaCha8) []byte
	}{{"random", randomValue}, {"json", jsonValue}} {
		b.Run(values.name, func(b *testing.B) {
			donor := newLargeDonor(b, values.make)
			for _, way := range []route{
				{name: "loopback", speed: rate.Inf},
				{name: "loopback-held", speed: rate.Inf, held: true},
				{name: "quick", speed: rate.Inf, network: true},
				{name: "200MiB", speed: 200 << 20, network: true},
				{name: "200MiB-held", speed: 200 << 20, network: true, held: true},
			} {
				b.Run(way.name, func(b *testing.B) { benchFetch(b, donor, way) })
			}
		})
	}
}
