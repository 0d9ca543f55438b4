package etcd

// A fence is a CORRUPT alarm, under an ID that is no member's. It goes through etcd's log and outlasts restarts.
// Past it, etcd refuses writes of keys, compactions, grants and revocations, and so ends no lease.

import (
	"context"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// RaiseFence fences etcd.
func (c *Cluster) RaiseFence(ctx context.Context, id uint64) error {
	_, err := Call[Reply](ctx, c, &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: id, Alarm: pb.AlarmType_CORRUPT})
	return err
}

// LiftFence lifts one fence, and leaves any other.
func (c *Cluster) LiftFence(ctx context.Context, id uint64) error {
	_, err := Call[Reply](ctx, c, &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: id, Alarm: pb.AlarmType_CORRUPT})
	return err
}

// Alarms returns those that are raised, fences too.
func (c *Cluster) Alarms(ctx context.Context) ([]*pb.AlarmMember, error) {
	reply, err := Call[*pb.AlarmResponse](ctx, c, &pb.AlarmRequest{})
	return reply.Alarms, err
}

// TryFence fails unless etcd refuses a write for its fence. The write could change nothing.
func (c *Cluster) TryFence(ctx context.Context) error {
	_, err := Call[Reply](ctx, c, &pb.TxnRequest{
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: anyKey}}}},
	})
	switch {
	case errors.Is(err, rpctypes.ErrGRPCCorrupt):
		return nil
	case err == nil:
		return errors.New("etcd takes writes in spite of its fence")
	}
	return fmt.Errorf("try etcd's fence: %w", err)
}
