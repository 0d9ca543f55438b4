package state

import (
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

var (
	agedSmall  = flag.Bool("small", false, "BenchmarkAged writes values of 100 bytes evenly, and not the fleet's")
	agedWrites = flag.Float64("age", 3, "how many writes for each key BenchmarkAged makes before it measures")
	agedFor    = flag.Duration("steady", 30*time.Second, "how long each of BenchmarkAged's steady parts lasts")
)

const (
	steadyRate = 6000
	// A compaction comes every agedHistory writes, and keeps as many.
	agedHistory = 10 * steadyRate
)

// An agedStore takes the writes of `swapline bench`, without a cluster around it.
type agedStore struct {
	*node
	random *rand.Rand
	noise  []byte
	sizes  []int32
	live   int64 // bytes in values
	writes int
}

func agedKey(i int) []byte { return fmt.Appendf(nil, "/bench/config/%07d/%07d", i/105, i%105) }

// skewed draws a key by Zipf's law with exponent 0.99. The busy ones lie all over the key space.
func (s *agedStore) skewed() int {
	rank := math.Pow(1+s.random.Float64()*(math.Pow(float64(len(s.sizes)), 0.01)-1), 100)
	return int(uint64(rank) * 2654435761 % uint64(len(s.sizes)))
}

func (s *agedStore) even() int { return s.random.IntN(len(s.sizes)) }

func (s *agedStore) put(i int) *pb.PutRequest {
	size := 100
	if !*agedSmall {
		size = min(max(int(700*math.Exp(1.2*s.random.NormFloat64())), 100), len(s.noise))
	}
	s.live, s.sizes[i] = s.live+int64(size)-int64(s.sizes[i]), int32(size)
	return &pb.PutRequest{Key: agedKey(i), Value: s.noise[:size]}
}

func (s *agedStore) write(count int) {
	s.fill(count, func(int) *pb.PutRequest {
		if *agedSmall {
			return s.put(s.even())
		}
		return s.put(s.skewed())
	})
	if s.writes += count; s.writes >= agedHistory {
		s.writes = 0
		s.try(Server, compact(s.mark().Revision-agedHistory))
	}
}

func (s *agedStore) writeSteadily(d time.Duration) (writes float64) {
	const tick = 5 * time.Millisecond
	for began, ticks := time.Now(), time.Duration(0); ticks*tick < d; ticks++ {
		time.Sleep(time.Until(began.Add(ticks * tick)))
		s.write(int(steadyRate * tick / time.Second))
	}
	return steadyRate * d.Seconds()
}

func (s *agedStore) usage() (cpu float64, io procfs.ProcIO) {
	self, err := procfs.Self()
	s.check(err)
	stat, err := self.Stat()
	s.check(err)
	io, err = self.IO()
	s.check(err)
	return stat.CPUTime(), io
}

func (s *agedStore) benchSteady(b *testing.B) {
	cpuBefore, before := s.usage()
	began := time.Now()
	writes := s.writeSteadily(*agedFor)
	cpu, after := s.usage()
	size, _ := s.Size()
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(writes/time.Since(began).Seconds(), "writes/s")
	b.ReportMetric((cpu-cpuBefore)*1e6/writes, "cpu-us/write")
	b.ReportMetric(float64(after.WChar-before.WChar)/writes, "disk-B/write")
	b.ReportMetric(float64(size)/float64(s.live), "file/values")
	b.ReportMetric(float64(size)/1e6, "file-MB")
	b.ReportMetric(float64(memory.HeapAlloc)/1e6-float64(4*len(s.sizes))/1e6, "heap-MB")
}

func (s *agedStore) benchPinned(b *testing.B) {
	before, _ := s.Size()
	v := s.Pin()
	s.writeSteadily(*agedFor)
	after, _ := s.Size()
	v.Release()
	b.ReportMetric(float64(after-before)/1e6/agedFor.Minutes(), "grown-MB/min")
}

func (s *agedStore) benchReads(b *testing.B, fill func(*pb.RangeRequest)) {
	requests := make([]pb.RangeRequest, 1<<20)
	for i := range requests {
		fill(&requests[i])
	}
	v, reply := s.Pin(), new(KeyReply)
	defer v.Release()
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		var err error
		if req := &requests[i%len(requests)]; req.RangeEnd == nil {
			_, err = reply.Query(v, Credential{}, req)
		} else {
			_, err = Query(b.Context(), v, Credential{}, req)
		}
		s.check(err)
	}
}

// BenchmarkAged measures a file that has been overwritten until its size has settled. The
// parts share that file, in $TMPDIR, and run in order. For 8 GB, give -keys 4200000.
func BenchmarkAged(b *testing.B) {
	s := &agedStore{node: newNode(b), random: rand.New(rand.NewPCG(1, 2)), noise: make([]byte, 48_000), sizes: make([]int32, *benchKeys)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(s.noise)
	s.fill(len(s.sizes), s.put)
	once := func(name string, part func(*testing.B)) {
		done := false
		b.Run(name, func(b *testing.B) {
			if !done {
				done = true
				part(b)
			}
		})
	}
	once("flat-out", func(b *testing.B) {
		cpuBefore, _ := s.usage()
		writes := *agedWrites * float64(len(s.sizes))
		for range int(writes) / steadyRate {
			s.write(steadyRate)
		}
		cpu, _ := s.usage()
		size, _ := s.Size()
		b.ReportMetric(writes/b.Elapsed().Seconds(), "writes/s")
		b.ReportMetric((cpu-cpuBefore)*1e6/writes, "cpu-us/write")
		b.ReportMetric(float64(size)/float64(s.live), "file/values")
	})
	once("settling", func(*testing.B) { s.writeSteadily(3 * *agedFor) })
	once("steady", s.benchSteady)
	some := func(r *pb.RangeRequest, count int) {
		from := s.random.IntN(len(s.sizes) - count)
		r.Key, r.RangeEnd = agedKey(from), agedKey(from+count)
	}
	b.Run("get/skewed", func(b *testing.B) { s.benchReads(b, func(r *pb.RangeRequest) { r.Key = agedKey(s.skewed()) }) })
	b.Run("get/even", func(b *testing.B) { s.benchReads(b, func(r *pb.RangeRequest) { r.Key = agedKey(s.even()) }) })
	b.Run("scan/10000", func(b *testing.B) { s.benchReads(b, func(r *pb.RangeRequest) { some(r, 10_000) }) })
	b.Run("count/half", func(b *testing.B) {
		s.benchReads(b, func(r *pb.RangeRequest) { some(r, len(s.sizes)/2); r.CountOnly = true })
	})
	once("pinned", s.benchPinned)
	once("image", func(b *testing.B) {
		image, err := s.Checkpoint(b.Context())
		s.check(err)
		defer image.Release()
		size, err := image.WriteTo(io.Discard)
		s.check(err)
		b.ReportMetric(float64(size)/1e6, "image-MB")
	})
	once("hash", func(*testing.B) { s.hash() })
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			s.check(s.Close())
			b.StartTimer()
			s.open()
		}
	})
}
