package wide

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strconv"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/dataset"
)

const leasesInFlight = 500

func holdKey(ctx context.Context, c *clientv3.Client, key string, ttl int64) (clientv3.LeaseID, error) {
	lease, err := c.Grant(ctx, ttl)
	if err != nil {
		return 0, err
	}
	_, err = c.Put(ctx, key, "held", clientv3.WithLease(lease.ID))
	return lease.ID, err
}

func leaseChurn(ctx context.Context, s *session) (Outcome, error) {
	const ttl = 600
	count := s.scaled(20_000)
	t, err := s.parallel(ctx, leasesInFlight, count, func(ctx context.Context, c *clientv3.Client, i int) error {
		id, err := holdKey(ctx, c, numbered(i), ttl)
		if err == nil {
			_, err = c.Revoke(ctx, id)
		}
		return err
	})
	if err != nil {
		return Outcome{}, err
	}
	left, err := s.bed.Admin.Leases(ctx)
	if err != nil {
		return Outcome{}, err
	}
	return t.outcome("%s leases granted, used and revoked", count), errors.Join(expect("leases left", len(left.Leases), 0), expectKeys(ctx, s.bed.Admin, 0))
}

// leaseExpiry gives every lease a TTL that ends within the same second, and
// times the last deletion from the last lease's end.
func leaseExpiry(ctx context.Context, s *session) (Outcome, error) {
	const slowestGrants = 5000 // each second; the leases must all exist before any ends
	count := s.scaled(40_000)
	together := time.Now().Add(time.Duration(3+count/slowestGrants) * time.Second)
	ends := make([]time.Time, count) // the soonest that each may go
	_, err := s.parallel(ctx, leasesInFlight, count, func(ctx context.Context, c *clientv3.Client, i int) error {
		now := time.Now()
		ttl := math.Ceil(together.Sub(now).Seconds())
		if ttl < 2 {
			return errors.New("granting took too long for the leases to end together")
		}
		ends[i] = now.Add(time.Duration(ttl) * time.Second)
		_, err := holdKey(ctx, c, numbered(i), int64(ttl))
		return err
	})
	if err == nil {
		err = awaitDeletions(ctx, s.clients[0], ends)
	}
	late := time.Since(slices.MaxFunc(ends, time.Time.Compare))
	if err == nil {
		err = expectKeys(ctx, s.bed.Admin, 0)
	}
	return Outcome{What: describe("%s leases end together; the last is late by", count), Time: late}, err
}

func awaitDeletions(ctx context.Context, c *clientv3.Client, ends []time.Time) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	now, err := c.Get(ctx, dataset.Prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	if err != nil {
		return err
	}
	left := len(ends)
	if err := expect("keys whose leases have time left", int(now.Count), left); err != nil {
		return err
	}
	for reply := range c.Watch(ctx, dataset.Prefix, clientv3.WithPrefix(), clientv3.WithRev(now.Header.Revision+1)) {
		for _, event := range reply.Events {
			i, err := strconv.Atoi(string(event.Kv.Key[len(dataset.Prefix):]))
			if err != nil {
				return err
			}
			if err := expect("a lease lasted its whole TTL", time.Now().After(ends[i]), true); err != nil {
				return err
			}
		}
		if left -= len(reply.Events); left == 0 || reply.Err() != nil {
			return reply.Err()
		}
	}
	return cmp.Or(ctx.Err(), errWatchEnded)
}
