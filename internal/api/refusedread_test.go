package api_test

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/wait/waittest"
)

func TestSTMOutlastsAPauseOfTheLeader(t *testing.T) {
	h := start(t, cluster.Options{Size: 3, Flags: []string{"--election-timeout=5000"}})
	leader, follower := must(h.Leader(h.ctx)), h.follower()
	client := h.client(follower)
	must(client.Put(h.ctx, "k", "a"))
	refused := func() float64 { return must(follower.Metric(h.ctx, "swapline_refused_reads_total")) }
	before, outcome := refused(), make(chan error, 1)
	leader.Pause()
	waittest.Until(t, "the pause to begin", func() bool {
		_, err := pb.NewKVClient(follower.Conn()).Range(h.ctx, &pb.RangeRequest{Key: []byte("k")})
		return err != nil
	})
	go func() {
		_, err := concurrency.NewSTM(client, func(s concurrency.STM) error { s.Put("k", s.Get("k")+"b"); return nil })
		outcome <- err
	}()
	waittest.Until(t, "its read to be refused", func() bool { return refused() > before+1 })
	leader.Resume()
	h.expect("the STM", <-outcome, nil)
	if got := string(must(client.Get(h.ctx, "k")).Kvs[0].Value); got != "ab" {
		t.Errorf("the key is %q, want ab", got)
	}
}
