package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/lab/history"
	"github.com/swapline/swapline/internal/state/quota"
)

const (
	// Each of the tenants may have allowedKeys of its tenantKeys, and fewer if their values are long.
	tenants, tenantKeys, allowedKeys = 2, 6, 4
	// longestTenantValue is one that history.Digest leaves as it is.
	longestTenantValue = 12
	// holdTime is about a short lease's TTL, so that some fall due in each hold.
	holdTime = 2500 * time.Millisecond
)

func (w *Workload) tenantKey(tenant, n int) history.Span {
	return history.Span{Key: fmt.Sprintf("%sq/%d/%d", w.prefix, tenant, n)}
}

// crowdQuotas sets a quota, and then has a client of each replica keep its prefixes about full.
func (w *Workload) crowdQuotas(random *rand.Rand) {
	limit := &history.Quota{Parent: w.prefix + "q/", Keys: allowedKeys, Bytes: int64(allowedKeys * (len(w.tenantKey(0, 0).Key) + longestTenantValue*3/4))}
	change := quota.Change{Quota: &quota.Quota{Pattern: []byte(limit.Parent + "*/"), Bytes: limit.Bytes, Keys: limit.Keys}}
	for set := false; !set; {
		if !sleep(w.clients.ctx, 50*time.Millisecond) {
			return
		}
		r := pick(random, w.replicas)
		set = w.record(r, &history.Record{Quota: limit}, writeTimeout, func(ctx context.Context) (*pb.ResponseHeader, error) {
			_, err := admin.ChangeQuota.Call(ctx, r, change)
			return nil, err
		}).Outcome == history.OK
	}
	pause := max(10*time.Millisecond, 8*time.Second*time.Duration(len(w.replicas))/time.Duration(max(w.load.Rate, 1)))
	for _, r := range w.replicas {
		random := rand.New(rand.NewPCG(random.Uint64(), 0))
		w.clients.Go(func() {
			for sleep(w.clients.ctx, between(random, 0, pause)) {
				w.do(r, w.drawTenantWrite(random))
			}
		})
	}
}

func (w *Workload) drawTenantWrite(random *rand.Rand) *request {
	req := &request{values: map[string][]byte{}}
	tenant, n := random.IntN(tenants), random.Perm(tenantKeys)
	put := func(tenant, n int) history.Op {
		value := strconv.FormatInt(w.serial.Add(1), 10)
		value += strings.Repeat(".", random.IntN(longestTenantValue-len(value)+1))
		req.values[value] = []byte(value)
		return history.Op{Verb: history.Put, Span: w.tenantKey(tenant, n), Value: value}
	}
	remove := history.Op{Verb: history.Delete, Span: w.tenantKey(tenant, n[1])}
	switch roll := random.IntN(10); {
	case roll < 5:
		req.Then = []history.Op{put(tenant, n[0])}
	case roll < 6:
		req.Then = []history.Op{remove}
	case roll < 8: // the room comes after the put that needs it
		req.Then = []history.Op{put(tenant, n[0]), remove}
	case roll < 9:
		req.Then = []history.Op{put(tenant, n[0]), put((tenant+1)%tenants, n[1])}
	default:
		remove.Span = history.Span{Key: w.tenantKey(tenant, 0).Key, End: w.tenantKey(tenant, tenantKeys/2).Key}
		req.Then = []history.Op{remove, put(tenant, tenantKeys-1), put(tenant, tenantKeys-2)}
	}
	return req
}

// holdNowAndThen holds the leases for about a fifth of the time, and releases some holds early.
func (w *Workload) holdNowAndThen(random *rand.Rand) {
	for sleep(w.clients.ctx, between(random, holdTime, 7*holdTime)) {
		r := pick(random, w.replicas)
		held := w.record(r, &history.Record{Hold: &history.Hold{For: holdTime}}, writeTimeout, func(ctx context.Context) (*pb.ResponseHeader, error) {
			_, err := admin.HoldLeases.Call(ctx, r, holdTime)
			return nil, err
		})
		if held.Outcome == history.OK && random.IntN(3) == 0 && sleep(w.clients.ctx, between(random, 0, holdTime)) {
			w.record(r, &history.Record{Hold: &history.Hold{}}, writeTimeout, func(ctx context.Context) (*pb.ResponseHeader, error) {
				_, err := admin.ReleaseLeases.Call(ctx, r, admin.None{})
				return nil, err
			})
		}
	}
}
