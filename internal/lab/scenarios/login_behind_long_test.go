//go:build faults

package scenarios

import (
	"context"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"
)

const holderTTL = 2 * time.Second

// logInHolder returns a context with a new token, if that takes under a TTL.
func (s *stage) logInHolder(n *node) (context.Context, error) {
	var reply *pb.AuthenticateResponse
	err := tryFor(s.t.Context(), holderTTL, func(ctx context.Context) (err error) {
		reply, err = pb.NewAuthClient(n.Conn()).Authenticate(ctx, &pb.AuthenticateRequest{Name: "holder", Password: "holder"})
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("a holder had no token to renew with for a whole TTL: %w", err)
	}
	return metadata.AppendToOutgoingContext(s.within(3*patience), rpctypes.TokenFieldNameGRPC, reply.Token), nil
}

// A holder that has restarted knows its lease and its password.
//
// Promises: access-12.
func TestHolderWithNoLiveTokenLogsInWithinItsTTLDuringALongWrite(t *testing.T) {
	s, leader, followers := startCrowded(t, 50_000)
	long := s.longWrite(leader, 3*holderTTL)
	s.admitHolders(leader)
	admin, ended := s.holderAt(leader, "root"), make(chan error, 1)
	granted, err := admin.Grant(s.within(patience), 600)
	s.must(err)
	go func() { _, err := clientv3.RetryKVClient(admin.Client).Txn(s.within(3*patience), long); ended <- err }()
	s.awaitLongCommand(leader)
	holder, err := s.logInHolder(followers[0])
	s.must(err)
	for _, n := range s.Nodes() {
		s.must(tryFor(holder, holderTTL, func(ctx context.Context) error { return renewOnce(ctx, n, int64(granted.ID)) }))
	}
	s.must(<-ended)
	_, err = pb.NewKVClient(followers[1].Conn()).Put(holder, &pb.PutRequest{Key: []byte("lease/after")})
	s.must(err)
}

// Promises: access-12.
func TestHolderWithNoLiveTokenLogsInAtAReplicaThatStartedInALongWrite(t *testing.T) {
	s, leader, followers := startCrowded(t, 50_000)
	long := s.longWrite(leader, 6*holderTTL) // the test does not wait for its end
	s.admitHolders(leader)
	admin := s.holderAt(leader, "root")
	granted, err := admin.Grant(s.within(patience), 600)
	s.must(err)
	go func() { _, _ = clientv3.RetryKVClient(admin.Client).Txn(s.within(3*patience), long) }()
	s.awaitLongCommand(leader)
	s.must(followers[0].Restart())
	s.awaitKnownLeader(followers[0])
	holder, err := s.logInHolder(followers[0])
	s.must(err)
	for _, n := range s.Nodes() {
		s.must(tryFor(holder, holderTTL, func(ctx context.Context) error { return renewOnce(ctx, n, int64(granted.ID)) }))
	}
}
