package api

import (
	"context"
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/serve/guard"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/state"
)

// chunkField is the number of RangeStreamResponse.RangeResponse.
const chunkField = 1

var errListTooLarge = status.Error(codes.ResourceExhausted, "swapline: the reply would exceed 2 GiB; set a limit or use RangeStream")

// list answers a Range in key order with one message that is never whole in
// memory, and ends the call. The keys go last, which protobuf allows.
func (s *server) list(ctx context.Context, request *pb.RangeRequest, diverted *read.Diversion) error {
	call, begun := rpc.StreamOf(ctx), false
	err := s.scan(ctx, read.Scan{Request: request, Diverted: diverted, Measure: true}, func(piece state.Piece) error {
		if !begun {
			begun = true
			head := s.appendSummary(nil, piece.Cursor)
			size := int64(len(head)+len(piece.Keys)) + piece.Left
			if size > math.MaxInt32 {
				return errListTooLarge
			}
			if err := call.BeginMessage(int(size), head); err != nil {
				return err
			}
		}
		return call.SendPart(piece.Keys)
	})
	call.End(err)
	return err
}

// RangeStream sends each piece as a chunk. Only the last has the header, the count and the more flag.
func (s kvService) RangeStream(request *pb.RangeRequest, stream pb.KV_RangeStreamServer) error {
	ctx := stream.Context()
	call := rpc.StreamOf(ctx)
	return s.streams.serve(ctx, func() error {
		s.streams.spare(call)
		begun := false
		return s.scan(ctx, read.Scan{Request: request}, func(piece state.Piece) error {
			if !begun {
				begun = true
				if err := s.nameRevision(call, piece.Head); err != nil {
					return err
				}
			}
			var summary []byte
			if s.reads.ShowRevision(piece.Head); piece.Done {
				summary = s.appendSummary(nil, piece.Cursor)
			}
			head := protowire.AppendVarint(protowire.AppendTag(nil, chunkField, protowire.BytesType), uint64(len(summary)+len(piece.Keys)))
			head = append(head, summary...)
			if err := call.BeginMessage(len(head)+len(piece.Keys), head); err != nil {
				return err
			}
			return call.SendPart(piece.Keys)
		})
	})
}

func (s *server) scan(ctx context.Context, scan read.Scan, send func(state.Piece) error) error {
	scan.Credential, scan.Consistency, scan.Claim = s.credential(ctx), consistencyOf(scan.Request.Serializable), rpc.StreamOf(ctx).Claim()
	if scan.Diverted == nil {
		var ticket guard.Ticket
		if err := s.guard.AdmitList(ctx, &ticket, scan.Credential, scan.Request, scan.Claim.Pool()); err != nil {
			return err
		}
		defer s.guard.EndList(&ticket)
	}
	return refusal.AsStatus(s.reads.ScanInTurn(ctx, scan, send))
}

func (s *server) appendSummary(b []byte, at state.Cursor) []byte {
	summary := at.Summary()
	s.sign(summary.Header)
	b, _ = proto.MarshalOptions{}.MarshalAppend(b, summary) // it has only numbers
	return b
}
