//go:build faults || external

package scenarios

import (
	"errors"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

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
		keys, err = h.Get(h.stage.within(requestTimeout), "lease/", clientv3.WithPrefix(), clientv3.WithKeysOnly())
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
