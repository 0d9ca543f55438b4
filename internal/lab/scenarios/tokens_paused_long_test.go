//go:build faults

package scenarios

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// Every voter runs throughout, so a quarter of the TTL may pass in the outage. Each read replica is paused
// while it waits to report a use, and so next reads its clock when its file already has the others' reports.
func TestReplicasThatArePausedInAnOutageEndNoToken(t *testing.T) {
	const ttl = 12 * time.Second
	s := start(t, 3, fmt.Sprint("--auth-token-ttl=", ttl.Seconds()))
	var paused []*node
	for range 4 {
		n, err := s.AddReadReplica()
		s.must(err)
		paused = append(paused, n)
	}
	leader, _ := s.roles()
	s.enableRootLogin(leader)
	token := s.rootToken(leader)
	s.expectToken(token, nil, s.Nodes()...)

	began := time.Now()
	idle := s.rootToken(leader)
	for _, n := range s.Nodes() {
		s.Partition(cluster.BlackHole, n)
	}
	cut := time.Now()
	use := func(n *node) {
		ctx, cancel := context.WithTimeout(token, 50*time.Millisecond)
		defer cancel()
		_, _ = pb.NewKVClient(n.Conn()).Range(ctx, &pb.RangeRequest{Key: []byte("guarded"), Serializable: true}) // a refused call is a use too
	}
	time.Sleep(ttl / 10)
	for _, n := range paused {
		use(n)
	}
	time.Sleep(ttl / 20)
	for _, n := range paused {
		n.Pause()
	}
	time.Sleep(ttl * 11 / 10)
	outage := time.Since(cut)
	s.Heal()
	s.eventually("the outage ends", func() error {
		_, err := pb.NewAuthClient(leader.Conn()).AuthStatus(s.within(requestTimeout), &pb.AuthStatusRequest{})
		return err
	})
	for _, n := range paused {
		n.Resume()
		time.Sleep(ttl / 20)
	}
	var err error
	s.eventually("the token is judged", func() error {
		if _, err = pb.NewKVClient(leader.Conn()).Put(idle, &pb.PutRequest{Key: []byte("guarded")}); errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
			return nil
		}
		return err
	})
	// On a busy machine the token may have been idle for long enough outside the outage.
	if outside := time.Since(began) - outage; err != nil && outside < ttl*3/4 {
		t.Errorf("a token ended after %v outside the outage: %v", outside, err)
	}
}
