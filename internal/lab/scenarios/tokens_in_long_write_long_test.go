//go:build faults

package scenarios

import (
	"context"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// The token clock stands still behind the write, which the restarted voter must not take for an outage.
func TestVoterThatRestartsInALongWriteRenewsLeasesOfTokenHolders(t *testing.T) {
	const ttl = 8 * time.Second
	s := startAlone(t, 3, fmt.Sprint("--auth-token-ttl=", ttl.Seconds()))
	leader, followers := s.roles()
	restarted := followers[0]
	s.fillCrowd(leader, 100_000, 0)
	long := s.longWrite(leader, 3*ttl) // the test does not wait for its end
	granted, err := pb.NewLeaseClient(leader.Conn()).LeaseGrant(s.within(patience), &pb.LeaseGrantRequest{TTL: 600})
	s.must(err)
	s.enableRootLogin(leader)
	token := s.rootToken(leader)
	time.Sleep(ttl / 10) // every voter reports its wall clock

	writing, written := context.WithCancel(token)
	go func() {
		defer written()
		_, _ = pb.NewKVClient(leader.Conn()).Txn(token, long) // if it fails, there is nothing to show
	}()
	time.Sleep(ttl / 4)
	s.must(restarted.Restart())
	renew := func() error {
		stream, err := pb.NewLeaseClient(restarted.Conn()).LeaseKeepAlive(writing)
		if err == nil {
			_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: granted.ID}) // Recv has the reason
			_, err = stream.Recv()
		}
		return err
	}
	var fault error
	for began := time.Now(); writing.Err() == nil && fault == nil; time.Sleep(100 * time.Millisecond) {
		err := renew()
		if err == nil {
			break
		}
		if refused := time.Since(began); refused > ttl/2 && writing.Err() == nil {
			fault = fmt.Errorf("keep-alives were refused for %v after the restart: %w", refused, err)
		}
	}
	s.must(fault)
}
