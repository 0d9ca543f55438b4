package state

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/storage/backend"
)

var benchKeys = flag.Int("keys", 200_000, "keys in the files that the benchmarks build")

const (
	hotKeys = 40_000
	// retained is the history kept during the write benchmarks: 20 s at 6,000/s.
	retained = 120_000
)

// A fleet draws 50-byte keys, and log-normal values with a mean of 1 KB.
type fleet struct {
	*node
	random *rand.Rand
	zipf   *rand.Zipf
	noise  []byte
}

func fleetKey(i int) []byte {
	return fmt.Appendf(nil, "/tidewater/fleet/machines/%010d/configuration", i)
}

func newFleet(b *testing.B, count int) *fleet {
	f := &fleet{node: newNode(b), random: rand.New(rand.NewPCG(1, 2)), noise: make([]byte, 32<<10)}
	f.zipf = rand.NewZipf(f.random, 1.01, 1, hotKeys-1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(f.noise)
	order := f.random.Perm(count)
	f.fill(count, func(i int) *pb.PutRequest { return f.put(order[i]) })
	f.flush()
	return f
}

func (f *fleet) put(i int) *pb.PutRequest {
	size := min(max(int(620*math.Exp(f.random.NormFloat64())), 100), len(f.noise))
	return &pb.PutRequest{Key: fleetKey(i), Value: f.noise[:size]}
}

func (f *fleet) skewed() int  { return int(f.zipf.Uint64()) }
func (f *fleet) uniform() int { return f.random.IntN(*benchKeys) }

// write puts keys at full speed, compacting as it goes, until all is swept.
func (f *fleet) write(count int, pick func() int) {
	for ; count > 0; count -= retained / 4 {
		f.fill(retained/4, func(int) *pb.PutRequest { return f.put(pick()) })
		f.try(Server, compact(f.mark().Revision-retained))
	}
	f.awaitSweep()
	f.flush()
}

func (f *fleet) usage() (cpu time.Duration, written uint64) {
	var usage syscall.Rusage
	f.check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	self, err := procfs.Self()
	f.check(err)
	io, err := self.IO()
	f.check(err)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), io.WChar
}

func (f *fleet) benchWrites(b *testing.B, pick func() int) {
	const count = 3 * retained
	cpuBefore, writtenBefore := f.usage()
	for b.Loop() {
		f.write(count, pick)
	}
	cpu, written := f.usage()
	_, inUse := f.Size()
	writes := float64(b.N * count)
	b.ReportMetric(writes/b.Elapsed().Seconds(), "writes/s")
	b.ReportMetric(float64((cpu-cpuBefore).Microseconds())/writes, "cpu-us/write")
	b.ReportMetric(float64(written-writtenBefore)/writes, "disk-B/write")
	b.ReportMetric(float64(inUse>>20), "MiB-in-use")
}

// benchPinned reports how much room a file needs, beyond what is in use, to take
// writes while one view is held.
func (f *fleet) benchPinned(b *testing.B, pick func() int) {
	for b.Loop() {
		_, before := f.Size()
		v := f.Pin()
		f.write(retained, pick)
		after, _ := f.Size()
		v.Release()
		b.ReportMetric(float64((after-before)>>20), "MiB-extra")
	}
}

// benchQueries times requests that are made beforehand.
func (f *fleet) benchQueries(b *testing.B, fill func(*pb.RangeRequest)) {
	requests := make([]*pb.RangeRequest, 1<<18)
	for i := range requests {
		requests[i] = &pb.RangeRequest{}
		fill(requests[i])
	}
	v := f.Pin()
	defer v.Release()
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		if _, err := Query(b.Context(), v, Credential{}, requests[i%len(requests)]); err != nil {
			b.Fatal(err)
		}
	}
}

func (f *fleet) benchReplay(b *testing.B, previous bool) {
	v, events := f.Pin(), 0
	defer v.Release()
	for b.Loop() {
		f.check(History(v, v.Mark().Floor, math.MaxInt64, func(e Event) bool {
			if events++; previous {
				_, err := f.events.Measure(e, v)
				f.check(err)
			}
			return true
		}))
	}
	b.ReportMetric(float64(events)/b.Elapsed().Seconds(), "events/s")
}

// BenchmarkLayout measures what the layout of the file decides. The parts share
// one file, in $TMPDIR, and run in order.
func BenchmarkLayout(b *testing.B) {
	f := newFleet(b, *benchKeys)
	f.write(retained, f.skewed)
	b.Run("write/skewed", func(b *testing.B) { f.benchWrites(b, f.skewed) })
	f.hash() // maps every page, so that no read is timed with a first fault
	floor := f.mark().Floor
	some := func(count int) (key, end []byte) {
		from := f.random.IntN(*benchKeys - count)
		return fleetKey(from), fleetKey(from + count)
	}
	for _, q := range []struct {
		name string
		fill func(r *pb.RangeRequest)
	}{
		{"get/skewed", func(r *pb.RangeRequest) { r.Key = fleetKey(f.skewed()) }},
		{"get/uniform", func(r *pb.RangeRequest) { r.Key = fleetKey(f.uniform()) }},
		{"scan/1000", func(r *pb.RangeRequest) { r.Key, r.RangeEnd = some(1000) }},
		{"page/500-of-40000", func(r *pb.RangeRequest) { r.Key, r.RangeEnd = some(hotKeys); r.Limit = 500 }},
		{"count/40000", func(r *pb.RangeRequest) { r.Key, r.RangeEnd = some(hotKeys); r.CountOnly = true }},
		{"past/hottest", func(r *pb.RangeRequest) { r.Key, r.Revision = fleetKey(0), floor+f.random.Int64N(retained/2) }},
		{"past/40000", func(r *pb.RangeRequest) { r.Key, r.RangeEnd, r.Revision = fleetKey(0), fleetKey(hotKeys), floor }},
	} {
		b.Run(q.name, func(b *testing.B) { f.benchQueries(b, q.fill) })
	}
	b.Run("replay/plain", func(b *testing.B) { f.benchReplay(b, false) })
	b.Run("replay/previous", func(b *testing.B) { f.benchReplay(b, true) })
	b.Run("pinned/skewed", func(b *testing.B) { f.benchPinned(b, f.skewed) })
	b.Run("write/uniform", func(b *testing.B) { f.benchWrites(b, f.uniform) })
}

// BenchmarkPut times the applier's share of a write: no publishing, no flush.
func BenchmarkPut(b *testing.B) {
	f := newFleet(b, hotKeys)
	commands := make([]Command, 6000)
	for i := range commands {
		commands[i] = f.command(Credential{}, f.put(f.skewed()))
	}
	var batch *backend.Batch
	var fx Effects
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		if i%len(commands) == 0 {
			batch, fx.Events = f.Begin(), fx.Events[:0]
		}
		if _, err := Apply(batch, uint64(i), 1, commands[i%len(commands)], false, &fx); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkLargeDeletion times one command that deletes half of the keys.
func BenchmarkLargeDeletion(b *testing.B) {
	n := newNode(b)
	n.do(&pb.LeaseGrantRequest{ID: 1})
	n.fill(*benchKeys, func(i int) *pb.PutRequest { return &pb.PutRequest{Key: fleetKey(i), Lease: int64(2 * i / *benchKeys)} })
	n.flush()
	for name, req := range map[string]proto.Message{"range": del("/", string(fleetKey(*benchKeys/2))), "lease": &pb.LeaseRevokeRequest{ID: 1}} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				_, err := Apply(n.Begin(), math.MaxInt32, 1, n.command(Server, req), true, &Effects{})
				n.check(err)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N**benchKeys/2), "ns/key")
		})
	}
}

// BenchmarkMayRead times the permission check with a user for each machine.
func BenchmarkMayRead(b *testing.B) {
	n := newNode(b)
	n.enableAuth()
	credentials, own := make([]Credential, hotKeys), make([][]byte, hotKeys)
	for i := range hotKeys {
		n.addUser(numbered(i), readWrite(string(fleetKey(i)), string(fleetKey(i+1))))
		credentials[i], own[i] = Credential{Token: n.openSession(n.forge(numbered(i), forSession))}, fleetKey(i)
	}
	n.flush()
	v := n.Pin()
	defer v.Release()
	for i := range hotKeys {
		n.check(MayRead(v, credentials[i], own[i], nil))
	}
	b.Run("cached", func(b *testing.B) {
		b.ReportAllocs()
		for i := 0; b.Loop(); i = (i + 7919) % hotKeys {
			if err := MayRead(v, credentials[i], own[i], nil); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("after an edit", func(b *testing.B) {
		var changed *backend.View
		for i, checks := 0, 0; b.Loop(); i, checks = (i+7919)%hotKeys, checks+1 {
			if checks%hotKeys == 0 {
				n.do(&pb.AuthRoleGrantPermissionRequest{Name: "root", Perm: readWrite("any", "")})
				changed = n.Pin()
				defer changed.Release()
			}
			n.check(MayRead(changed, credentials[i], own[i], nil))
		}
	})
}

// BenchmarkDeepPast reads 100 keys at random revisions of their long histories.
func BenchmarkDeepPast(b *testing.B) {
	const keys = 100
	f := newFleet(b, keys)
	f.fill(*benchKeys, func(i int) *pb.PutRequest { return f.put(i % keys) })
	f.flush()
	f.hash() // maps every page
	f.benchQueries(b, func(r *pb.RangeRequest) {
		r.Key, r.Revision = fleetKey(f.random.IntN(keys)), 1+f.random.Int64N(f.mark().Revision)
	})
}

// BenchmarkBatch times a write with its share of publishing, for batches of several sizes.
// Every 6,000 writes it flushes, which is not timed.
func BenchmarkBatch(b *testing.B) {
	f := newFleet(b, hotKeys)
	for _, keys := range []struct {
		name string
		pick func() int
	}{{"skewed", f.skewed}, {"even", func() int { return f.random.IntN(hotKeys) }}} {
		commands := make([]Command, 6000)
		for i := range commands {
			commands[i] = f.command(Credential{}, f.put(keys.pick()))
		}
		for _, size := range []int{1, 6, 200} {
			b.Run(fmt.Sprint(keys.name, "/", size), func(b *testing.B) {
				var fx Effects
				b.ReportAllocs()
				for done := 0; done < b.N; done += size {
					at := done % len(commands)
					if at == 0 {
						b.StopTimer()
						f.flush()
						b.StartTimer()
					}
					batch := f.Begin()
					fx.Events = fx.Events[:0]
					for _, command := range commands[at : at+size] {
						_, err := Apply(batch, batch.Mark().Index+1, 1, command, false, &fx)
						f.check(err)
					}
					batch.Publish()
				}
			})
		}
	}
}
