package client

// A streamed list goes on at another replica after its last key, at the revision that the first replica named.

import (
	"slices"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/clientwire"
)

var errListLost = status.Error(codes.Unavailable, "swapline: the list's replica and revision are gone: list again")

// A list is how far the caller has got. That of any other download stays empty.
type list struct {
	request *pb.RangeRequest
	// origin is the first replica's cluster and revision.
	origin  *pb.ResponseHeader
	lastKey []byte
	// keys counts those that were passed on, and skipped those of them that the present replica was not asked for.
	keys, skipped int64
	// whole is set once the last piece has been passed on.
	whole bool
}

// originOf returns nil for a replica that names no revision before the last piece, as in release 6.
func originOf(headers metadata.MD) *pb.ResponseHeader {
	clusters, revisions := headers[clientwire.ClusterHeader], headers[clientwire.RevisionHeader]
	if len(clusters) == 0 || len(revisions) == 0 {
		return nil
	}
	cluster, clusterErr := strconv.ParseUint(clusters[0], 10, 64)
	revision, revisionErr := strconv.ParseInt(revisions[0], 10, 64)
	if clusterErr != nil || revisionErr != nil {
		return nil
	}
	return &pb.ResponseHeader{ClusterId: cluster, Revision: revision}
}

// begin comes before a replica's first piece is passed on.
func (l *list) begin(request proto.Message, origin *pb.ResponseHeader) error {
	if l.origin == nil {
		l.request, _ = request.(*pb.RangeRequest)
		l.origin = origin
	} else if origin.GetClusterId() != l.origin.ClusterId {
		return finalError{errListLost}
	}
	l.skipped = l.keys
	return nil
}

// rest returns the request for what the caller lacks, or nil if there can be none.
func (l *list) rest() *pb.RangeRequest {
	if l.origin == nil || len(l.request.GetRangeEnd()) == 0 {
		return nil
	}
	rest := proto.CloneOf(l.request)
	rest.Serializable = false // the next replica may not have the revision yet
	if rest.Revision <= 0 {
		rest.Revision = l.origin.Revision
	}
	if l.keys > 0 {
		rest.Key = append(slices.Clone(l.lastKey), 0)
	}
	if rest.Limit > 0 {
		rest.Limit -= l.keys
		rest.CountOnly = rest.CountOnly || rest.Limit == 0
	}
	return rest
}

// pass notes a piece, and makes the last one say what it would have said with no move.
func (l *list) pass(reply proto.Message) {
	wrapped, _ := reply.(*pb.RangeStreamResponse)
	piece := wrapped.GetRangeResponse()
	if piece == nil || l.origin == nil {
		return
	}
	if len(piece.Kvs) > 0 {
		l.lastKey = append(l.lastKey[:0], piece.Kvs[len(piece.Kvs)-1].Key...)
		l.keys += int64(len(piece.Kvs))
	}
	l.whole = piece.Header != nil
	if l.whole {
		piece.Header.Revision = l.origin.Revision
		piece.Count += l.skipped
		piece.More = piece.More || l.skipped > 0 && piece.Count > l.keys
	}
}

// explain keeps a compaction from a caller who has named no revision.
func (l *list) explain(err error) error {
	if l.origin != nil && l.request.GetRevision() <= 0 && is(err, rpctypes.ErrGRPCCompacted, rpctypes.ErrGRPCFutureRev) {
		return finalError{errListLost}
	}
	return err
}
