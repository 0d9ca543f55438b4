package cluster

import (
	"context"
	"errors"
	"io"
	"os"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// SaveBackup does what `etcdctl snapshot save` does, for a store that fits in memory.
func (n *Node) SaveBackup(ctx context.Context, path string) error {
	stream, err := pb.NewMaintenanceClient(n.Conn()).Snapshot(ctx, &pb.SnapshotRequest{})
	var backup []byte
	for err == nil {
		var piece *pb.SnapshotResponse
		piece, err = stream.Recv()
		backup = append(backup, piece.GetBlob()...)
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	return os.WriteFile(path, backup, 0o600)
}
