//go:build !race

package sim

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/cluster/region"
	"github.com/swapline/swapline/internal/lab/knownbug"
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

// With steps that start at one key, this deletion takes as many commits as a very large one.
func TestLargeDeletionPausesWritesForUnder2sInASwitch(t *testing.T) {
	playStory(t, 3, func(o operator) {
		r := o.layOutRegions()
		r.setSmallJobs(1)
		r.install(torture.Load{})
		r.register()
		east := r.primary.machines
		kv := pb.NewKVClient(east[0].conn())
		for i := range 4096 {
			_, err := kv.Put(r.ctx, &pb.PutRequest{Key: fmt.Append(nil, "doomed/", i%2, "/", i)})
			r.must(err)
		}
		r.promote()
		r.until(r.standby.machines[2], "get a vote", func() bool {
			return !slices.ContainsFunc(r.order(east, region.Order{Verb: region.Status}).Replicas, func(m region.Replica) bool { return m.Role != region.Voter })
		})
		ctx, cancel := context.WithTimeout(r.ctx, 20*time.Second)
		defer cancel()
		var deletions sync.WaitGroup
		for half := range 2 {
			deletions.Go(func() {
				_, _ = kv.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: fmt.Append(nil, "doomed/", half), RangeEnd: fmt.Append(nil, "doomed/", half+1)}) // only the pause is judged
			})
		}
		var fault error
		if pause := longestGap(ctx, east); pause > longestPause {
			fault = fmt.Errorf("writes paused for %v", pause)
		}
		deletions.Wait()
		knownbug.FailsAtTimes(t, fault)
	})
}
