//go:build faults

package scenarios

import (
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// The replica takes the client for one that has logged in elsewhere, and so has another endpoint.
func TestClientWithAFixedTokenReadsPromptlyAtItsOnlyEndpointWhileThatIsCutOff(t *testing.T) {
	s := start(t, 1)
	s.admitHolders(s.Node(0))
	cut := s.addReadReplicas(1)[0]
	login, err := s.as("root", cut).Authenticate(s.within(patience), "root", "root")
	s.must(err)
	client := clustertest.Client(t, clientv3.Config{Endpoints: []string{cut.ClientURL}, Token: login.Token})
	(&holder{Client: client, stage: s, lost: make(chan clientv3.LeaseID, 1)}).hold(1, 3)
	s.Partition(cluster.BlackHole, cut)
	var fault error
	for end := time.Now().Add(5 * time.Second); fault == nil && time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		began := time.Now()
		_, _ = client.Get(s.within(requestTimeout), "k", clientv3.WithSerializable()) // a prompt refusal would do
		if took := time.Since(began); took > 500*time.Millisecond {
			fault = fmt.Errorf("a serializable read took %v", took)
		}
	}
	knownbug.FailsAtTimes(t, fault)
}
