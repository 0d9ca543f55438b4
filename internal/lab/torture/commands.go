package torture

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/lab/history"
	"github.com/swapline/swapline/internal/state/quota"
)

// giveCommands makes the calls of the operator's commands, at any replica. Only the lists
// of quotas are judged. The others may be refused, and must harm no client.
func (w *Workload) giveCommands(random *rand.Rand) {
	for sleep(w.clients.ctx, between(random, 0, 400*time.Millisecond)) {
		if r := pick(random, w.replicas); random.IntN(2) == 0 {
			w.listQuotas(r)
		} else {
			w.giveHarmlessCommand(r, random)
		}
	}
}

func (w *Workload) giveHarmlessCommand(r *replica, random *rand.Rand) {
	ctx, cancel := context.WithTimeout(context.Background(), writeTimeout)
	defer cancel()
	// A limit is either removed, or beyond the load's reach.
	pattern, limit := []byte(w.prefix+pick(random, []string{"", "k/*/", "s/", "lease/"})), pick(random, []int64{quota.Unlimited, 1e9})
	switch random.IntN(8) {
	case 0, 1:
		_, _ = admin.ChangeQuota.Call(ctx, r, quota.Change{Quota: &quota.Quota{Pattern: pattern, Bytes: limit, Keys: limit}})
	case 2:
		_, _ = admin.ChangeQuota.Call(ctx, r, quota.Change{Rate: &quota.Rate{Pattern: pattern, Writes: limit, Reads: limit}})
	case 3:
		_, _ = admin.ChangeQuota.Call(ctx, r, quota.Change{Cap: &quota.Cap{User: quota.EachUser, Leases: limit, Watches: limit}})
	case 4:
		_, _ = admin.Top.Call(ctx, r, admin.TopRequest{For: admin.MinSample, Depth: 1 + random.IntN(admin.MaxDepth)})
	case 5:
		_, _ = admin.RevisionAt.Call(ctx, r, admin.Moment{Ago: between(random, 1, patience)})
	case 6:
		_, _ = admin.ListEndpoints.Call(ctx, r, admin.None{})
	default:
		_, _ = r.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, Alarm: pb.AlarmType_NOSPACE})
	}
}

func (w *Workload) listQuotas(r *replica) {
	record := new(history.Record)
	w.record(r, record, writeTimeout, func(ctx context.Context) (*pb.ResponseHeader, error) {
		var report quota.Report
		encoded, err := admin.ListQuotas.Call(ctx, r, admin.None{})
		if err == nil {
			err = json.Unmarshal(encoded, &report)
		}
		for _, limit := range report.Quotas {
			for _, use := range limit.Prefixes {
				if prefix := string(use.Prefix); strings.HasPrefix(prefix, w.prefix) {
					record.Usage = append(record.Usage, history.Usage{Prefix: prefix, Keys: use.Keys})
				}
			}
		}
		return nil, err
	})
}
