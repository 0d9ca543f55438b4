package proxy

// While the store is down, each call waits in the proxy until its deadline. So a request is read only if there is room
// for it, and is refused at once otherwise: even one that is unread holds up to a window.

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/wait"
)

const (
	// roomBytes is for all large requests together. It is above what a replica takes of one.
	roomBytes = 64 << 20
	// Requests of up to smallBytes, such as keep-alives and reads, are never refused for the bytes of the large.
	// mostSmall of them are what the largest fleet's API server makes during an election.
	smallBytes, mostSmall = 1 << 10, 1 << 15
	// roomPoll is how often a stream looks for room.
	roomPoll = 20 * time.Millisecond
	// loginBytes bounds the one request that needs no token.
	loginBytes = 16 << 10
)

var errUnsized = status.Error(codes.Internal, "swapline: this version of gRPC does not tell a request's size")

type budget struct {
	largeBytes atomic.Int64
	// Writes that wait have a count of their own, so that they keep out no read.
	smallWrites, smallReads atomic.Int64
}

// A wireStream is gRPC's own stream of a call. Its RecvMsg would take in a whole message before telling the size.
type wireStream interface {
	ReadMessageHeader(header []byte) error
	Read(size int) (mem.BufferSlice, error)
}

// receive reads a caller's next request, which has its room until release. It returns io.EOF after the last.
func (b *budget) receive(caller grpc.ServerStream, method string, into proto.Message) (release func(), _ error) {
	ctx := caller.Context()
	wire, ok := grpc.ServerTransportStreamFromContext(ctx).(wireStream)
	if !ok {
		return nil, errUnsized
	}
	var header [5]byte
	if err := wire.ReadMessageHeader(header[:]); errors.Is(err, io.EOF) {
		return nil, io.EOF
	} else if err != nil {
		return nil, cutShort(err)
	}
	size := int64(binary.BigEndian.Uint32(header[1:]))
	release, err := b.reserve(ctx, method, size)
	if err != nil {
		return nil, err
	}
	encoded, err := wire.Read(int(size))
	if err != nil {
		release()
		return nil, cutShort(err)
	}
	defer encoded.Free()
	plain := encoded
	if compressed := header[0] != 0; compressed {
		defer release()
		if plain, release, err = b.inflate(ctx, method, encoded); err != nil {
			return nil, err
		}
	}
	if err := newBacklogCodec().Unmarshal(plain, into); err != nil {
		release()
		return nil, cutShort(err)
	}
	return release, nil
}

// inflate doubles a request's room until it fits.
func (b *budget) inflate(
	ctx context.Context, method string, compressed mem.BufferSlice,
) (_ mem.BufferSlice, release func(), _ error) {
	source := compressed.Reader()
	defer source.Close()
	inflater, err := encoding.GetCompressor(gzip.Name).Decompress(source)
	if err != nil {
		return nil, nil, cutShort(err)
	}
	var plain bytes.Buffer
	for room := int64(smallBytes); ; room *= 2 {
		if release, err = b.reserve(ctx, method, room); err != nil {
			return nil, nil, err
		}
		if _, err = io.CopyN(&plain, inflater, room-int64(plain.Len())); errors.Is(err, io.EOF) {
			return mem.BufferSlice{mem.SliceBuffer(plain.Bytes())}, release, nil
		}
		release()
		if err != nil {
			return nil, nil, cutShort(err)
		}
	}
}

func cutShort(err error) error {
	return status.Errorf(codes.InvalidArgument, "swapline: the request cannot be read: %v", err)
}

// reserve has a stream wait for room, since a refusal would end all its watches or leases.
func (b *budget) reserve(ctx context.Context, method string, size int64) (release func(), _ error) {
	used, charge, limit := &b.smallReads, int64(1), int64(mostSmall)
	switch {
	case size > roomBytes, size > loginBytes && method == pb.Auth_Authenticate_FullMethodName:
		return nil, rpctypes.ErrGRPCRequestTooLarge
	case size > smallBytes:
		used, charge, limit = &b.largeBytes, size, roomBytes
	case isLasting(method): // it has one request at a time, and streams have a limit of their own
		return func() {}, nil
	case method != pb.KV_Range_FullMethodName:
		used = &b.smallWrites
	}
	for used.Add(charge) > limit {
		used.Add(-charge)
		if !isLasting(method) || !wait.Sleep(ctx, roomPoll) {
			return nil, rpctypes.ErrGRPCRequestTooManyRequests
		}
	}
	return func() { used.Add(-charge) }, nil
}
