package etcd

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
)

// callsAtOnce is how many leases, users or roles are asked about at a time.
const callsAtOnce = 32

// askEach calls ask with every number below count.
func askEach(ctx context.Context, count int, ask func(context.Context, int) error) error {
	group, asking := errgroup.WithContext(ctx)
	group.SetLimit(callsAtOnce)
	for i := 0; i < count && asking.Err() == nil; i++ {
		group.Go(func() error { return ask(asking, i) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// Leases returns the ID of every lease.
func (c *Cluster) Leases(ctx context.Context) (ids []int64, _ error) {
	reply, err := Call[*pb.LeaseLeasesResponse](ctx, c, &pb.LeaseLeasesRequest{})
	for _, l := range reply.Leases {
		ids = append(ids, l.ID)
	}
	return ids, err
}

// LiveLeases returns the leases that have not ended, and a revision that has the deletions of all that have.
func (c *Cluster) LiveLeases(ctx context.Context) (live map[int64]bool, revision int64, _ error) {
	header, err := c.askLeader(ctx, func(ctx context.Context, leases pb.LeaseClient) error {
		reply, err := leases.LeaseLeases(ctx, &pb.LeaseLeasesRequest{})
		live = make(map[int64]bool, len(reply.GetLeases()))
		for _, l := range reply.GetLeases() {
			live[l.ID] = true
		}
		return err
	})
	return live, header.GetRevision(), err
}

// TimeToLive gives a negative TTL only for a lease that has ended, and then a revision that has the deletions of its keys.
func (c *Cluster) TimeToLive(ctx context.Context, request *pb.LeaseTimeToLiveRequest) (reply *pb.LeaseTimeToLiveResponse, _ error) {
	header, err := c.askLeader(ctx, func(ctx context.Context, leases pb.LeaseClient) (err error) {
		reply, err = leases.LeaseTimeToLive(ctx, request)
		return err
	})
	if err != nil {
		return nil, err
	}
	if reply.Header = header; reply.GrantedTTL > 0 { // one that is overdue starts afresh if etcd's leader fails before it has revoked it
		reply.TTL = max(reply.TTL, 0)
	}
	return reply, nil
}

// GrantedTTLs returns the TTL that each lease was granted, or 0 if it has ended, and a revision that has the deletions of those.
func (c *Cluster) GrantedTTLs(ctx context.Context, ids []int64) (ttls []int64, revision int64, _ error) {
	ttls = make([]int64, len(ids))
	header, err := c.askLeader(ctx, func(ctx context.Context, leases pb.LeaseClient) error {
		return askEach(ctx, len(ids), func(ctx context.Context, i int) error {
			reply, err := leases.LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: ids[i]})
			ttls[i] = reply.GetGrantedTTL()
			return err
		})
	})
	return ttls, header.GetRevision(), err
}

// askLeader repeats questions about leases until they lie between two linearizable reads of one term, and returns the header of the last.
// etcd answers them from the memory of whichever member it takes for its leader, though that may be deposed, or still replaying its log.
func (c *Cluster) askLeader(ctx context.Context, ask func(context.Context, pb.LeaseClient) error) (last *pb.ResponseHeader, _ error) {
	err := c.use(ctx, func(ctx context.Context, m *member) (err error) {
		for before := (*pb.ResponseHeader)(nil); ; before = last {
			if last, err = c.readAt(ctx, m); err != nil || before != nil && before.RaftTerm == last.GetRaftTerm() {
				return err
			}
			if err := ask(ctx, pb.NewLeaseClient(m)); err != nil {
				return err
			}
		}
	})
	return last, err
}
