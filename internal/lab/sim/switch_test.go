//go:build !race

package sim

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/cluster/region"
	"github.com/swapline/swapline/internal/lab/torture"
)

func (o operator) listsAsMember(at, m *machine) bool {
	return slices.ContainsFunc(o.members(at), func(member *pb.Member) bool { return slices.Contains(member.PeerURLs, m.PeerURL()) })
}

// keepingDisks requires that every machine ends a story with the log that it had before.
func (t *twoRegions) keepingDisks(story func()) {
	before := t.logIDs()
	story()
	t.awaitRest()
	for i, id := range t.logIDs() {
		if id != before[i] {
			t.must(fmt.Errorf("%s has given up a sound disk", t.machines[i].name))
		}
	}
}

func TestSwitchKeepsTheDisksOfAStandbyThatBeganAsCopies(t *testing.T) {
	playStory(t, 3, func(o operator) {
		r := o.startRegions()
		saved := r.writeEverywhere()
		for _, m := range r.standby.machines {
			r.crash(m)
			r.must(m.picture().RestoreCopy())
			r.start(m)
		}
		r.awaitRest()
		r.keepingDisks(r.promote)
		r.read(saved, r.machines...)
	})
}

func TestVoterThatIsDownWhileASwitchIsTurnedBackKeepsItsDisk(t *testing.T) {
	playStory(t, 3, func(o operator) {
		r := o.startRegions()
		absent := r.primary.machines[2]
		r.keepingDisks(func() {
			r.crash(absent)
			r.promote()
			r.until(absent, "lose its place", func() bool { return !r.listsAsMember(r.leaderAmong(except(r.machines, absent)), absent) })
			r.promote()
			r.until(absent, "get a new place", func() bool { return r.listsAsMember(r.leaderAmong(except(r.machines, absent)), absent) })
			r.start(absent)
		})
	})
}

func TestSoleVoterThatIsRevertedToBeforeASwitchDoesNotServeAlone(t *testing.T) {
	playSeeded(t, 1, 1, 1, func(o operator) {
		r := o.layOutRegions()
		r.install(torture.Load{})
		old := r.primary.machines[0]
		before := old.picture()
		r.register()
		r.promote()
		r.awaitRest()
		saved := r.write(r.primary.machines[0])

		r.crash(old)
		r.must(before.RollBack())
		r.start(old)
		r.read(saved, old)
	})
}

// With steps that start at one key, each of these large deletions takes as many commits as a very large one.
//
// Promises: region-1.
func TestLargeDeletionPausesWritesForUnder2sInASwitch(t *testing.T) {
	const keys, perTxn = 10_000, 100
	playStory(t, 3, func(o operator) {
		r := o.layOutRegions()
		r.setSmallJobs(math.MaxInt)
		r.install(torture.Load{})
		r.register()
		east := r.primary.machines
		kv := pb.NewKVClient(east[0].conn())
		for i := range 2 * keys / perTxn {
			txn := new(pb.TxnRequest)
			for j := range perTxn {
				put := &pb.PutRequest{Key: fmt.Append(nil, "doomed/", i%2, "/", i, "/", j)}
				txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
			}
			_, err := kv.Txn(r.ctx, txn)
			r.must(err)
		}
		deleteHalf := func(ctx context.Context, half int) (int64, error) {
			reply, err := kv.DeleteRange(ctx, &pb.DeleteRangeRequest{
				Key: fmt.Append(nil, "doomed/", half), RangeEnd: fmt.Append(nil, "doomed/", half+1),
			})
			return reply.GetDeleted(), err
		}
		r.promote()
		r.until(r.standby.machines[2], "get a vote", func() bool {
			return !slices.ContainsFunc(r.order(east, region.Order{Verb: region.Status}).Replicas, func(m region.Replica) bool { return m.Role != region.Voter })
		})
		ctx, cancel := context.WithTimeout(r.ctx, 20*time.Second)
		defer cancel()
		var deletions sync.WaitGroup
		outcomes := make([]error, 2)
		for half := range outcomes {
			deletions.Go(func() { _, outcomes[half] = deleteHalf(ctx, half) })
		}
		pause := longestGap(ctx, east)
		deletions.Wait()
		r.require(pause <= longestPause, "writes paused for %v", pause)
		r.awaitRest()
		for half, outcome := range outcomes {
			r.require(errors.Is(outcome, rpctypes.ErrGRPCRequestTooManyRequests), "in the switch, a deletion gives %v", outcome)
			deleted, err := deleteHalf(r.ctx, half)
			r.require(deleted == keys, "after the switch, it deletes %d keys: %v", deleted, err)
		}
	})
}
