package history

// This file reads what a running cluster still has: keys and values since its last compaction, with no caller or time.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/wait"
)

// askInterval is how often a watch is asked how far it has come. It answers only once it has caught up.
const askInterval = 100 * time.Millisecond

// Revisions are those from one through another.
type Revisions struct{ From, Through int64 }

// Present returns a cluster's revision. It fails unless the caller may read the prefix.
func Present(ctx context.Context, conn grpc.ClientConnInterface, prefix []byte) (int64, error) {
	key, end := rangeOf(prefix)
	reply, err := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: key, RangeEnd: end, CountOnly: true})
	return reply.GetHeader().GetRevision(), err
}

func rangeOf(prefix []byte) (key, end []byte) {
	key, end = prefix, schema.PrefixEnd(prefix)
	if len(key) == 0 {
		key = []byte{0}
	}
	if end == nil {
		end = []byte{0}
	}
	return key, end
}

// FromCluster gives out the changes under a prefix in some revisions, which the cluster must have reached.
// It returns the first that has not been compacted.
func FromCluster(
	ctx context.Context, conn grpc.ClientConnInterface, prefix []byte, wanted Revisions, out Output,
) (first int64, _ error) {
	for wanted.From <= wanted.Through {
		w := watch{wanted: wanted, out: out}
		compacted, err := w.run(ctx, conn, prefix)
		if err != nil || compacted == 0 {
			return wanted.From, err
		}
		if w.last != 0 {
			return wanted.From, fmt.Errorf("a compaction has removed the changes after revision %d", w.last)
		}
		wanted.From = compacted
	}
	return wanted.From, nil
}

// A watch is one try at some revisions. It uses gRPC's own stream, which holds the server back while the output waits.
type watch struct {
	wanted Revisions
	out    Output
	// last is the revision of the last change that was given out.
	last int64
}

// run returns the revision of a compaction that has ended the watch, or zero.
func (w *watch) run(ctx context.Context, conn grpc.ClientConnInterface, prefix []byte) (compacted int64, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewWatchClient(conn).Watch(ctx, grpc.MaxCallRecvMsgSize(math.MaxInt32))
	if err != nil {
		return 0, err
	}
	create := &pb.WatchCreateRequest{StartRevision: w.wanted.From, PrevKv: true, Fragment: true}
	create.Key, create.RangeEnd = rangeOf(prefix)
	go func() {
		request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}
		for stream.Send(request) == nil && wait.Sleep(ctx, askInterval) { // Recv reports a failure
			request = &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{}}
		}
	}()
	for {
		response, err := stream.Recv()
		switch {
		case err != nil:
			return 0, err
		case response.CompactRevision > w.wanted.From:
			return response.CompactRevision, nil
		case response.Canceled:
			return 0, errors.New(cmp.Or(response.CancelReason, "the cluster has ended the watch"))
		}
		done, err := w.take(response)
		if done || err != nil {
			return 0, err
		}
	}
}

// take reports whether a response shows that all the wanted revisions have come.
func (w *watch) take(response *pb.WatchResponse) (done bool, _ error) {
	for _, e := range response.Events {
		if e.Kv.ModRevision > w.wanted.Through {
			return true, nil
		}
		var change Change
		change.describe(e, e.PrevKv)
		if err := w.out(&change); err != nil {
			return false, err
		}
		w.last = change.Revision
	}
	isProgress := len(response.Events) == 0 && !response.Created
	return isProgress && response.Header.GetRevision() >= w.wanted.Through, nil
}
