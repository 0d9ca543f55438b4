package state

import (
	"flag"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/dataset"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

var sendingReader = flag.String("reader", "send", "what holds the file in BenchmarkSending: pin, send or audit")

// A textStore is an agedStore whose values have the bench's bytes, and not only its sizes.
type textStore struct{ agedStore }

func (s *textStore) put(i int) *pb.PutRequest {
	return &pb.PutRequest{Key: agedKey(i), Value: dataset.Stamp{Key: i, Serial: s.random.Uint64()}.Value()}
}

// run makes the writes of so long a time, in that time if they are paced.
func (s *textStore) run(d time.Duration, paced, compacting bool) {
	const tick = 50 * time.Millisecond
	for began, now := time.Now(), time.Duration(0); now < d; now += tick {
		if paced {
			time.Sleep(time.Until(began.Add(now)))
		}
		s.fill(int(steadyRate*tick/time.Second), func(int) *pb.PutRequest { return s.put(s.skewed()) })
		if s.writes += int(steadyRate * tick / time.Second); s.writes >= agedHistory && compacting {
			s.writes = 0
			s.try(Server, compact(s.mark().Revision-agedHistory))
		}
	}
}

// holdFor reads the whole state at an even pace, as -reader says.
func (s *textStore) holdFor(b *testing.B, d time.Duration) error {
	began := time.Now()
	reach := func(done, all int64) { time.Sleep(time.Until(began.Add(d / 1000 * time.Duration(1000*done/all)))) }
	if *sendingReader == "send" {
		image, err := s.Checkpoint(b.Context())
		if err != nil {
			return err
		}
		defer image.Release()
		return image.Pieces(b.Context(), 0, func(offset int64, _ []byte) error {
			reach(offset, image.Size())
			image.ReleaseBefore(offset)
			return nil
		})
	}
	v := s.Pin()
	pass := v.Traversal()
	defer pass.Release()
	if v.Release(); *sendingReader == "pin" {
		time.Sleep(d)
		return nil
	}
	var done int64
	_, all := s.Size()
	return pass.Scan(schema.RecordBucket, nil, nil, func(_, record []byte) bool {
		done += int64(len(record))
		reach(done, all)
		return true
	})
}

// wireBytes is what the file takes on a slow link, to a replica that holds part of it.
func (n *node) wireBytes(b *testing.B, held backend.Held) (total int) {
	image, err := n.Checkpoint(b.Context())
	n.check(err)
	defer image.Release()
	dense, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	n.check(err)
	var packed []byte
	n.check(image.Difference(b.Context(), 0, held, func(_ int64, piece []byte) error {
		packed = dense.EncodeAll(piece, packed[:0])
		total += len(packed)
		return nil
	}, func(_ int64, outline []byte) error {
		total += len(outline)
		return nil
	}))
	return total
}

// BenchmarkSending measures how an aged file grows while it is read for -steady, and then what
// a replica that has been away is sent. Use -benchtime 1x. For 8 GB, give -keys 4200000.
func BenchmarkSending(b *testing.B) {
	s := &textStore{agedStore{node: newNode(b), random: rand.New(rand.NewPCG(1, 2)), sizes: make([]int32, *benchKeys)}}
	s.fill(len(s.sizes), s.put)
	s.run(time.Duration(*agedWrites*float64(len(s.sizes))/steadyRate)*time.Second, false, true)
	// The file's holes would hide its growth, so this is the most room that it needs.
	peak := func() (most int64) {
		for range *agedFor / time.Second {
			s.run(time.Second, true, true)
			u := s.Usage()
			most = max(most, u.Live+u.Garbage+u.Pinned)
		}
		return most
	}
	s.run(*agedFor, true, true)
	before := peak()
	var reading sync.WaitGroup
	var err error
	reading.Go(func() { err = s.holdFor(b, *agedFor) })
	most := peak()
	reading.Wait()
	s.check(err)
	b.ReportMetric(float64(before)/1e6, "file-MB")
	b.ReportMetric(float64(most-before)/1e6/agedFor.Minutes(), "grown-MB/min")

	s.flush()
	basis, err := s.Basis()
	s.check(err)
	held := basis.Held(0)
	basis.Release()
	report := func(name string, held backend.Held) { b.ReportMetric(float64(s.wireBytes(b, held))/1e6, name+"-MB") }
	report("whole", backend.Held{})
	s.run(time.Minute, false, true)
	report("away-1m", held)
	s.run(7*time.Minute, false, true)
	s.run(2*time.Minute, false, false) // the history that the standard scene keeps
	report("away-10m-with-history", held)
	s.try(Server, compact(s.mark().Revision-agedHistory))
	s.awaitSweep()
	report("away-10m", held)
}
