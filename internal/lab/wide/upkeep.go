package wide

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/testbed"
)

// compaction removes all but the last of many versions, from the file too.
func compaction(ctx context.Context, s *session) (Outcome, error) {
	revisions, err := s.rewrite(ctx, s.scaled(1500)+1)
	if err != nil {
		return Outcome{}, err
	}
	last := slices.Max(revisions)
	c := s.bed.Replicas[0].Client
	began := time.Now()
	if _, err := c.Compact(ctx, last, clientv3.WithCompactPhysical()); err != nil {
		return Outcome{}, err
	}
	outcome := Outcome{What: describe("compact %s versions away", (len(revisions)-1)*slots), Time: time.Since(began)}
	_, gone := c.Get(ctx, numbered(0), clientv3.WithRev(last-1))
	kept, err := c.Get(ctx, numbered(0), clientv3.WithRev(last))
	if err == nil {
		err = errors.Join(expect("the past is compacted", errors.Is(gone, rpctypes.ErrCompacted), true), expect("keys kept", len(kept.Kvs), 1))
	}
	if err != nil {
		return outcome, err
	}
	return outcome, expectValue(kept.Kvs[0].Value, 0, uint64(slices.Index(revisions, last)))
}

// defragment rewrites one replica's file after a third of its keys have gone,
// while a client keeps reading from that replica.
func defragment(ctx context.Context, s *session) (Outcome, error) {
	data, err := s.load(ctx, s.scaled(150_000))
	if err != nil {
		return Outcome{}, err
	}
	r, dropped := s.bed.Replicas[0], (data.Groups+2)/3
	key, end := data.Span(0, dropped)
	deleted, err := r.Client.Delete(ctx, string(key), clientv3.WithRange(string(end)))
	if err != nil {
		return Outcome{}, err
	}
	if _, err := r.Client.Compact(ctx, deleted.Header.Revision, clientv3.WithCompactPhysical()); err != nil {
		return Outcome{}, err
	}
	var took time.Duration
	done := make(chan error, 1)
	go func() {
		began := time.Now()
		_, err := r.Client.Defragment(ctx, r.Endpoint)
		took = time.Since(began)
		done <- err
	}()
	var longest time.Duration
	for last := data.Keys() - 1; len(done) == 0 && err == nil; time.Sleep(time.Millisecond) {
		began := time.Now()
		var reply *clientv3.GetResponse
		if reply, err = r.Client.Get(ctx, string(data.Key(last))); err == nil {
			err = expect("keys read while defragmenting", len(reply.Kvs), 1)
		}
		longest = max(longest, time.Since(began))
	}
	if err := errors.Join(err, <-done, expectKeys(ctx, r.Client, data.Keys()-dropped*slots)); err != nil {
		return Outcome{}, err
	}
	after, err := r.Status(ctx)
	return Outcome{
		describe("defragment %s keys", data.Keys()-dropped*slots), took,
		fmt.Sprintf("to %v, longest read %v", testbed.Bytes(after.GetDbSize()), longest.Round(time.Millisecond)),
	}, err
}

// backup streams a snapshot and checks it as etcdctl and etcdutl would.
func backup(ctx context.Context, s *session) (Outcome, error) {
	data, err := s.load(ctx, s.scaled(150_000))
	if err != nil {
		return Outcome{}, err
	}
	began := time.Now()
	stream, err := pb.NewMaintenanceClient(s.bed.Replicas[0].Client.ActiveConnection()).Snapshot(ctx, &pb.SnapshotRequest{})
	if err != nil {
		return Outcome{}, err
	}
	digest, size := sha256.New(), 0
	var held []byte // the last message is the digest of the others
	for {
		message, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return Outcome{}, err
		}
		digest.Write(held)
		held, size = message.Blob, size+len(held)
	}
	outcome := Outcome{describe("back up %s keys", data.Keys()), time.Since(began), testbed.Bytes(size).String()}
	return outcome, expect("the backup matches its digest", bytes.Equal(digest.Sum(nil), held), true)
}
