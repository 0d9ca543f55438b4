package read

import (
	"context"
	"encoding/binary"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// keyRepliesBytes is where a helper stops adding answers to one reply. It is
// asked again for the rest.
const keyRepliesBytes = 1 << 20

var errNotSmallRead = errors.New("not a small read")

// ServeRead answers a read that a peer has forwarded, from this replica's own file or not at all.
func (r *Reader) ServeRead(ctx context.Context, body []byte) ([]byte, error) {
	command, err := r.reachIndexIn(ctx, body)
	if err != nil {
		return nil, err
	}
	c, req, err := state.Command(command).Decode()
	if err != nil {
		return nil, err
	}
	claim, settle := r.claimForPeer(ctx)
	defer settle()
	result := r.query(memory.WithClaim(ctx, claim), c, req)
	// The asker cannot wait for a change's marker itself, since its log lacks the change.
	if _, lists := req.(*pb.MemberListRequest); lists && !r.file.mayListMembers(ctx, result.Index, helperLimit) {
		return nil, ErrBehind
	}
	reply, err := r.encode(ctx, result)
	claim.Settle(int64(cap(reply)))
	return reply, err
}

// claimForPeer returns the claim for a reply to a peer. Once settle has been called, it ends when the reply has been sent.
func (r *Reader) claimForPeer(call context.Context) (_ *memory.Claim, settle func()) {
	claim := r.memory.NewAccount().Claim()
	return &claim, func() {
		if claim.Bytes() > 0 {
			context.AfterFunc(call, claim.Release)
		}
	}
}

// ServeKeyReads is ServeRead for a list of small reads. It answers at least the first.
func (r *Reader) ServeKeyReads(ctx context.Context, body []byte) ([]byte, error) {
	list, err := r.reachIndexIn(ctx, body)
	if err != nil {
		return nil, err
	}
	commands, err := peer.SplitList[state.Command](list)
	if err != nil {
		return nil, err
	}
	view, scratch := r.file.pin(), keyReplies.Get().(*state.KeyReply)
	defer view.Release()
	defer keyReplies.Put(scratch)
	var results [][]byte
	for size := 0; size < keyRepliesBytes && len(results) < len(commands); {
		encoded, err := r.serveSmall(ctx, view, scratch, commands[len(results)])
		if err != nil {
			return nil, err
		}
		results, size = append(results, encoded), size+len(encoded)
	}
	return peer.AppendList(nil, results), nil
}

// serveSmall returns an encoded result, which is empty for a list that is not small.
func (r *Reader) serveSmall(ctx context.Context, view *backend.View, scratch *state.KeyReply, command state.Command) ([]byte, error) {
	c, request, _ := command.Decode()
	result := state.Result{Index: view.Mark().Index}
	switch request := request.(type) {
	case *pb.RangeRequest:
		if len(request.RangeEnd) == 0 {
			result.Reply, result.Err = scratch.Query(view, c, request)
		} else {
			result.Reply, result.Err = scratch.List(view, c, request)
		}
	case *pb.TxnRequest:
		if len(request.Compare)+len(request.Success) > 0 { // it may only be authorised
			return nil, errNotSmallRead
		}
		result.Reply, result.Err = state.Query(ctx, view, c, request)
	default:
		return nil, errNotSmallRead
	}
	if errors.Is(result.Err, state.ErrNotSmall) {
		return nil, nil
	} else if result.Err != nil {
		result.Reply = nil
	}
	return r.encode(ctx, result)
}

// reachIndexIn waits for the index that a forwarded read starts with, and returns what follows it.
func (r *Reader) reachIndexIn(ctx context.Context, body []byte) ([]byte, error) {
	var index uint64
	n, err := binary.Decode(body, binary.BigEndian, &index)
	if err != nil {
		return nil, err
	}
	if !r.file.await(ctx, index, helperLimit) {
		return nil, ErrBehind
	}
	return body[n:], nil
}

// encode passes on only what the state machine answered. After a failure of this
// replica's own, the asker should try another, if it has not moved on already.
func (r *Reader) encode(ctx context.Context, result state.Result) ([]byte, error) {
	if _, answered := status.FromError(result.Err); !answered || ctx.Err() != nil || !r.file.verdict().TrustsFile() {
		return nil, ErrBehind
	}
	return result.AppendBinary(nil)
}
