package read

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/workers"
)

// keysInShare is how many of a round's reads share a goroutine, and a call to a
// helper. Each looks a key up, perhaps on disk, and writes to a socket.
const keysInShare = 64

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

// A prefetcher is a KeyRead that can ask the processor for the memory that its answer will touch.
type prefetcher interface{ Prefetch() }

// ReadKey is Read for a KeyRead. It never blocks.
func (r *Reader) ReadKey(pace batch.Pace, consistency Consistency, read KeyRead) {
	if outside := r.file.lacksKeys(read); outside || consistency == Linearizable {
		r.rounds.Add(pace, waiter{key: read, outside: outside})
	} else {
		r.local.Add(pace, read)
	}
}

// quickValue is the largest value that AnswerNow copies.
const quickValue = 64 << 10

// AnswerNow answers a serializable read on the caller's goroutine, if that takes
// only microseconds: the file is current, and the value is in memory and not large.
// Otherwise it reports false, and the read needs ReadKey.
func (r *Reader) AnswerNow(read KeyRead) bool {
	view, holds := r.pinHighWater()
	s := sitAt(view)
	defer s.end()
	if !holds || r.file.lacksKeys(read) {
		return false
	}
	c, request := read.Request()
	reply, err := s.reply.Query(view.InMemory(), c, request)
	if err != nil || len(reply.Kvs) > 0 && len(reply.Kvs[0].Value) > quickValue {
		return false
	}
	read.Answer(reply, nil)
	read.Deliver()
	return true
}

// runLocal answers serializable reads, or passes them on to a round.
func (r *Reader) runLocal(reads []KeyRead, info batch.Info) {
	if !r.holdsHighWater() {
		r.promote(reads, info)
		return
	}
	r.inShares(reads, func(share []KeyRead) {
		keys := keyReads{reader: r, reads: share, serializable: true}
		keys.lookUp(r.life, info.Opened.Add(answerLimit))
		if len(keys.reads) > 0 {
			r.promote(keys.reads, info)
		}
	})
}

// promote makes serializable reads linearizable, if there is still time.
func (r *Reader) promote(reads []KeyRead, info batch.Info) {
	if time.Since(info.Opened) > localLimit {
		r.refuse(&keyReads{reads: reads}, info.Opened, ErrBehind)
		return
	}
	waiters := make([]waiter, len(reads))
	for i, read := range reads {
		waiters[i].key = read
	}
	r.rounds.Add(info.Pace, waiters...)
}

// inShares calls answer for each share of the reads, side by side, and returns when all calls have.
func (r *Reader) inShares(reads []KeyRead, answer func([]KeyRead)) {
	var others sync.WaitGroup
	for ; len(reads) > keysInShare; reads = reads[keysInShare:] {
		share := reads[:keysInShare]
		others.Add(1)
		r.sharers.Start(workers.Func(func() {
			defer others.Done()
			answer(share)
		}))
	}
	answer(reads)
	others.Wait()
}

// keyReads is the job of a share of one-key reads.
type keyReads struct {
	reader *Reader
	reads  []KeyRead // unanswered
	// serializable is set if the reads have had no round, so that none may be denied.
	serializable bool
}

func (k *keyReads) unanswered() int { return len(k.reads) }

func (*keyReads) small() bool { return true }

// deliver sends the answers of the first n reads.
func (k *keyReads) deliver(n int) {
	for _, read := range k.reads[:n] {
		read.Deliver()
	}
	k.reads = k.reads[n:]
}

func (k *keyReads) refuse(why error) {
	for _, read := range k.reads {
		read.Answer(nil, why)
	}
	k.deliver(len(k.reads))
}

// lookUp answers what is in memory first. For the rest it does not wait past the deadline for a slow disk.
func (k *keyReads) lookUp(_ context.Context, deadline time.Time) {
	file := &k.reader.file
	onDisk := file.cold() && !k.reader.coldReads.quick.Load() || k.answerFromMemory()
	switch {
	case len(k.reads) == 0:
	case onDisk:
		apart := *k
		k.reads = k.reader.coldReads.await(k.reads, deadline, func(reads []KeyRead) {
			apart.reads = reads
			apart.answerFromFile(deadline)
		})
	default:
		k.answerFromFile(deadline)
	}
}

// answerFromMemory reports whether any read is left because its data is on the disk.
func (k *keyReads) answerFromMemory() (onDisk bool) {
	for _, read := range k.reads {
		if p, ok := read.(prefetcher); ok {
			p.Prefetch()
		}
	}
	s := sitAt(k.reader.file.pin())
	s.lookAhead(len(k.reads), func(i int) []byte {
		_, request := k.reads[i].Request()
		return request.Key
	})
	k.answerEach(s, func(read KeyRead) bool {
		c, request := read.Request()
		reply, err := s.reply.Query(&s.glance, c, request)
		if err != nil || len(reply.Kvs) > 0 && len(reply.Kvs[0].Value) > largestKeyRead {
			onDisk = onDisk || errors.Is(err, backend.ErrOnDisk)
			return false
		}
		read.Answer(reply, nil)
		return true
	})
	return onDisk
}

// answerFromFile stops at the deadline if the disk has become slow.
func (k *keyReads) answerFromFile(deadline time.Time) {
	s := sitAt(k.reader.file.pin())
	k.answerEach(s, func(read KeyRead) bool {
		if time.Until(deadline) <= 0 && k.reader.file.cold() {
			return false
		}
		if divert(s.view, read, deadline) {
			return true
		}
		c, request := read.Request()
		reply, err := s.reply.Query(s.view, c, request)
		if k.serializable && Provisional(err) {
			return false
		}
		read.Answer(reply, err)
		return true
	})
}

// answerEach tries each read, ends the sitting, and delivers those for which try reports an answer.
func (k *keyReads) answerEach(s *sitting, try func(KeyRead) bool) {
	answered := 0
	for i, read := range k.reads {
		if try(read) {
			k.reads[answered], k.reads[i] = read, k.reads[answered]
			answered++
		}
	}
	s.end()
	k.deliver(answered)
}

// ask takes its answers at once, since only a job that is not small is with several helpers at a time.
func (k *keyReads) ask(ctx context.Context, helper peer.Address, index uint64) (take func()) {
	k.offer(ctx, helper, index)
	return nil
}

// offer stays with one helper for as long as it answers.
func (k *keyReads) offer(ctx context.Context, helper peer.Address, index uint64) {
	for answered := 1; answered > 0 && len(k.reads) > 0; k.deliver(answered) {
		answered = k.call(ctx, helper, index)
	}
}

// call makes one call to a helper, and returns how many of the first reads that answered.
func (k *keyReads) call(ctx context.Context, helper peer.Address, index uint64) int {
	results, err := k.reader.askEach(ctx, helper, index, len(k.reads), func(i int) (state.Credential, proto.Message) { return k.reads[i].Request() })
	if err != nil {
		return 0
	}
	for i, encoded := range results {
		result, decoded := k.reader.accept(encoded, index)
		answer, ok := result.Reply.(*pb.RangeResponse)
		if !decoded || !ok && result.Err == nil {
			return i
		}
		k.reads[i].Answer(answer, result.Err)
	}
	return len(results)
}

var errTooManyAnswers = errors.New("a helper gave more answers than it was asked for")

// askEach makes one call to a helper for n reads, and returns the encoded results of the first ones.
func (r *Reader) askEach(ctx context.Context, helper peer.Address, index uint64, n int, request func(int) (state.Credential, proto.Message)) (_ [][]byte, err error) {
	commands := make([]state.Command, n)
	for i := range commands {
		if commands[i], err = state.Request(request(i)); err != nil {
			return nil, err
		}
	}
	reply, err := r.network.Call(ctx, helper, peer.CallReadKeys, peer.AppendList(binary.BigEndian.AppendUint64(nil, index), commands))
	if err != nil {
		return nil, err
	}
	results, err := peer.SplitList[[]byte](reply)
	if len(results) > n {
		return nil, errTooManyAnswers
	}
	return results, err
}
