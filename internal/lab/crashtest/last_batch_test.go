//go:build crashpoints

package crashtest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Two of three voters save a write, and lose power at once. One of them then
// loses the batch, which its own log must show. With the third it makes a majority that lacks the write.
//
// Promises: disk-5.
func TestDiskThatLosesItsLastBatchInAPowerCutIsSetAside(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	r.serve()
	r.stopLoad()
	leader := r.leader()
	r.victim = r.other(leader)
	absent := r.other(r.victim)
	absent.Kill()
	r.write(leader, 1, 0)
	time.Sleep(time.Second)                                     // until all is marked
	value := bytes.Repeat([]byte("saved at the very end"), 100) // so that whole sectors are lost
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	_, err := pb.NewKVClient(leader.Conn()).Put(ctx, &pb.PutRequest{Key: []byte("last"), Value: value})
	r.must(err)
	r.victim.LoseCounter()
	leader.LoseCounter()
	r.must(r.disk().PowerCut())
	r.blankLogFrom(value)

	r.must(r.victim.Start())
	r.await("the disk to be set aside with no peer's help", func(context.Context) error {
		_, err := os.Stat(filepath.Join(r.victim.DataDir, "doubted"))
		return err
	})
	r.must(absent.Start())
	read := func(ctx context.Context) error {
		reply, err := pb.NewKVClient(absent.Conn()).Range(ctx, &pb.RangeRequest{Key: []byte("last")})
		if err == nil && len(reply.Kvs) == 0 {
			t.Fatal("the write is lost")
		}
		return err
	}
	alone, stop := context.WithTimeout(t.Context(), 4*time.Second)
	defer stop()
	for alone.Err() == nil && read(alone) != nil {
		time.Sleep(50 * time.Millisecond)
	}
	r.must(leader.Start())
	// The leader has rebooted too, and a disk that was set aside counts as absent.
	r.must(r.command(leader, "resume", fmt.Sprint("--timeout=", patience)))
	r.await("the write", read)
}

// blankLogFrom zeroes the stopped victim's log, from where some bytes start.
func (r *rig) blankLogFrom(start []byte) {
	paths, err := filepath.Glob(filepath.Join(r.live().Log(), "*.log"))
	r.must(err)
	for _, path := range slices.Backward(paths) {
		data, err := os.ReadFile(path)
		if r.must(err); bytes.Contains(data, start) {
			clear(data[bytes.Index(data, start):])
			r.must(errors.Join(os.WriteFile(path, data, 0o600), r.disk().Settle()))
			return
		}
	}
	r.t.Fatal("the log lacks an acknowledged write")
}
