package etcd

// A fence is a CORRUPT alarm, under an ID that is no member's. It goes through etcd's log and outlasts restarts.
// Past it, etcd refuses writes of keys, compactions, grants and revocations, and so ends no lease.
//
// etcd 3.5 obeys only the kind of alarm that came last, and raises NOSPACE by itself, even for a put that the fence
// refuses. A second alarm of a kind changes nothing. So if it may be near its quota, a NOSPACE alarm under the same ID goes first.
// That pair is a last resort: between their clearings etcd 3.5 takes puts, which a member that restarts from there refuses as it replays them.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// ampleRoom under etcd's quota is more than any request can ask for.
const ampleRoom = 64 << 20

// Fence returns the alarms that fence this etcd, in the order in which to raise them.
func (c *Cluster) Fence(ctx context.Context) []pb.AlarmType {
	var early, short atomic.Bool
	_ = askEach(ctx, len(c.members), func(ctx context.Context, i int) error {
		m := c.members[i]
		if _ = c.greet(ctx, m); m.status.Load() != nil && m.before(stacksAlarms) { // one that is down counts as it last was
			if early.Store(true); !c.hasAmpleRoom(ctx, m) {
				short.Store(true)
			}
		}
		return nil
	})
	if early.Load() && (short.Load() || !c.hasHeardAll(ctx)) {
		return []pb.AlarmType{pb.AlarmType_NOSPACE, pb.AlarmType_CORRUPT}
	}
	return []pb.AlarmType{pb.AlarmType_CORRUPT}
}

// hasHeardAll is false if a member of etcd has never answered, or is missing from the settings.
func (c *Cluster) hasHeardAll(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, greetingLimit)
	defer cancel()
	list, err := Call[*pb.MemberListResponse](ctx, c, &pb.MemberListRequest{Linearizable: true})
	heard := map[uint64]bool{}
	for _, m := range c.members {
		heard[m.status.Load().GetHeader().GetMemberId()] = true
	}
	return err == nil && !slices.ContainsFunc(list.Members, func(m *pb.Member) bool { return !heard[m.ID] })
}

func (c *Cluster) hasAmpleRoom(ctx context.Context, m *member) bool {
	ctx, cancel := context.WithTimeout(ctx, greetingLimit)
	defer cancel()
	its, err := c.metricsOf(ctx, m)
	return err == nil && its.gauge("etcd_server_quota_backend_bytes") > float64(m.status.Load().DbSize+ampleRoom)
}

// RaiseFence raises the alarms of a [Cluster.Fence].
func (c *Cluster) RaiseFence(ctx context.Context, id uint64, fence []pb.AlarmType) error {
	for _, alarm := range fence {
		if _, err := Call[Reply](ctx, c, &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: id, Alarm: alarm}); err != nil {
			return err
		}
	}
	return nil
}

// Disarm clears one alarm, and leaves any other.
func (c *Cluster) Disarm(ctx context.Context, alarm *pb.AlarmMember) error {
	_, err := Call[Reply](ctx, c, &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm})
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
