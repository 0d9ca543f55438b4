package replica

import (
	"context"
	"encoding/json"
	"strconv"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/status"
)

// A survey asks at most so many read replicas, nearest to the members first, and spends no longer on them than this.
const (
	surveyedReadReplicas = 64
	readReplicasLimit    = time.Second
)

// SurveyAll is Survey with the read replicas, which it finds by going down the tree.
func (r *Reporter) SurveyAll(ctx context.Context) status.Cluster {
	cluster := r.Survey(ctx)
	ctx, cancel := context.WithTimeout(ctx, readReplicasLimit)
	defer cancel()
	for room := surveyedReadReplicas; room > 0 && ctx.Err() == nil; {
		next := cluster.Unlisted()
		if len(next) == 0 {
			break
		}
		reports := make([]status.Replica, min(len(next), room))
		var calls sync.WaitGroup
		for i := range reports {
			calls.Go(func() { reports[i] = r.askReadReplica(ctx, next[i]) })
		}
		calls.Wait()
		cluster.Add(reports...)
		room -= len(reports)
	}
	return cluster
}

func (r *Reporter) askReadReplica(ctx context.Context, fed status.Fed) (report status.Replica) {
	id, _ := strconv.ParseUint(fed.ID, 16, 64)
	reply, err := r.network.Call(ctx, peer.Address{URL: fed.URL, Member: id}, peer.CallReport, nil)
	if err != nil || json.Unmarshal(reply, &report) != nil || report.ID != fed.ID {
		return status.Replica{ID: fed.ID, Name: fed.URL, Role: status.Unreachable}
	}
	return report
}

func (r *Reporter) fed() (fed []status.Fed) {
	for _, below := range r.feeds.Downstreams() {
		fed = append(fed, status.Fed{ID: strconv.FormatUint(below.Member, 16), URL: below.URL})
	}
	return fed
}
