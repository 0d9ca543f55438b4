package etcd

// A fence is a CORRUPT alarm, under an ID that is no member's. It goes through etcd's log and outlasts restarts.
// Past it, etcd refuses writes of keys, compactions, grants and revocations, and so ends no lease.
//
// etcd 3.5 obeys only the kind of alarm that came last, and raises NOSPACE by itself, even for a put that the fence
// refuses. That would end the fence, so every member of such an etcd must show that it is far from its quota.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// ampleRoom under etcd's quota leaves its file room to grow until the fence is up.
const ampleRoom = 64 << 20

// RequireRoom returns why a fence might not hold.
func (c *Cluster) RequireRoom(ctx context.Context) error {
	_ = askEach(ctx, len(c.members), func(ctx context.Context, i int) error {
		_ = c.greet(ctx, c.members[i]) // one that is down counts as it last was
		return nil
	})
	early := slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool {
		return m.status.Load() == nil || !m.before(stacksAlarms)
	})
	if len(early) == 0 {
		return nil
	}
	err := c.requireAllHeard(ctx)
	if err == nil {
		err = askEach(ctx, len(early), func(ctx context.Context, i int) error { return c.requireRoomAt(ctx, early[i]) })
	}
	if err != nil {
		return fmt.Errorf("etcd 3.5 would drop its fence on reaching its quota, and %w. Have every member up, "+
			"in --migrate-from, serving /metrics there, with a --quota-backend-bytes 64 MiB above its file's size, "+
			"and with a --max-request-bytes well below that room", err)
	}
	return nil
}

// requireAllHeard fails if a member of etcd has never answered, or is missing from the settings.
func (c *Cluster) requireAllHeard(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, greetingLimit)
	defer cancel()
	list, err := Call[*pb.MemberListResponse](ctx, c, &pb.MemberListRequest{Linearizable: true})
	if err != nil {
		return fmt.Errorf("its members cannot be listed (%w)", err)
	}
	heard := map[uint64]bool{}
	for _, m := range c.members {
		heard[m.status.Load().GetHeader().GetMemberId()] = true
	}
	for _, listed := range list.Members {
		if !heard[listed.ID] {
			return fmt.Errorf("its member %q has not answered", listed.Name)
		}
	}
	return nil
}

func (c *Cluster) requireRoomAt(ctx context.Context, m *member) error {
	asking, cancel := context.WithTimeout(ctx, greetingLimit)
	defer cancel()
	its, err := c.metricsOf(asking, m)
	if err != nil {
		return fmt.Errorf("a member's quota cannot be read (%w)", err)
	}
	size, quota := m.status.Load().DbSize, int64(its.gauge("etcd_server_quota_backend_bytes"))
	if quotaIsOff := quota < 0; quotaIsOff {
		return nil
	} else if quota <= size+ampleRoom {
		return fmt.Errorf("%s has a file of %d bytes under a quota of %d", m.url, size, quota)
	}
	return requireSmallerRequests(ctx, m, quota-size)
}

// RaiseFence raises a fence under an ID.
func (c *Cluster) RaiseFence(ctx context.Context, id uint64) error {
	fence := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: id, Alarm: pb.AlarmType_CORRUPT}
	_, err := Call[Reply](ctx, c, fence)
	return err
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
