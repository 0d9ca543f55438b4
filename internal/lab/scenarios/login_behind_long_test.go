//go:build faults

package scenarios

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/knownbug"
)

// A holder that has restarted knows its lease and its password. Its first login is a write, and waits.
func TestHolderWithNoLiveTokenLogsInWithinItsTTLDuringALongWrite(t *testing.T) {
	const ttl = 2 * time.Second
	s, leader, followers := startCrowded(t, 50_000)
	long := s.longWrite(leader, 3*ttl)
	s.admitHolders(leader)
	admin, ended := s.holderAt(leader, "root"), make(chan error, 1)
	go func() { _, err := clientv3.RetryKVClient(admin.Client).Txn(s.within(3*patience), long); ended <- err }()
	s.awaitLongCommand(leader)
	var fault error
	login := &pb.AuthenticateRequest{Name: "holder", Password: "holder"}
	if _, err := pb.NewAuthClient(followers[0].Conn()).Authenticate(s.within(ttl), login); err != nil {
		fault = fmt.Errorf("a holder had no token to renew with for a whole TTL: %w", err)
	}
	s.must(<-ended)
	knownbug.FailsAtTimes(t, fault)
}
