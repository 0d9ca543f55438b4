//go:build !race

package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/api/v3lockpb"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// The followers get the entry, but the leader hears nothing more until their logs have been trimmed.
func TestADeposedLeaderThatSwapsLearnsTheOutcomeOfItsOwnWrite(t *testing.T) {
	playStory(t, 0, func(o operator) {
		for _, m := range o.machines {
			m.config.SnapshotCount, m.config.SnapshotCatchupEntries = 10, 10
		}
		leader, followers := o.settled()
		for _, m := range followers {
			o.network.setLink(m, leader, cluster.Link{Cut: cluster.BlackHole})
		}
		outcome := make(chan error, 1)
		go func() {
			_, err := pb.NewKVClient(leader.conn()).Put(o.ctx, &pb.PutRequest{Key: []byte("own")})
			outcome <- err
		}()
		time.Sleep(10 * time.Millisecond)
		o.connect([]*machine{leader}, followers, cluster.Link{Cut: cluster.BlackHole})
		for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
			o.write(followers[0])
		}
		o.connect([]*machine{leader}, followers, cluster.Link{})
		knownbug.Fails(t, <-outcome)
	})
}

func TestAWaiterKeepsItsPlaceThoughItsReplicaIsCutOffInItsTurn(t *testing.T) {
	playStory(t, 0, func(o operator) {
		leader, followers := o.settled()
		lock := func(ctx context.Context, at *machine, lease int64) (*v3lockpb.LockResponse, error) {
			return v3lockpb.NewLockClient(at.conn()).Lock(ctx, &v3lockpb.LockRequest{Name: []byte("l"), Lease: lease})
		}
		held, err := lock(o.ctx, leader, o.grant(leader, time.Hour))
		o.must(err)
		lease, outcome := o.grant(leader, time.Hour), make(chan error, 1)
		go func() {
			_, err := lock(o.ctx, followers[0], lease)
			outcome <- err
		}()
		time.Sleep(time.Second)
		o.connect(followers[:1], except(o.machines, followers[0]), cluster.Link{Cut: cluster.BlackHole})
		_, err = v3lockpb.NewLockClient(leader.conn()).Unlock(o.ctx, &v3lockpb.UnlockRequest{Key: held.Key})
		o.must(err)
		time.Sleep(15 * time.Second)
		o.connect(followers[:1], except(o.machines, followers[0]), cluster.Link{})
		select {
		case err = <-outcome:
		case <-time.After(patience):
			o.must(errors.New("the call does not end"))
		}
		knownbug.Fails(t, err)
	})
}
