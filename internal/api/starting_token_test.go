package api_test

import (
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/api/v3lockpb"
	"github.com/swapline/swapline/internal/lab/cluster"
)

func TestGoClientPassesAStartingReplicaThatCannotJudgeItsToken(t *testing.T) {
	h := start(t, cluster.Options{Size: 3, Proxy: true, Flags: patientVoters})
	leader, starting := must(h.Leader(h.ctx)), h.follower()
	h.enableAuth(h.client(leader))
	starting.Kill()
	token := must(h.client(leader).Authenticate(h.ctx, "root", password)).Token
	h.Partition(cluster.Reset, starting)
	h.expect("start", starting.Start(), nil)
	h.expect("listen", starting.WaitMetric(h.ctx, "swapline_watchers", 0), nil)
	client := h.clientWith(clientv3.Config{Token: token}, leader, starting)
	for name, call := range map[string]func(string) error{
		"a transaction that reads": func(key string) error { return second(client.Txn(h.ctx).Then(clientv3.OpGet(key)).Commit()) },
		"a change of roles":        func(role string) error { return second(client.RoleAdd(h.ctx, role)) },
		"a lock": func(name string) error {
			return second(v3lockpb.NewLockClient(client.ActiveConnection()).Lock(h.ctx, &v3lockpb.LockRequest{Name: []byte(name)}))
		},
	} {
		for i, began := 0, time.Now(); i < 4 || time.Since(began) < time.Second; i++ {
			if err := call(fmt.Sprint("n", i)); err != nil {
				t.Errorf("%s: %v", name, err)
				break
			}
		}
	}
}
