//go:build !race

package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/wait"
)

// putNoise writes a value that no compression shortens.
func (o operator) putNoise(m *machine, key string, size int) {
	value := make([]byte, size)
	for i := range value {
		value[i] = byte(rand.Uint32())
	}
	o.await(m, "take a write", func(ctx context.Context) error {
		_, err := pb.NewKVClient(m.conn()).Put(ctx, &pb.PutRequest{Key: []byte(key), Value: value})
		return err
	})
}

func (o operator) installs(m *machine) float64 {
	metrics, err := m.Metrics(o.ctx)
	o.must(err)
	return metrics["swapline_snapshot_installs_total"]
}

// installWithShortLogs returns the leader and a follower.
func (o operator) installWithShortLogs() (leader, follower *machine) {
	for _, m := range o.machines {
		m.config.SnapshotCount, m.config.SnapshotCatchupEntries, m.config.WholeFiles = 5, 5, true
	}
	o.install(torture.Load{})
	leader = o.leaderAmong(o.voters())
	return leader, except(o.voters(), leader)[0]
}

// missFile cuts a machine off while 2 MiB are written and compacted.
func (o operator) missFile(leader, behind *machine) {
	time.Sleep(10 * time.Second) // until no peer holds its log for an earlier swap
	o.connect([]*machine{behind}, except(o.machines, behind), cluster.Link{Cut: cluster.Reset})
	for i := range 64 {
		o.putNoise(leader, fmt.Sprint("file/", i), 32<<10)
	}
	floor := o.write(leader).revision
	o.must(o.call(func(ctx context.Context) error {
		_, err := pb.NewKVClient(leader.conn()).Compact(ctx, &pb.CompactionRequest{Revision: floor, Physical: true})
		return err
	}))
	time.Sleep(10 * time.Second) // until the files are flushed, and the logs trimmed
}

// The receiver has missed a compaction, so its own call waits for the swap.
//
// Promises: swap-2.
func TestASwapTakesNoLongerWhileEveryReplicaDefragments(t *testing.T) {
	playStory(t, 0, func(o operator) {
		leader, behind := o.installWithShortLogs()
		swap := func(defragmenting []*machine) time.Duration {
			o.missFile(leader, behind)
			ctx, stop := context.WithCancel(o.ctx)
			defer stop()
			began, before := time.Now(), o.installs(behind)
			o.connect([]*machine{behind}, except(o.machines, behind), cluster.Link{BytesPerSecond: 128 << 10})
			for _, m := range defragmenting {
				go func() {
					for wait.Sleep(ctx, time.Second) {
						_, _ = pb.NewMaintenanceClient(m.conn()).Defragment(ctx, &pb.DefragmentRequest{}) // an install may cancel it
					}
				}()
			}
			for o.installs(behind) == before && time.Since(began) < patience {
				time.Sleep(200 * time.Millisecond)
			}
			return time.Since(began)
		}
		alone, beside := swap(nil), swap(o.machines)
		if alone >= patience || beside > alone*5/4 {
			o.must(fmt.Errorf("a swap took %v alone, and %v beside defragmentations", alone, beside))
		}
	})
}

// The link queues a second's worth of the file, and heartbeats wait behind that. At first the log grows faster than the link carries it.
//
// Promises: swap-4, swap-6.
func TestASwapEndsOnceItsLinkCarriesMoreThanTheWrites(t *testing.T) {
	playStory(t, 1, func(o operator) {
		leader, follower := o.installWithShortLogs()
		for _, behind := range []*machine{follower, o.machines[o.Voters]} {
			o.missFile(leader, behind)
			before := o.installs(behind)
			o.connect([]*machine{behind}, except(o.machines, behind), cluster.Link{BytesPerSecond: 256 << 10})
			for i := range 200 { // three times what the link carries
				o.putNoise(leader, fmt.Sprint("file/", i%64), 32<<10)
				time.Sleep(40 * time.Millisecond)
			}
			began := time.Now()
			for caughtUp := false; !caughtUp; {
				if time.Since(began) > 2*patience {
					o.must(fmt.Errorf("%s has not caught up, after %v installs", behind.name, o.installs(behind)-before))
				}
				o.putNoise(leader, "file/0", 32<<10)
				saved := o.write(leader)
				time.Sleep(500 * time.Millisecond)
				_ = o.call(func(ctx context.Context) error { // a replica that lags may refuse
					status, err := pb.NewMaintenanceClient(behind.conn()).Status(ctx, &pb.StatusRequest{})
					caughtUp = status.GetHeader().GetRevision() >= saved.revision
					return err
				})
			}
			if installs := o.installs(behind) - before; installs != 1 {
				o.must(fmt.Errorf("%s took %v files", behind.name, installs))
			}
		}
	})
}

// The link queues 8 s of the file.
//
// Promises: swap-6.
func TestAReadReplicaKeepsItsUpstreamThroughAVerySlowTransfer(t *testing.T) {
	playStory(t, 1, func(o operator) {
		leader, _ := o.installWithShortLogs()
		behind := o.machines[o.Voters]
		o.missFile(leader, behind)
		before := o.installs(behind)
		o.connect([]*machine{behind}, o.voters(), cluster.Link{BytesPerSecond: 32 << 10})
		time.Sleep(80 * time.Second) // of which the file needs 64
		if installs := o.installs(behind) - before; installs != 1 {
			o.must(fmt.Errorf("it has taken %v files", installs))
		}
	})
}
