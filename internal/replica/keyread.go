package replica

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	// keysInTurn is how many of a round's reads share a goroutine, and a call to a
	// helper. Each looks a key up, perhaps on disk, and writes to a socket.
	keysInTurn = 64
	// keyRepliesBytes is where a helper stops adding answers to one reply. It is
	// asked again for the rest.
	keyRepliesBytes = 1 << 20
)

// A KeyRead is the commonest call, a read of one key. It is all waiting and
// hardly any work, so it has no goroutine: its round answers it, or forwards it
// together with others.
type KeyRead interface {
	Request() (state.Credential, *pb.RangeRequest)
	// Answer is called once, and must not block. The reply is only lent.
	Answer(*pb.RangeResponse, error)
	// Deliver follows once the reads near it have their answers too.
	Deliver()
}

func deliver(reads []KeyRead) {
	for _, read := range reads {
		read.Deliver()
	}
}

// ReadKey answers a read: a linearizable one after a round that starts after this call.
func (r *Replica) ReadKey(pace batch.Pace, consistency Consistency, read KeyRead) {
	if consistency == Linearizable {
		r.reads.Add(pace, reader{key: read})
	} else {
		r.localReads.Add(pace, read)
	}
}

// GatherReads calls burst, and keeps the reads that it starts together.
func (r *Replica) GatherReads(burst func()) {
	r.localReads.Gather(func() { r.reads.Gather(burst) })
}

// runLocalReads answers serializable reads, whose round is over at once.
func (r *Replica) runLocalReads(reads []KeyRead, info batch.Info) {
	round := Round{Here: r.ready.Load(), opened: info.Opened, consistency: Serializable}
	if !round.Here {
		round.Err = ErrBehind
	}
	r.answerKeys(round, reads)
}

// answerKeys answers a round's reads, and returns when all have been delivered.
func (r *Replica) answerKeys(round Round, reads []KeyRead) {
	var others sync.WaitGroup
	for ; len(reads) > keysInTurn; reads = reads[keysInTurn:] {
		share := reads[:keysInTurn]
		others.Go(func() { r.answerInTurn(round, share) })
	}
	r.answerInTurn(round, reads)
	others.Wait()
}

func (r *Replica) answerInTurn(round Round, reads []KeyRead) {
	if len(reads) > 0 && round.Err == nil && (!round.Here || round.Cold) {
		reads = r.forwardKeys(round, reads)
	}
	if len(reads) > 0 && round.Err == nil && r.store.Applier.Applied() >= round.Index && !r.auditor.diverged.Load() {
		reads = r.lookUpInTime(reads, round.opened.Add(forwardLimit))
	}
	if len(reads) > 0 {
		time.Sleep(r.throttle.refusalPause(round.opened, time.Now()))
		r.refuseKeys(round, reads)
	}
}

var keyReplies = sync.Pool{New: func() any { return new(state.KeyReply) }}

// lookUp answers reads from this replica's file. It returns those that a slow
// disk has kept waiting past the deadline.
func (r *Replica) lookUp(reads []KeyRead, deadline time.Time) []KeyRead {
	view, scratch := r.PinLocal(), keyReplies.Get().(*state.KeyReply)
	n := 0
	for ; n < len(reads) && (time.Until(deadline) > 0 || !r.store.Backend.DiskBound()); n++ {
		c, request := reads[n].Request()
		reads[n].Answer(scratch.Query(view, c, request))
	}
	view.Release()
	keyReplies.Put(scratch)
	deliver(reads[:n])
	return reads[n:]
}

func (r *Replica) refuseKeys(round Round, reads []KeyRead) {
	r.metrics.refusedReads.Add(float64(len(reads)))
	why := cmp.Or(round.Err, ErrBehind)
	if round.consistency == Linearizable { // another replica needs no network for the rest
		why = r.refusal(why)
	}
	for _, read := range reads {
		read.Answer(nil, why)
	}
	deliver(reads)
}

// forwardKeys has helpers answer reads, and returns those that none did.
func (r *Replica) forwardKeys(round Round, reads []KeyRead) []KeyRead {
	r.metrics.forwardedReads.Add(float64(len(reads)))
	r.askHelpers(r.life, round, true, func(ctx context.Context, helper peer.Address) bool {
		reads = r.passKeys(ctx, helper, round.Index, reads)
		return len(reads) == 0
	})
	return reads
}

// passKeys offers reads to one helper for as long as it answers, and returns the rest.
func (r *Replica) passKeys(ctx context.Context, helper peer.Address, index uint64, reads []KeyRead) []KeyRead {
	for answered := 1; answered > 0 && len(reads) > 0; reads = reads[answered:] {
		answered = r.offerKeys(ctx, helper, index, reads)
		deliver(reads[:answered])
	}
	return reads
}

// offerKeys makes one call to a helper, and returns how many of the first reads that answered.
func (r *Replica) offerKeys(ctx context.Context, helper peer.Address, index uint64, reads []KeyRead) int {
	commands := make([]state.Command, len(reads))
	for i, read := range reads {
		var err error
		if commands[i], err = state.Request(read.Request()); err != nil {
			return 0
		}
	}
	header := binary.BigEndian.AppendUint64(nil, index)
	reply, err := r.network.Call(ctx, helper, peer.CallReadKeys, appendList(header, commands))
	if errors.Is(err, peer.ErrNotSent) {
		// A helper of an earlier version takes only one read at a time.
		reply, err = r.network.Call(ctx, helper, peer.CallRead, append(header, commands[0]...))
		reply = appendList(nil, [][]byte{reply})
	}
	if err != nil {
		return 0
	}
	results, err := splitList[[]byte](reply)
	if err != nil || len(results) > len(reads) {
		return 0
	}
	for i, encoded := range results {
		var result state.Result
		err := result.UnmarshalBinary(encoded)
		answer, ok := result.Reply.(*pb.RangeResponse)
		if err != nil || !ok && result.Err == nil {
			return i
		}
		reads[i].Answer(answer, result.Err)
	}
	return len(results)
}

// serveKeyReads is serveRead for a list of reads. It answers at least the first.
func (r *Replica) serveKeyReads(ctx context.Context, body []byte) ([]byte, error) {
	list, err := r.reachIndexIn(ctx, body)
	if err != nil {
		return nil, err
	}
	commands, err := splitList[state.Command](list)
	if err != nil {
		return nil, err
	}
	view := r.PinLocal()
	defer view.Release()
	replies, err := answerList(ctx, view, commands)
	if !r.sound() {
		return nil, ErrBehind
	}
	return replies, err
}

var errNotKeyRead = errors.New("not a read of one key")

func answerList(ctx context.Context, view *backend.View, commands []state.Command) ([]byte, error) {
	scratch := keyReplies.Get().(*state.KeyReply)
	defer keyReplies.Put(scratch)
	var results [][]byte
	for size := 0; size < keyRepliesBytes && len(results) < len(commands); {
		if ctx.Err() != nil { // the disk is slow, and the asker has moved on
			return nil, ErrBehind
		}
		c, request, err := commands[len(results)].Decode()
		one, ok := request.(*pb.RangeRequest)
		if err != nil || !ok || len(one.RangeEnd) > 0 {
			return nil, errNotKeyRead
		}
		var result state.Result
		if reply, err := scratch.Query(view, c, one); err == nil {
			result.Reply = reply
		} else {
			result.Err = AsStatus(err)
		}
		encoded, err := result.AppendBinary(nil)
		if err != nil {
			return nil, err
		}
		results, size = append(results, encoded), size+len(encoded)
	}
	return appendList(nil, results), nil
}
