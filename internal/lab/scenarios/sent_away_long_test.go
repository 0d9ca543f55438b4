//go:build faults

package scenarios

import (
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// The replica takes the client for one that has logged in elsewhere, and so has another endpoint.
func TestClientWithAFixedTokenReadsPromptlyAtItsOnlyEndpointWhileThatIsCutOff(t *testing.T) {
	s := startAlone(t, 1)
	s.admitHolders(s.Node(0))
	cut := s.addReadReplicas(1)[0]
	login, err := s.as("root", cut).Authenticate(s.within(patience), "root", "root")
	s.must(err)
	client := clustertest.Client(t, clientv3.Config{Endpoints: []string{cut.ClientURL}, Token: login.Token})
	(&holder{Client: client, stage: s, lost: make(chan clientv3.LeaseID, 1)}).hold(1, 3)
	<-client.Watch(s.within(patience), "k", clientv3.WithCreatedNotify())
	s.Partition(cluster.BlackHole, cut)
	for end := time.Now().Add(8 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		began := time.Now()
		_, _ = client.Get(s.within(requestTimeout), "k", clientv3.WithSerializable()) // a prompt refusal would do
		if took := time.Since(began); took > 500*time.Millisecond {
			t.Errorf("a serializable read took %v", took)
		}
	}
}
