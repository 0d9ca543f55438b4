//go:build !race

package sim

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/swapline/swapline/internal/api"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
)

func TestOfDrainsThatStartTogetherOnlyOneBegins(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		o.read(o.write(o.machines[0]), o.machines...)
		time.Sleep(2 * time.Second) // until each has heard that the others are fit
		ctx, cancel := context.WithTimeout(o.ctx, patience)
		defer cancel()
		var (
			begun  atomic.Int64
			drains sync.WaitGroup
		)
		for _, m := range o.machines {
			drains.Go(func() {
				if beginDrain(ctx, m) == nil {
					begun.Add(1)
				}
			})
		}
		if drains.Wait(); begun.Load() != 1 {
			o.must(fmt.Errorf("%d of three voters began to drain", begun.Load()))
		}
	})
}

// After a reboot, a voter acknowledges nothing until it has heard from the third one too.
func TestDrainDoesNotCountOnAVoterThatCannotProveItsDisk(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		o.read(o.write(o.machines[0]), o.machines...)
		followers := except(o.machines, o.leaderAmong(o.machines))
		time.Sleep(5 * time.Second)
		o.connect(followers[:1], followers[1:], cluster.Link{Cut: cluster.Reset})
		o.reboot(followers[0])
		o.start(followers[0])
		for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			if o.call(func(ctx context.Context) error { return beginDrain(ctx, followers[1]) }) == nil {
				o.must(errors.New("a voter drains while the leader's only other follower is unproven"))
			}
		}
	})
}

func TestDrainWaitsUntilTheOtherVotersHearEachOther(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		o.read(o.write(o.machines[0]), o.machines...)
		leader := o.leaderAmong(o.machines)
		followers := except(o.machines, leader)
		drain := func(ctx context.Context) error { return beginDrain(ctx, leader) }
		o.connect(followers[:1], followers[1:], cluster.Link{Cut: cluster.BlackHole})
		time.Sleep(5 * time.Second)
		if o.call(drain) == nil {
			o.must(errors.New("the leader drains while its followers cannot reach each other"))
		}
		o.connect(followers[:1], followers[1:], cluster.Link{})
		time.Sleep(5 * time.Second)
		o.must(o.call(drain))
	})
}

func beginDrain(ctx context.Context, m *machine) error {
	return m.conn().Invoke(ctx, api.BeginDrain, durationpb.New(0), new(emptypb.Empty))
}
