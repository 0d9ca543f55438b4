package api

import (
	"bytes"
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/state"
)

// keyRead is a call as a [read.KeyRead] that is [read.Divertible], or as a [read.List].
type keyRead struct {
	server     *server
	call       *rpc.Stream
	credential state.Credential
	request    pb.RangeRequest
	diverted   *read.Diversion
	// again is set if its refusal is kept back, for a second round.
	again bool
}

// quickRead takes a Range of one key, or a list as far as its round, without a goroutine.
func (s *server) quickRead(call *rpc.Stream, encoded []byte) bool {
	if !s.namesQuickly(call) {
		return false
	}
	k := &keyRead{server: s, call: call}
	request := &k.request
	if state.DecodeRange(bytes.Clone(encoded), request) != nil || s.limits.Validate(request) != nil || isHealthCheck(request) ||
		len(request.RangeEnd) > 0 && !state.InKeyOrder(request) {
		return false
	}
	k.credential = s.credentialOf(call) // now, while the headers are in the processor's cache
	switch decided, refusal := s.guard.QuickRead(k.credential, request); {
	case !decided:
		return false
	case refusal != nil:
		k.Answer(nil, refusal)
		k.Deliver()
	case len(request.RangeEnd) > 0:
		s.reads.ReadList(paceOf(call), consistencyOf(request.Serializable), k)
	case !request.Serializable || !call.Unhurried() || !s.reads.AnswerNow(k):
		s.reads.ReadKey(paceOf(call), consistencyOf(request.Serializable), k)
	}
	return true
}

func (k *keyRead) Request() (state.Credential, *pb.RangeRequest) { return k.credential, &k.request }

func (k *keyRead) Prefetch() {
	memory.PrefetchBytes(k.request.Key)
	memory.PrefetchString(k.credential.CommonName)
	k.call.Prefetch()
}

func (k *keyRead) Answer(reply *pb.RangeResponse, err error) {
	if reply, err = signed[*pb.RangeResponse](k.server, reply, err); k.server.wouldShun(k.call, err) {
		k.again = true
	} else if err != nil {
		if state.Denies(err) { // the log names the key
			encoded, _ := proto.Marshal(&k.request) // it was decoded
			k.call.KeepHead(encoded)
		}
		k.call.Hold(nil, err)
	} else {
		k.call.HoldEncoded((*state.RangeReply)(reply))
	}
}

func (k *keyRead) Divert(d *read.Diversion) { k.diverted = d }

func (k *keyRead) Proceed(consistency read.Consistency) {
	k.request.Serializable = consistency == read.Serializable
	k.call.Continue(func() {
		if !k.request.Serializable || !k.server.reads.AnswerSmall(k) {
			k.scan()
		}
	})
}

func (k *keyRead) Deliver() {
	switch {
	case k.diverted != nil:
		go k.scan()
	case k.again:
		go k.repeat()
	default:
		k.call.Deliver()
	}
}

func (k *keyRead) repeat() {
	var reply *pb.RangeResponse
	err := k.server.readAgain(k.call.Context(), &k.request, func(ctx context.Context) (err error) {
		if !read.IsOneKey(&k.request) {
			_, err = k.server.reads.AwaitIndex(paceOf(k.call)) // a list ends its own call, so it starts only once there is a leader
			return err
		}
		reply, err = query[*pb.RangeResponse](ctx, k.server, &k.request, read.Linearizable)
		return err
	})
	if err == nil && reply == nil {
		k.scan()
		return
	}
	k.call.Hold(reply, err)
	k.call.Deliver()
}

func (k *keyRead) scan() {
	k.call.Hold(nil, k.server.list(k.call.Context(), &k.request, k.diverted))
	k.call.Deliver()
}

// readsOneKey reports whether a request that quickRead does not take is held to the same time limit.
func readsOneKey(encoded []byte, request proto.Message) bool {
	return proto.Unmarshal(encoded, request) == nil && read.IsOneKey(request)
}
