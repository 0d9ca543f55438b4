package cluster

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// SaveBackup does what `etcdctl snapshot save` does. The file appears only once it is whole.
func (n *Node) SaveBackup(ctx context.Context, path string) error {
	file, err := os.CreateTemp(filepath.Dir(path), "unfinished-")
	if err != nil {
		return err
	}
	if err := errors.Join(n.streamBackup(ctx, file), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), path)
}

func (n *Node) streamBackup(ctx context.Context, out io.Writer) error {
	stream, err := pb.NewMaintenanceClient(n.Conn()).Snapshot(ctx, &pb.SnapshotRequest{})
	if err != nil {
		return err
	}
	for {
		piece, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if _, err := out.Write(piece.GetBlob()); err != nil {
			return err
		}
	}
}
