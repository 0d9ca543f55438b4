package read

import (
	"context"
	"encoding/binary"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
)

// keyRepliesBytes is where a helper stops adding answers to one reply. It is
// asked again for the rest.
const keyRepliesBytes = 1 << 20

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
	reply, err := r.encode(ctx, nil, result)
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

// ServeKeyReads is ServeRead for a list of small reads. It answers at least the first. The answer to one that is not small is empty.
func (r *Reader) ServeKeyReads(ctx context.Context, body []byte) ([]byte, error) {
	list, err := r.reachIndexIn(ctx, body)
	if err != nil {
		return nil, err
	}
	commands, err := peer.SplitList[state.Command](list)
	if err != nil {
		return nil, err
	}
	reads := make([]smallRead, len(commands))
	for i, command := range commands {
		reads[i].credential, reads[i].request, _ = command.Decode() // what cannot be decoded is no small read
	}
	s := sitAt(r.file.pin())
	defer s.end()
	s.lookAhead(len(reads), func(i int) []byte {
		one, _ := reads[i].request.(*pb.RangeRequest)
		return one.GetKey()
	})
	var reply, encoded []byte
	for i := 0; i < len(reads) && len(reply) < keyRepliesBytes; i++ {
		result := s.answer(ctx, reads[i])
		if encoded = encoded[:0]; !errors.Is(result.Err, state.ErrNotSmall) {
			if encoded, err = r.encode(ctx, encoded, result); err != nil {
				return nil, err
			}
		}
		reply = peer.AppendList(reply, [][]byte{encoded})
	}
	return reply, nil
}

// A smallRead is one of those in a peer's call.
type smallRead struct {
	credential state.Credential
	request    proto.Message
}

// answer gives ErrNotSmall for a read that its peer must make in another way.
func (s *sitting) answer(ctx context.Context, read smallRead) state.Result {
	result := state.Result{Index: s.view.Mark().Index, Err: state.ErrNotSmall}
	switch request := read.request.(type) {
	case *pb.RangeRequest:
		if len(request.RangeEnd) > 0 {
			result.Reply, result.Err = s.reply.List(s.view, read.credential, request)
		} else if result.Reply, result.Err = s.reply.Query(&s.glance, read.credential, request); result.Err != nil {
			result.Reply, result.Err = s.reply.Query(s.view, read.credential, request)
		}
	case *pb.TxnRequest:
		if len(request.Compare)+len(request.Success) == 0 { // it is only authorised
			result.Reply, result.Err = state.Query(ctx, s.view, read.credential, request)
		}
	}
	if result.Err != nil {
		result.Reply = nil
	}
	return result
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
func (r *Reader) encode(ctx context.Context, b []byte, result state.Result) ([]byte, error) {
	if _, answered := status.FromError(result.Err); !answered || ctx.Err() != nil || !r.file.verdict().TrustsFile() {
		return nil, ErrBehind
	}
	return result.AppendBinary(b)
}
