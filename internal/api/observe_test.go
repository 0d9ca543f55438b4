package api_test

import (
	"context"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/api/v3electionpb"
	"github.com/swapline/swapline/internal/lab/cluster"
)

func TestObserveSkipsNoValueAtACleanStop(t *testing.T) {
	h := start(t, cluster.Options{Size: 3})
	leader, stopping, name := must(h.Leader(h.ctx)), h.follower(), []byte("election")
	elections, lease := v3electionpb.NewElectionClient(leader.Conn()), must(h.client(leader).Grant(h.ctx, 600))
	won := must(elections.Campaign(h.ctx, &v3electionpb.CampaignRequest{Name: name, Lease: int64(lease.ID)}))
	values := must(v3electionpb.NewElectionClient(stopping.Conn()).Observe(h.ctx, &v3electionpb.LeaderRequest{Name: name}))
	last := must(values.Recv()).Kv.Version

	proclaiming, stop := context.WithCancel(h.ctx)
	var tasks errgroup.Group
	tasks.Go(func() error {
		for proclaiming.Err() == nil { // one that fails makes no gap in the versions
			_, _ = elections.Proclaim(proclaiming, &v3electionpb.ProclaimRequest{Leader: won.Leader})
		}
		return nil
	})
	tasks.Go(func() error {
		defer stop()
		return stopping.Terminate(h.ctx)
	})
	for value, err := values.Recv(); err == nil; value, err = values.Recv() {
		if value.Kv.Version != last+1 {
			t.Errorf("version %d came after %d", value.Kv.Version, last)
		}
		last = value.Kv.Version
	}
	h.expect("stop", tasks.Wait(), nil)
}
