package state

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/s2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/dataset"
)

var (
	turnoverStages  = flag.Int("stages", 5, "stages of BenchmarkTurnover, each twice as long as the one before")
	turnoverRestart = flag.Int("restart", math.MaxInt, "BenchmarkTurnover restarts after every so many writes")
	turnoverUniform = flag.Bool("uniform", false, "BenchmarkTurnover draws keys evenly, not by Zipf's law")
)

// transferBytes is what a snapshot of the file takes on the wire.
func (n *node) transferBytes() (total int) {
	image, err := n.Checkpoint(context.Background())
	n.check(err)
	defer image.Release()
	var packed []byte
	n.check(image.Pieces(context.Background(), 0, func(_ int64, piece []byte) error {
		packed = s2.Encode(packed[:cap(packed)], piece)
		total += len(packed)
		return nil
	}))
	return total
}

// BenchmarkTurnover follows one file from its loading, through ever longer
// stages of writes and compactions, to the steady state. Use -benchtime 1x.
func BenchmarkTurnover(b *testing.B) {
	const perFlush, perCompaction = 6000, 30_000
	f := &fleet{node: newNode(b), random: rand.New(rand.NewPCG(1, 2))}
	putKey := func(i int) *pb.PutRequest {
		return &pb.PutRequest{Key: fleetKey(i), Value: dataset.Stamp{Key: i, Serial: f.random.Uint64()}.Value()}
	}
	pick := f.uniform
	if byRank := f.random.Perm(*benchKeys); !*turnoverUniform {
		zipf := rand.NewZipf(f.random, 1.01, 1, uint64(*benchKeys-1))
		pick = func() int { return byRank[zipf.Uint64()] }
	}
	f.fill(*benchKeys, putKey)
	f.flush()
	written := 0
	for stage := range *turnoverStages {
		count := 4 * perCompaction << stage
		b.Run(fmt.Sprint("to-", written+count), func(b *testing.B) {
			cpuBefore, diskBefore := f.usage()
			for end := written + count; written < end; f.flush() {
				f.fill(perFlush, func(int) *pb.PutRequest { return putKey(pick()) })
				if written += perFlush; written%perCompaction == 0 {
					f.do(compact(f.mark().Revision - perCompaction))
				}
				if written%*turnoverRestart == 0 {
					f.restart()
				}
			}
			cpu, disk := f.usage()
			_, inUse := f.Size()
			b.ReportMetric(float64((cpu-cpuBefore).Microseconds())/float64(count), "cpu-us/write")
			b.ReportMetric(float64(disk-diskBefore)/float64(count<<14), "pages/write")
			b.ReportMetric(float64(inUse>>20), "MiB-in-use")
			b.ReportMetric(float64(f.transferBytes()>>20), "MiB-sent")
		})
	}
	b.Run("hash", func(*testing.B) { f.hash() })
	b.Run("physical", func(*testing.B) { f.awaitSweep() })
	b.Run("hash-when-swept", func(*testing.B) { f.hash() })
}
