package api

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/activity"
	"github.com/swapline/swapline/internal/node/backup"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/serve/read"
)

type maintenanceService struct {
	pb.UnimplementedMaintenanceServer
	*server
}

func (s maintenanceService) Alarm(ctx context.Context, request *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	if request.Action == pb.AlarmRequest_GET {
		return query[*pb.AlarmResponse](ctx, s.server, request, read.Linearizable)
	}
	return write[*pb.AlarmResponse](ctx, s.server, request)
}

func (s maintenanceService) Status(_ context.Context, _ *pb.StatusRequest) (*pb.StatusResponse, error) {
	alarms, err := s.localAlarms()
	if err != nil {
		return nil, err
	}
	now := s.replica.Self().Status()
	reply := &pb.StatusResponse{
		Header:  s.header(now.Revision),
		Version: etcdVersion, StorageVersion: etcdClusterVersion, DowngradeInfo: &pb.DowngradeInfo{},
		Leader: now.Leader, IsLearner: now.Learner,
		RaftTerm: now.Term, RaftIndex: now.Committed, RaftAppliedIndex: now.Applied,
		DbSize: now.FileBytes, DbSizeInUse: now.InUseBytes, DbSizeQuota: now.Quota,
	}
	if now.Leader == 0 {
		reply.Errors = append(reply.Errors, rpctypes.ErrNoLeader.Error())
	}
	if !now.Ready || now.Transfer.Active {
		reply.Errors = append(reply.Errors, rpctypes.ErrorDesc(read.ErrBehind))
	}
	for _, alarm := range alarms {
		reply.Errors = append(reply.Errors, alarm.String())
	}
	return reply, nil
}

func (s maintenanceService) Hash(ctx context.Context, request *pb.HashRequest) (*pb.HashResponse, error) {
	return hashLocal[*pb.HashResponse](ctx, s.server, request)
}

func (s maintenanceService) HashKV(ctx context.Context, request *pb.HashKVRequest) (*pb.HashKVResponse, error) {
	return hashLocal[*pb.HashKVResponse](ctx, s.server, request)
}

// hashLocal hashes this replica's file, however far behind it is. Its caller is judged at the present.
func hashLocal[R response](ctx context.Context, s *server, request proto.Message) (none R, _ error) {
	if s.replica.Self().Partial() {
		return none, refusal.ErrPartial
	}
	reply, err := s.reads.Inspect(ctx, request)
	return signed[R](s, reply, err)
}

func (s maintenanceService) Defragment(ctx context.Context, _ *pb.DefragmentRequest) (*pb.DefragmentResponse, error) {
	err := s.replica.File().Defragment(ctx, s.credential(ctx))
	s.observer.changed(rpc.StreamOf(ctx), err)
	if err != nil {
		return nil, err
	}
	return &pb.DefragmentResponse{Header: s.header(0)}, nil
}

func (s maintenanceService) MoveLeader(ctx context.Context, request *pb.MoveLeaderRequest) (*pb.MoveLeaderResponse, error) {
	err := s.replica.Members().MoveLeader(ctx, request.TargetID)
	s.observer.changed(rpc.StreamOf(ctx), err, activity.HexID("member", request.TargetID))
	if err != nil {
		return nil, err
	}
	return &pb.MoveLeaderResponse{Header: s.header(0)}, nil
}

func (s maintenanceService) Downgrade(context.Context, *pb.DowngradeRequest) (*pb.DowngradeResponse, error) {
	return nil, status.Error(codes.Unimplemented, "swapline: there is no older etcd format to downgrade to")
}

// backupBytes is about what a backup holds while it waits for its client: an extent, and its buffers.
const backupBytes = 2 << 20

// Snapshot streams a backup. The checkpoint bounds its own pin if the client stops reading.
func (s maintenanceService) Snapshot(_ *pb.SnapshotRequest, stream pb.Maintenance_SnapshotServer) error {
	ctx := stream.Context()
	account := rpc.StreamOf(ctx).Account()
	if !account.Try(backupBytes) {
		return refusal.TooMany(refusal.Memory)
	}
	defer account.Add(-backupBytes)
	checkpoint, err := s.replica.File().Checkpoint(ctx)
	if err != nil {
		return err
	}
	defer checkpoint.Release()
	// The replica may have caught up meanwhile, to a state that refuses this caller.
	if err := authorizeAgain(ctx); err != nil {
		return err
	}
	return s.streams.serve(ctx, func() error {
		s.streams.spare(rpc.StreamOf(ctx))
		return backup.Write(&blobWriter{stream: stream, remaining: backup.Size(checkpoint)}, checkpoint)
	})
}

// blobBytes keeps a message within the buffers that both the server and grpc-go reuse.
const blobBytes = 31 << 10

type blobWriter struct {
	stream    pb.Maintenance_SnapshotServer
	remaining int64
}

func (w *blobWriter) Write(data []byte) (written int, _ error) {
	for blob := range slices.Chunk(data, blobBytes) {
		w.remaining -= int64(len(blob))
		err := w.stream.Send(&pb.SnapshotResponse{Blob: blob, RemainingBytes: uint64(w.remaining), Version: etcdClusterVersion})
		if err != nil {
			return written, err
		}
		written += len(blob)
	}
	return written, nil
}
