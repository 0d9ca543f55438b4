package read

import (
	"context"
	"encoding/binary"
	"errors"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// keyRepliesBytes is where a helper stops adding answers to one reply. It is
// asked again for the rest.
const keyRepliesBytes = 1 << 20

var errNotKeyRead = errors.New("not a read of one key")

// A PeerServer answers the reads that other replicas forward to this one.
type PeerServer struct{ reader *Reader }

// ForPeers returns the server of this replica's file to its peers.
func (r *Reader) ForPeers() PeerServer { return PeerServer{r} }

// ServeRead answers a read that a peer has forwarded, from this replica's own file or not at all.
func (s PeerServer) ServeRead(ctx context.Context, body []byte) ([]byte, error) {
	command, err := s.reachIndexIn(ctx, body)
	if err != nil {
		return nil, err
	}
	c, req, err := state.Command(command).Decode()
	if err != nil {
		return nil, err
	}
	claim, settle := s.claimForPeer(ctx)
	defer settle()
	result := s.reader.query(memory.WithClaim(ctx, claim), c, req)
	if _, lists := req.(*pb.MemberListRequest); lists && !s.reader.marked(ctx, result.Index) {
		return nil, ErrBehind
	}
	return s.encode(ctx, result)
}

// marked reports whether the membership as of an index has its marker, or soon gets it.
// A peer that lags cannot wait for that itself, since its log lacks the change.
func (r *Reader) marked(ctx context.Context, index uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, helperLimit)
	defer cancel()
	return raftnode.AwaitMarker(ctx, r.file.store, index) == nil
}

// claimForPeer returns the claim for a reply to a peer. Once settle has been called, it ends when the reply has been sent.
func (s PeerServer) claimForPeer(call context.Context) (_ *memory.Claim, settle func()) {
	claim := s.reader.memory.NewAccount().Claim()
	return &claim, func() {
		if claim.Bytes() > 0 {
			context.AfterFunc(call, claim.Release)
		}
	}
}

// ServeKeyReads is ServeRead for a list of one-key reads. It reads a slow disk only for the
// first, and only if that need not queue, so that it does not go on reading for a caller that has given up.
func (s PeerServer) ServeKeyReads(ctx context.Context, body []byte) ([]byte, error) {
	list, err := s.reachIndexIn(ctx, body)
	if err != nil {
		return nil, err
	}
	commands, err := peer.SplitList[state.Command](list)
	if err != nil {
		return nil, err
	}
	mayWait := !s.reader.file.cold()
	if !mayWait && s.reader.coldReads.takeFreeSlot() {
		mayWait = true
		defer s.reader.coldReads.giveSlot()
	}
	view, scratch := s.reader.file.pin(), keyReplies.Get().(*state.KeyReply)
	defer view.Release()
	defer keyReplies.Put(scratch)
	var results [][]byte
	for size := 0; size < keyRepliesBytes && len(results) < len(commands); {
		var from backend.Reader = view
		sparing := !mayWait || len(results) > 0 && s.reader.file.cold()
		if sparing {
			from = view.InMemory()
		}
		c, request, err := commands[len(results)].Decode()
		one, ok := request.(*pb.RangeRequest)
		if err != nil || !ok || len(one.RangeEnd) > 0 {
			return nil, errNotKeyRead
		}
		result := state.Result{Index: view.Mark().Index}
		if result.Reply, result.Err = scratch.Query(from, c, one); result.Err != nil {
			if sparing {
				break
			}
			result.Reply = nil
		}
		encoded, err := s.encode(ctx, result)
		if err != nil {
			return nil, err
		}
		results, size = append(results, encoded), size+len(encoded)
	}
	if len(results) == 0 && len(commands) > 0 {
		return nil, ErrBehind
	}
	return peer.AppendList(nil, results), nil
}

// reachIndexIn waits for the index that a forwarded read starts with, and returns what follows it.
func (s PeerServer) reachIndexIn(ctx context.Context, body []byte) ([]byte, error) {
	var index uint64
	n, err := binary.Decode(body, binary.BigEndian, &index)
	if err != nil {
		return nil, err
	}
	if !s.reader.file.await(ctx, index, helperLimit) {
		return nil, ErrBehind
	}
	return body[n:], nil
}

// encode passes on only what the state machine answered. After a failure of this
// replica's own, the asker should try another, if it has not moved on already.
func (s PeerServer) encode(ctx context.Context, result state.Result) ([]byte, error) {
	if _, answered := status.FromError(result.Err); !answered || ctx.Err() != nil || !s.reader.file.sound() {
		return nil, ErrBehind
	}
	return result.AppendBinary(nil)
}

// ServeReadWithin is ServeRead for a call that starts with the most bytes that its reply may have.
func (s PeerServer) ServeReadWithin(ctx context.Context, body []byte) ([]byte, error) {
	var room int64
	n, err := binary.Decode(body, binary.BigEndian, &room)
	if err != nil {
		return nil, err
	}
	reply, err := s.ServeRead(ctx, body[n:])
	if int64(len(reply)) > room {
		return nil, status.Error(needsRoom, strconv.Itoa(len(reply)))
	}
	return reply, err
}
