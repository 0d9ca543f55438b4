//go:build faults

package scenarios

import (
	"fmt"
	"sync/atomic"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// etcd's client logs in before it opens a new stream, and gives a lease up after one TTL without
// an answer. The restarted replica hashes one password at a time, so all would take longer than that.
//
// Promises: access-11.
func TestStockClientsWithPasswordsKeepTheirLeasesThroughARestart(t *testing.T) {
	const machines, ttl = 250, 9
	var restarted atomic.Bool
	s := newStage(t, cluster.Options{Size: 1, NodeEnv: func(int) []string {
		if restarted.Load() {
			return []string{"GOMAXPROCS=2"}
		}
		return nil
	}})
	s.must(s.StartAll())
	n, ctx := s.Node(0), s.within(10*patience)
	s.whole(n)
	s.enableRootLogin(n)
	connect := func(user, password string) (*clientv3.Client, error) {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{n.ClientURL}, Username: user, Password: password, Context: ctx, Logger: zap.NewNop()})
		if err == nil {
			t.Cleanup(func() { _ = client.Close() })
		}
		return client, err
	}
	root, err := connect("root", rootPassword)
	s.must(err)

	answers := make([]<-chan *clientv3.LeaseKeepAliveResponse, machines)
	var fleet errgroup.Group
	fleet.SetLimit(8)
	for i := range machines {
		fleet.Go(func() error {
			name := fmt.Sprint("machine-", i)
			if _, err := root.UserAdd(ctx, name, name); err != nil {
				return err
			}
			client, err := connect(name, name)
			if err != nil {
				return err
			}
			lease, err := client.Grant(ctx, ttl)
			if err == nil {
				answers[i], err = client.KeepAlive(ctx, lease.ID)
			}
			return err
		})
	}
	s.must(fleet.Wait())

	restarted.Store(true)
	n.Kill()
	for _, earlier := range answers {
		for len(earlier) > 0 {
			<-earlier
		}
	}
	s.run(n)
	lost := 0
	for _, later := range answers {
		if <-later == nil {
			lost++
		}
	}
	if lost > 0 {
		t.Errorf("%d of %d clients gave their lease up", lost, machines)
	}
}
