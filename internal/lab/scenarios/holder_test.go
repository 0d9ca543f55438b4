//go:build faults || external

package scenarios

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// A holder keeps leases as most programs do: through etcd's Go client, which
// sends them all on one stream and gives up any that is unanswered for a TTL.
type holder struct {
	*clientv3.Client
	stage  *stage
	leases []clientv3.LeaseID
	lost   chan clientv3.LeaseID
}

// holderAt returns a holder with one endpoint. A user's password is its name.
func (s *stage) holderAt(n *node, user string) *holder {
	config := clientv3.Config{Endpoints: []string{n.ClientURL}, Username: user, Password: user}
	return &holder{Client: clustertest.Client(s.t, config), stage: s, lost: make(chan clientv3.LeaseID, 1)}
}

// hold grants leases with a key each, and keeps them alive.
func (h *holder) hold(count int, ttl int64) {
	h.stage.t.Helper()
	ctx := h.stage.t.Context()
	h.leases = make([]clientv3.LeaseID, count)
	var grants errgroup.Group
	grants.SetLimit(200)
	for i := range h.leases {
		grants.Go(func() error {
			granted, err := h.Grant(ctx, ttl)
			if err != nil {
				return err
			}
			h.leases[i] = granted.ID
			answers, err := h.KeepAlive(ctx, granted.ID)
			if err != nil {
				return err
			}
			go func() {
				for range answers {
				}
				select {
				case h.lost <- granted.ID:
				default:
				}
			}()
			_, err = h.Put(ctx, leaseKey(int64(granted.ID)), "held", clientv3.WithLease(granted.ID))
			return err
		})
	}
	h.stage.must(grants.Wait())
}

// keeps requires the holder to have every lease after a while, and the store to agree.
func (h *holder) keeps(after time.Duration) {
	h.stage.t.Helper()
	time.Sleep(after)
	if len(h.lost) > 0 {
		h.stage.t.Fatalf("the holder lost lease %d", <-h.lost)
	}
	var keys *clientv3.GetResponse
	h.stage.eventually("list the leases' keys", func() (err error) {
		keys, err = h.Get(h.stage.within(requestTimeout), "lease/", clientv3.WithPrefix()) // the first release gives no lease with keys alone
		return err
	})
	alive := map[clientv3.LeaseID]bool{}
	for _, kv := range keys.Kvs {
		alive[clientv3.LeaseID(kv.Lease)] = true
	}
	for _, id := range h.leases {
		if !alive[id] {
			h.stage.t.Fatalf("lease %d has ended", id)
		}
	}
}

// admitHolders turns authentication on, with the users root and holder.
func (s *stage) admitHolders(n *node) {
	s.t.Helper()
	ctx, c := s.within(patience), s.holderAt(n, "")
	for _, name := range []string{"root", "holder"} {
		_, added := c.UserAdd(ctx, name, name)
		_, made := c.RoleAdd(ctx, name)
		_, granted := c.UserGrantRole(ctx, name, name)
		s.must(errors.Join(added, made, granted))
	}
	_, permitted := c.RoleGrantPermission(ctx, "holder", "lease/", "lease0", clientv3.PermissionType(clientv3.PermReadWrite))
	_, enabled := c.AuthEnable(ctx)
	s.must(errors.Join(permitted, enabled))
}

// occupyAppliers has every replica apply transactions for at least that long, with nothing in between.
func (s *stage) occupyAppliers(c *holder, least time.Duration) {
	s.t.Helper()
	const width = 127
	ctx := s.within(3 * patience)
	var work errgroup.Group
	work.SetLimit(8)
	for batch := range 400 {
		work.Go(func() error {
			puts := make([]clientv3.Op, width)
			for i := range puts {
				puts[i] = clientv3.OpPut(fmt.Sprint("many/", batch*width+i), "")
			}
			return cluster.Poll(ctx, func() error { _, err := c.Txn(ctx).Then(puts...).Commit(); return err })
		})
	}
	s.must(work.Wait())
	scans := make([]clientv3.Cmp, width)
	for i := range scans {
		scans[i] = clientv3.Compare(clientv3.Version("many/"), ">", 0).WithPrefix()
	}
	var took time.Duration
	for count := 1; took < least; count = int(float64(count)*least.Seconds()/took.Seconds()*1.3) + 1 {
		began := time.Now()
		var heavy sync.WaitGroup
		for range count {
			heavy.Go(func() { _, _ = c.Txn(ctx).If(scans...).Then(clientv3.OpDelete("none")).Commit() }) // it may time out
		}
		heavy.Wait()
		s.eventually("the appliers are free", func() error { _, err := c.Delete(ctx, "none"); return err })
		took = time.Since(began)
	}
}

// renewsAfreshDuring renews one more lease while a story runs, each time on a new
// stream, for which Go's client logs in again. Every answer must come within the TTL.
func (h *holder) renewsAfreshDuring(ttl int64, story func()) {
	h.stage.t.Helper()
	granted, err := h.Grant(h.stage.within(patience), ttl)
	h.stage.must(err)
	ctx, stop := context.WithCancel(h.stage.t.Context())
	var renewals errgroup.Group
	renewals.Go(func() error {
		for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			if _, err := h.KeepAliveOnce(h.stage.within(time.Duration(ttl)*time.Second), granted.ID); err != nil {
				return fmt.Errorf("a keep-alive on a new stream: %w", err)
			}
		}
		return nil
	})
	defer func() { stop(); h.stage.must(renewals.Wait()) }()
	story()
}
