package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sort"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

// anyKey serves a read whose answer does not matter.
var anyKey = []byte{0}

// A Reply is etcd's answer to a unary call.
type Reply interface {
	proto.Message
	GetHeader() *pb.ResponseHeader
}

type method struct {
	path  string
	reply protoreflect.MessageType
}

// methods has etcd's unary methods, by the names of their requests.
var methods = sync.OnceValue(func() map[protoreflect.FullName]method {
	all := map[protoreflect.FullName]method{}
	for i, services := 0, pb.File_rpc_proto.Services(); i < services.Len(); i++ {
		for j, service := 0, services.Get(i); j < service.Methods().Len(); j++ {
			if m := service.Methods().Get(j); !m.IsStreamingServer() {
				reply, _ := protoregistry.GlobalTypes.FindMessageByName(m.Output().FullName()) // it is of the same file
				all[m.Input().FullName()] = method{fmt.Sprintf("/%s/%s", service.FullName(), m.Name()), reply}
			}
		}
	}
	return all
})

// Call makes the unary call that takes this request, once.
func Call[R Reply](ctx context.Context, c *Cluster, request proto.Message) (R, error) {
	return CallFor[R](ctx, c, request, func() error { return nil })
}

// CallFor is Call for a client. A change of users that makes etcd deny the call may have
// taken that client's permission, so mayRepeat says whether the request may be sent again.
func CallFor[R Reply](ctx context.Context, c *Cluster, request proto.Message, mayRepeat func() error) (R, error) {
	method := methods()[proto.MessageName(request)]
	reply, sent := method.reply.New().Interface().(R), false
	var refusal error
	err := c.use(ctx, func(ctx context.Context, m *member) error {
		if sent {
			if refusal = mayRepeat(); refusal != nil {
				return ErrNotSent // and not the refusal, which could pass for one of etcd's
			}
		}
		sent = true
		if _, local := request.(*pb.LeaseLeasesRequest); local { // which a member answers from its memory
			if _, err := c.revisionAt(ctx, m); err != nil {
				return err
			}
		}
		return m.Invoke(ctx, method.path, request, reply)
	})
	return reply, cmp.Or(refusal, err)
}

// Revision returns one that covers every write acknowledged before the call.
func (c *Cluster) Revision(ctx context.Context) (revision int64, _ error) {
	err := c.use(ctx, func(ctx context.Context, m *member) (err error) {
		revision, err = c.revisionAt(ctx, m)
		return err
	})
	return revision, err
}

// revisionAt also sees to it that the member has applied that revision.
func (c *Cluster) revisionAt(ctx context.Context, m *member) (int64, error) {
	header, err := c.readAt(ctx, m)
	return header.GetRevision(), err
}

// readAt returns the header of a linearizable read.
func (c *Cluster) readAt(ctx context.Context, m *member) (*pb.ResponseHeader, error) {
	reply, err := pb.NewKVClient(m).Range(ctx, &pb.RangeRequest{Key: anyKey, CountOnly: true})
	if err != nil {
		return nil, err
	}
	return reply.Header, c.accept(reply.Header.GetClusterId())
}

// FloorBetween returns the oldest revision from low to high that can be read, or high. No call names it, so it is searched for.
func (c *Cluster) FloorBetween(ctx context.Context, low, high int64) (_ int64, failure error) {
	readable := func(above int) bool {
		_, err := Call[Reply](ctx, c, &pb.RangeRequest{Key: anyKey, CountOnly: true, Revision: low + int64(above)})
		if errors.Is(err, rpctypes.ErrGRPCCompacted) {
			return false
		}
		failure = cmp.Or(failure, err)
		return true
	}
	if readable(0) {
		return low, failure
	}
	above := sort.Search(int(high-low), readable)
	return low + int64(above), failure
}

// Snapshot writes a snapshot that has all that etcd acknowledged before the call. It tells progress how many bytes have come, of how many.
// It reports whether the member that sent it may have gone back since it was last known to have the mirror's history.
func (c *Cluster) Snapshot(
	ctx context.Context, to io.Writer, progress func(received, total int64),
) (mayHaveGoneBack bool, _ error) {
	err := c.use(ctx, func(ctx context.Context, m *member) error {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		silence := time.AfterFunc(snapshotSilence, func() { cancel(errStalled) })
		defer silence.Stop()
		if _, err := c.revisionAt(ctx, m); err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		stream, err := pb.NewMaintenanceClient(m).Snapshot(ctx, &pb.SnapshotRequest{})
		for received := int64(0); err == nil; silence.Reset(snapshotSilence) {
			var piece *pb.SnapshotResponse
			if piece, err = stream.Recv(); errors.Is(err, io.EOF) {
				mayHaveGoneBack = c.mayHaveGoneBack(ctx, m)
				return nil
			} else if err == nil {
				received += int64(len(piece.Blob))
				progress(received, received+int64(piece.RemainingBytes))
				_, err = to.Write(piece.Blob)
			}
		}
		return cmp.Or(context.Cause(ctx), err)
	})
	return mayHaveGoneBack, err
}
