package revert

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/wait"
)

const (
	// patience is how long the cluster may make no progress, and tryLimit how long one replica may.
	patience, tryLimit = time.Minute, 10 * time.Second
	retryPause         = 200 * time.Millisecond
)

// ErrCompacted is the error for a revision that can no longer be read.
var ErrCompacted = errors.New("that history is gone")

func compacted(revision int64) error {
	return fmt.Errorf("revision %d has been compacted, so %w: go back less far, or restore a backup", revision, ErrCompacted)
}

var anySize = grpc.MaxCallRecvMsgSize(math.MaxInt32)

// retry outlasts an election, a restart or a spell of overload.
func retry(ctx context.Context, try func() error) error {
	for deadline := time.Now().Add(patience); ; {
		err := try()
		passing := slices.Contains([]codes.Code{codes.Unavailable, codes.DeadlineExceeded, codes.Canceled}, status.Code(err)) ||
			errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) || exceeds(err, "rate limit")
		if !passing || time.Now().After(deadline) {
			return err
		} else if !wait.Sleep(ctx, retryPause) {
			return ctx.Err()
		}
	}
}

// exceeds reports whether a limit that an operator has set refused the call.
func exceeds(err error, limit string) bool {
	return status.Code(err) == codes.ResourceExhausted && strings.HasPrefix(status.Convert(err).Message(), "swapline: "+limit+" exceeded")
}

// call retries a unary call, which must be safe to repeat.
func call[Request, Reply any](ctx context.Context, method func(context.Context, Request, ...grpc.CallOption) (Reply, error), request Request) (reply Reply, err error) {
	err = retry(ctx, func() (err error) {
		ctx, cancel := context.WithTimeout(ctx, tryLimit)
		defer cancel()
		reply, err = method(ctx, request, anySize)
		return err
	})
	return reply, err
}

// rangeOf returns the request for a prefix at a revision.
func rangeOf(prefix []byte, revision int64) *pb.RangeRequest {
	if len(prefix) == 0 {
		return &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Revision: revision}
	}
	return &pb.RangeRequest{Key: prefix, RangeEnd: []byte(clientv3.GetPrefixRangeEnd(string(prefix))), Revision: revision}
}

// Present returns the store's revision. It fails if the caller may not read the prefix, or if the cluster cannot
// judge a revert's conditions.
func Present(ctx context.Context, conn grpc.ClientConnInterface, prefix []byte) (int64, error) {
	request := rangeOf(prefix, 0)
	request.CountOnly = true
	reply, err := call(ctx, pb.NewKVClient(conn).Range, request)
	if err != nil {
		return 0, err
	}
	_, err = commit(ctx, conn, new(pb.TxnRequest))
	return reply.GetHeader().GetRevision(), err
}

// A listing reads the keys of one revision in order. If its stream breaks, it goes on in another.
type listing struct {
	kv      pb.KVClient
	request *pb.RangeRequest // for what has not arrived
	stream  pb.KV_RangeStreamClient
	cancel  context.CancelFunc // ends stream
	arrived []*mvccpb.KeyValue
	ended   bool
}

func newListing(conn grpc.ClientConnInterface, prefix []byte, revision int64) *listing {
	return &listing{kv: pb.NewKVClient(conn), request: rangeOf(prefix, revision)}
}

// peek returns the next key, or nil after the last.
func (l *listing) peek(ctx context.Context) (*mvccpb.KeyValue, error) {
	for len(l.arrived) == 0 {
		if l.ended {
			return nil, nil
		}
		if err := retry(ctx, func() error { return l.receive(ctx) }); errors.Is(err, rpctypes.ErrGRPCCompacted) {
			return nil, compacted(l.request.Revision)
		} else if err != nil {
			return nil, err
		}
	}
	return l.arrived[0], nil
}

func (l *listing) advance() { l.arrived = l.arrived[1:] }

func (l *listing) receive(ctx context.Context) (err error) {
	if l.stream == nil {
		ctx, l.cancel = context.WithCancel(ctx)
	}
	defer time.AfterFunc(tryLimit, l.cancel).Stop()
	if l.stream == nil {
		l.stream, err = l.kv.RangeStream(ctx, l.request, anySize)
	}
	var chunk *pb.RangeStreamResponse
	if err == nil {
		chunk, err = l.stream.Recv()
	}
	if err != nil {
		l.cancel()
		if l.stream, l.ended = nil, errors.Is(err, io.EOF); l.ended {
			return nil
		}
		return err
	}
	if l.arrived = chunk.GetRangeResponse().GetKvs(); len(l.arrived) > 0 {
		next := append(slices.Clone(l.arrived[len(l.arrived)-1].Key), 0)
		l.request = &pb.RangeRequest{Key: next, RangeEnd: l.request.RangeEnd, Revision: l.request.Revision}
	}
	return nil
}
