package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/client"
)

// A forgetfulLessor grants a lease, and leaves every keep-alive of its first stream unanswered.
// By the second stream the lease has expired.
type forgetfulLessor struct {
	pb.UnimplementedLeaseServer
	stage *stage
}

func (forgetfulLessor) LeaseGrant(_ context.Context, request *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	return &pb.LeaseGrantResponse{Header: &pb.ResponseHeader{ClusterId: 1, Revision: 2}, ID: 7, TTL: request.TTL}, nil
}

func (l forgetfulLessor) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	answers := l.stage.renewalStreams.Add(1) > 1
	for {
		request, err := stream.Recv()
		if err == nil && answers {
			err = stream.Send(&pb.LeaseKeepAliveResponse{Header: &pb.ResponseHeader{ClusterId: 1}, ID: request.ID})
		}
		if err != nil {
			return err
		}
	}
}

func (*puppet) Txn(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error) {
	return &pb.TxnResponse{Header: &pb.ResponseHeader{ClusterId: 1, Revision: 2}, Succeeded: true}, nil
}

// The replica answers pings all the while, so the client has no reason to leave it.
func TestARegistrationLearnsOfItsLossThoughARenewalIsNeverAnswered(t *testing.T) {
	onStage(t, func(t *testing.T, _ *stage, c *client.Client) {
		const ttl = 10 * time.Second
		held, err := c.Register(t.Context(), client.RegisterOptions{TTL: ttl})
		if err != nil {
			t.Fatal(err)
		}
		defer held.Close()
		time.Sleep(2 * ttl)
		if !errors.Is(held.Err(), client.ErrLeaseLost) {
			t.Errorf("a TTL after its lease has expired, its error is %v", held.Err())
		}
	})
}
