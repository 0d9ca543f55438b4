package revert

// A compaction can remove Plan.To at any moment, and a revert that stops after that could never be finished.
// So it first saves all its changes in a file, and a second run of the same plan takes them from there.

import (
	"bufio"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protodelim"
)

// ErrCannotSave is wrapped by an error of [Plan.Save] that is this machine's. The plan can run without its file.
var ErrCannotSave = errors.New("cannot save the old values")

// Save returns the path of a file in dir that has the plan's changes. It keeps one that an earlier run has left.
func (p Plan) Save(ctx context.Context, conn grpc.ClientConnInterface, dir string) (path string, _ error) {
	reply, err := commit(ctx, conn, new(pb.TxnRequest))
	if err != nil {
		return "", err
	}
	name := fmt.Sprintf("revert-%x-%d-%d-%.8x", reply.GetHeader().GetClusterId(), p.To, p.Seen, sha256.Sum256(p.Prefix))
	path = filepath.Join(dir, name)
	if readSaved(path, func(Change) error { return nil }) == nil { // to its checksum, before any of it is used
		return path, nil
	}
	err = writeSaved(path, func(add func(Change) error) error { return p.compare(ctx, conn, add) })
	if onThisDisk(err) {
		return "", fmt.Errorf("%w: %w", ErrCannotSave, err)
	} else if err != nil {
		return "", err
	}
	return path, nil
}

func onThisDisk(err error) bool {
	_, ofAPath := errors.AsType[*fs.PathError](err)
	_, ofARename := errors.AsType[*os.LinkError](err)
	return ofAPath || ofARename
}

// A change is stored as an event, with Old as its previous value. Only the file's owner can read it.
func writeSaved(path string, changes func(add func(Change) error) error) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	buffered := bufio.NewWriter(file)
	packed, _ := gzip.NewWriterLevel(buffered, gzip.BestSpeed) // a valid level
	err = changes(func(c Change) error {
		_, err := protodelim.MarshalTo(packed, &mvccpb.Event{PrevKv: c.Old, Kv: c.Seen})
		return err
	})
	if err == nil {
		err = errors.Join(packed.Close(), buffered.Flush(), file.Sync())
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

func readSaved(path string, visit func(Change) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	unpacked, err := gzip.NewReader(file)
	if err != nil {
		return err
	}
	const mostBytes = 1 << 30 // an import from etcd can have values of any size
	for stored := bufio.NewReader(unpacked); err == nil; {
		var e mvccpb.Event
		err = protodelim.UnmarshalOptions{MaxSize: mostBytes}.UnmarshalFrom(stored, &e)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = visit(Change{Old: e.PrevKv, Seen: e.Kv})
		}
	}
	return err
}
