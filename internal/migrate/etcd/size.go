package etcd

// etcd's largest request is a setting, which no call or metric tells. So a member is sent requests that change nothing.

import (
	"context"
	"fmt"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
)

// Trials grow fourfold. etcd refuses the first by default, and the last bounds the memory that they take.
const firstTrialBytes, lastTrialBytes = 4 << 20, 256 << 20

// requireSmallerRequests fails unless a member refuses requests of some size that is below its room.
func requireSmallerRequests(ctx context.Context, m *member, room int64) error {
	ctx, cancel := context.WithTimeout(ctx, trialsLimit)
	defer cancel()
	most := min(room-room/8, lastTrialBytes) // etcd adds a little for each put
	for size := int64(firstTrialBytes); ; size = min(4*size, most) {
		refused, err := refusesSize(ctx, m, size)
		switch {
		case refused:
			return nil
		case err != nil:
			return fmt.Errorf("%s does not say whether it takes a request of %d bytes (%w)", m.url, size, err)
		case size >= most:
			return fmt.Errorf("the --max-request-bytes of %s allows %d bytes or more, with room for %d", m.url, size, room)
		}
	}
}

// refusesSize pads a request for the member's status with a field that etcd does not know.
func refusesSize(ctx context.Context, m *member, size int64) (bool, error) {
	request := new(pb.StatusRequest)
	padding := protowire.AppendTag(nil, protowire.MaxValidNumber, protowire.BytesType)
	request.ProtoReflect().SetUnknown(append(protowire.AppendVarint(padding, uint64(size)), make([]byte, size)...))
	_, err := pb.NewMaintenanceClient(m).Status(ctx, request)
	tooLarge := status.Code(err) == codes.ResourceExhausted && strings.Contains(err.Error(), "received message larger")
	return tooLarge, unlessDenied(err)
}
