//go:build !race

package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

func (o operator) metricSum(name string, machines ...*machine) (sum float64) {
	for _, m := range machines {
		metrics, err := m.Metrics(o.ctx)
		o.must(err)
		sum += metrics[name]
	}
	return sum
}

// Promises: watch-4.
func TestAReadReplicaThatWaitsForAFileBorrowsOnlyWhatIsWatched(t *testing.T) {
	playStory(t, 1, func(o operator) {
		leader, _ := o.installWithShortLogs()
		empty := o.machines[o.Voters]
		o.wipe(empty)
		empty.disk.setPlan(stalledFetch)
		o.start(empty)
		time.Sleep(5 * time.Second)
		const writes = 20
		first := o.write(leader)
		o.hear(empty, func() (last marker) {
			for i := range writes {
				o.putNoise(leader, fmt.Sprint("file/", i), 1<<10)
				last = o.write(leader)
			}
			return last
		})
		borrowed := o.metricSum("swapline_watch_events_fed_total", empty)
		o.require(borrowed == writes, "%v events were borrowed for a watcher that is due %d", borrowed, writes)

		ctx, cancel := context.WithTimeout(o.ctx, patience)
		defer cancel()
		watch, err := pb.NewWatchClient(empty.conn()).Watch(ctx)
		o.must(err)
		create := &pb.WatchCreateRequest{Key: []byte("file/"), RangeEnd: []byte("file0"), StartRevision: first.revision}
		o.must(watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
		for heard := 0; heard < writes; {
			reply, err := watch.Recv()
			o.must(err)
			for _, event := range reply.Events {
				o.require(string(event.Kv.Key) == fmt.Sprint("file/", heard), "event %d is of %s", heard, event.Kv.Key)
				heard++
			}
		}
		o.require(o.installs(empty) == 0, "it has had a file meanwhile")
	})
}

func TestAPartialReplicaMakesWayForWholeOnesAndRefusesNoRead(t *testing.T) {
	playStory(t, 3, func(o operator) {
		whole, partial := o.machines[o.Voters:o.Voters+2], o.machines[o.Voters+2]
		for _, m := range o.machines {
			m.config.FanOut = 1
		}
		partial.config.Prefixes = state.NewPrefixes(markerKey)
		o.install(torture.Load{})
		o.crash(whole...)
		time.Sleep(2 * time.Minute) // until it has climbed, and left the leader
		feeders := except(o.voters(), o.leaderAmong(o.voters()))
		o.require(o.metricSum("swapline_partial_replicas", feeders...) == 1, "no follower feeds the partial replica")

		o.start(whole...)
		for end := time.Now().Add(2 * time.Minute); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			saved := o.write(feeders[0])
			o.must(o.call(func(ctx context.Context) error { return o.tryRead(ctx, partial, saved) }))
		}
		fed := 0.0
		for _, m := range except(o.machines, partial) {
			partials := o.metricSum("swapline_partial_replicas", m)
			o.require(partials == 0 || o.metricSum("swapline_downstream_replicas", m) == partials,
				"%s feeds it beside a whole replica, with a fan-out of 1", m.name)
			fed += partials
		}
		o.require(fed == 1, "%v replicas feed it", fed)
	})
}

// The simulator has one core, so the voter stands in for eight. The rest refuse, and all serve once files arrive.
func TestAVoterStandsInForOnlyAPartOfACrowd(t *testing.T) {
	const crowd, guests = 14, 8
	playSeeded(t, 1, 1, crowd, func(o operator) {
		for _, m := range o.machines {
			m.config.SnapshotCount, m.config.SnapshotCatchupEntries = 5, 5
		}
		o.install(torture.Load{})
		voter, replicas := o.machines[0], o.machines[1:]
		o.wipe(replicas...)
		o.missFile(voter, replicas[0])
		o.connect(replicas[:1], except(o.machines, replicas[0]), cluster.Link{})
		saved := o.write(voter)
		for _, m := range replicas {
			m.disk.setPlan(stalledFetch)
		}
		o.start(replicas...)
		time.Sleep(10 * time.Second)
		answering := 0
		for _, m := range replicas {
			if o.call(func(ctx context.Context) error { return o.tryRead(ctx, m, saved) }) == nil {
				answering++
			}
		}
		o.require(answering == guests+1, "%d answer: want the guests, and the one that is being sent a file", answering)
		for _, m := range replicas {
			m.disk.setPlan(fault.Plan{})
		}
		o.read(o.write(voter), replicas...)
	})
}
