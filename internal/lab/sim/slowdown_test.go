//go:build !race

package sim

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/wait"
)

// fullLoad is the bytes a second that writeFullLoad offers.
const fullLoad = 2500 << 10

// writeFullLoad has writers put values of this size, each once its last is answered and its turn has come.
func (o operator) writeFullLoad(at *machine, valueBytes int) (stop func()) {
	const writers = 10
	ctx, cancel := context.WithCancel(o.ctx)
	var all sync.WaitGroup
	for w := range writers {
		all.Go(func() {
			interval := time.Duration(writers*valueBytes) * time.Second / fullLoad
			for due := time.Now(); wait.Sleep(ctx, time.Until(due)); {
				due = time.Now().Add(interval)
				put := &pb.PutRequest{Key: fmt.Append(nil, w), Value: make([]byte, valueBytes)}
				rand.Read(put.Value)
				_, _ = pb.NewKVClient(at.conn()).Put(ctx, put) // the revisions show what was written
			}
		})
	}
	return func() {
		cancel()
		all.Wait()
	}
}

// returnOver cuts a voter off for a while, and then gives it a link from the leader that carries so much.
func (o operator) returnOver(leader, voter *machine, bytesPerSecond int) {
	others := except(o.machines, voter)
	o.connect([]*machine{voter}, others, cluster.Link{Cut: cluster.Reset})
	time.Sleep(5 * time.Second)
	o.connect([]*machine{voter}, others, cluster.Link{})
	o.network.setLink(leader, voter, cluster.Link{BytesPerSecond: bytesPerSecond})
}

func (o operator) writeLimit(m *machine) float64 {
	metrics, err := m.Metrics(o.ctx)
	o.must(err)
	return metrics["swapline_write_limit_bytes_per_second"]
}

func (o operator) slowsWritersWithin(leader *machine, d time.Duration) bool {
	for began := time.Now(); o.writeLimit(leader) == 0 && time.Since(began) < d; {
		time.Sleep(100 * time.Millisecond)
	}
	return o.writeLimit(leader) != 0
}

// Promises: swap-4, lease-4.
func TestWritersWaitForAVoterWhoseLinkCarriesNoMoreThanTheyWrite(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		leader, other, behind := o.machines[0], o.machines[1], o.machines[2]
		o.makeLeader(leader, o.voters())
		lease := o.grant(leader, time.Minute)
		defer o.writeFullLoad(other, 25<<10)()
		o.returnOver(leader, behind, fullLoad)

		const level = 80 // the revisions of the 0.8 s by which a fit member may lag
		gap := func() int64 { return leader.self().Status().Revision - behind.self().Status().Revision }
		slowest := o.slowestRenewal(lease, []*machine{leader, other}, func() {
			for began := time.Now(); gap() > level && time.Since(began) < 30*time.Second; {
				time.Sleep(100 * time.Millisecond)
			}
		})
		o.require(gap() <= level, "the voter is %d revisions behind after 30 s", gap())
		o.require(slowest < 50*time.Millisecond, "a keep-alive took %v while writers were slowed", slowest)
		time.Sleep(3 * time.Second)
		o.require(o.writeLimit(leader) == 0, "writers are still slowed")
		o.require(o.installs(behind) == 0, "the voter took a file")
	})
}

func TestWritersDoNotWaitForAVoterThatIsFarTooSlowOrFails(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		leader, behind := o.machines[0], o.machines[2]
		o.makeLeader(leader, o.voters())
		defer o.writeFullLoad(leader, 100<<10)()

		o.returnOver(leader, behind, fullLoad)
		o.require(o.slowsWritersWithin(leader, 15*time.Second), "writers were not slowed for a voter that could catch up")
		behind.Pause()
		time.Sleep(2500 * time.Millisecond)
		o.require(o.writeLimit(leader) == 0, "writers are slowed for a voter that is silent")

		o.network.setLink(leader, behind, cluster.Link{BytesPerSecond: fullLoad * 9 / 20})
		behind.Resume()
		time.Sleep(time.Second)
		o.require(!o.slowsWritersWithin(leader, 15*time.Second), "writers are slowed for a voter that is far too slow")
	})
}

// It would be behind again as soon as it was level.
func TestWritersDoNotWaitForAVoterThatFellBehindWithoutBeingAway(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		leader, slow := o.machines[0], o.machines[2]
		o.makeLeader(leader, o.voters())
		time.Sleep(10 * time.Second) // until the change of leader is no recent absence
		defer o.writeFullLoad(leader, 100<<10)()
		o.network.setLink(leader, slow, cluster.Link{BytesPerSecond: fullLoad * 6 / 10})
		o.require(!o.slowsWritersWithin(leader, 30*time.Second), "writers are slowed")
		gap := leader.self().Status().Revision - slow.self().Status().Revision
		o.require(gap > 200, "the voter is only %d revisions behind", gap)
	})
}
