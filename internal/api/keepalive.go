package api

import (
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lease"
	"github.com/swapline/swapline/internal/pump"
	"github.com/swapline/swapline/internal/replica"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// maxUnanswered keep-alives stop a stream from being read.
	maxUnanswered = 4096
	// Past freeUnanswered, each takes keepAliveBytes of its connection's memory.
	freeUnanswered = 128
	keepAliveBytes = 128
	// renewalRounds failed read rounds outlast an election, which must not end every stream.
	renewalRounds = 5
	// checkedTogether keep-alives share a read round, where each needs a read.
	checkedTogether = 256
	// leastPatience is how long a keep-alive is tried before its stream ends, though the replica seems cut off.
	// Only etcd's Go client is told sooner. It hides the error, and pauses for half a second before it moves.
	leastPatience = time.Second
)

// A standing says what a stream's keep-alives take to the log, which has the last word on them.
type standing = int32

const (
	unseen    standing = iota
	doubted            // nothing yet: this replica's file refuses the client, and a stranger must not fill the log
	anonymous          // no credential, since the file has authentication off
	vouched            // the client's credential
)

// A keepAliveStream sends each keep-alive to the log as it arrives, so that none
// waits for another's answer. It gives the answers in order. Only for etcd's Go
// client, which matches them by ID and cannot see their order, does it set any aside.
type keepAliveStream struct {
	*server
	stream   pb.Lease_LeaseKeepAliveServer
	call     *rpc.Stream
	standing atomic.Int32
	asked    pump.Queue[*keepAlive]
	aside    aside

	sending sync.Mutex
	gone    map[int64]time.Time // by lease: when a TTL of 0 was sent, while keep-alives from before then may wait
}

// A keepAlive is one request. The rest is set once done is.
type keepAlive struct {
	id            int64
	came          time.Time
	done          sync.WaitGroup
	ttl, revision int64
	err           error
	// retried is set once the log has left it unsettled a second time, while the stream's client could renew.
	retried bool
	charged bool // set from the start
}

func (s leaseService) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	k := &keepAliveStream{server: s.server, stream: stream, call: rpc.StreamOf(stream.Context())}
	k.asked.Init(func(asked []*keepAlive) {
		k.endOn(k.answer(asked))
		k.forgetGoneBefore(asked[len(asked)-1].came)
		for _, one := range asked {
			if one.charged {
				k.call.Account().Add(-keepAliveBytes)
			}
		}
	})
	k.aside.leases.Init(func(ids []int64) { k.endOn(k.answerAside(ids)) })
	return s.streams.park(k.call, k.receive, k.drain)
}

func (k *keepAliveStream) endOn(err error) {
	if err != nil {
		k.call.End(replica.AsStatus(err))
	}
}

func (k *keepAliveStream) drain() {
	k.asked.Wait()
	k.aside.leases.Wait()
}

func (k *keepAliveStream) receive() error {
	request, err := k.stream.Recv()
	if errors.Is(err, io.EOF) {
		k.drain()
		k.call.End(nil)
		return nil
	}
	if err == nil {
		charged := k.awaitRoom()
		one := &keepAlive{id: request.ID, came: time.Now(), charged: charged}
		k.begin(one)
		k.asked.Push(one)
	}
	return err
}

// awaitRoom waits until the stream may hold one more keep-alive, and reports whether it has paid for that.
func (k *keepAliveStream) awaitRoom() (charged bool) {
	k.asked.WaitBelow(maxUnanswered)
	if k.asked.Len() >= freeUnanswered && k.call.Account().Try(keepAliveBytes) {
		return true
	}
	k.asked.WaitBelow(freeUnanswered)
	return false
}

// begin sends a keep-alive to the log, or else leaves it unsettled.
func (k *keepAliveStream) begin(one *keepAlive) {
	if k.standing.Load() == unseen {
		k.standing.Store(k.firstImpression(one.id))
	}
	one.ttl, one.err = state.Unsettled, nil
	var credential state.Credential
	switch k.standing.Load() {
	case vouched:
		credential = k.credentialOf(k.call)
	case doubted:
		return
	}
	one.done.Add(1)
	k.replica.Renewer().Renew(k.caller(), []state.KeepAlive{{ID: one.id, Credential: credential}}, func(ttls []int64, revision int64, err error) {
		if err == nil {
			one.ttl, one.revision = ttls[0], revision
		} else {
			one.err = err
		}
		one.done.Done()
	})
}

func (k *keepAliveStream) caller() lease.Caller {
	if fromGoClient(k.call) {
		return lease.Caller{Pace: paceOf(k.call)}
	}
	return lease.Caller{Pace: paceOf(k.call), Patience: leastPatience}
}

// firstImpression goes by this replica's file, however old that is. It needs no peer and no applier.
func (k *keepAliveStream) firstImpression(id int64) standing {
	view := k.replica.PinLocal()
	defer view.Release()
	enabled, err := auth.Enabled(view)
	if err != nil || view.Mark().Index == 0 {
		return doubted
	} else if !enabled {
		return anonymous
	}
	if _, err := state.Query(k.stream.Context(), view, k.credentialOf(k.call), &pb.LeaseKeepAliveRequest{ID: id}); err != nil {
		return doubted
	}
	return vouched
}

// answer answers up to the first keep-alive that the client may not make.
func (k *keepAliveStream) answer(asked []*keepAlive) error {
	for ; len(asked) > 0; asked = asked[1:] {
		next := asked[0]
		if next.done.Wait(); next.err == nil && k.aside.join(next.id) {
			continue
		}
		if next.ttl > 0 && k.saidGoneSince(next) { // its answer may be the older of the two
			next.ttl, next.retried = state.Unsettled, false
		}
		if next.err == nil && next.ttl == state.Unsettled && !next.retried {
			next.err = k.settle(asked)
		}
		for next.err == nil && next.ttl == state.Unsettled && !fromGoClient(k.call) {
			next.err = k.retryInPlace(asked)
		}
		if next.err != nil {
			return next.err
		}
		if next.ttl == state.Unsettled {
			k.aside.add(next.id)
		} else if err := k.send(next.id, next.ttl, next.revision); err != nil {
			return err
		}
	}
	return nil
}

// saidGoneSince reports whether the stream has sent a TTL of 0 for a keep-alive's lease since that keep-alive came.
func (k *keepAliveStream) saidGoneSince(one *keepAlive) bool {
	k.sending.Lock()
	defer k.sending.Unlock()
	return one.came.Before(k.gone[one.id])
}

func (k *keepAliveStream) forgetGoneBefore(oldest time.Time) {
	k.sending.Lock()
	defer k.sending.Unlock()
	maps.DeleteFunc(k.gone, func(_ int64, at time.Time) bool { return at.Before(oldest) })
}

// send gives an answer that the log gave at a revision.
func (k *keepAliveStream) send(id, ttl, revision int64) error {
	k.sending.Lock()
	defer k.sending.Unlock()
	// The log's revision may put this replica behind what it has shown. Only the end of a lease is
	// worth that, or a start, after which it does not know what it has shown.
	known := k.reads.CaughtUp()
	if present := k.reads.Revision(); ttl > 0 && known || present > revision {
		revision = present
	}
	if ttl == 0 {
		if k.gone == nil {
			k.gone = map[int64]time.Time{}
		}
		k.gone[id] = time.Now()
	}
	return k.stream.Send(&pb.LeaseKeepAliveResponse{Header: k.header(revision), ID: id, TTL: ttl})
}

// settle renews the first keep-alive again, or says why not. It renews the unsettled ones after it too, as far as it can.
func (k *keepAliveStream) settle(asked []*keepAlive) error {
	if err := k.stream.Context().Err(); err != nil {
		return err
	}
	asked = unsettledOf(asked)
	credential := k.credentialOf(k.call)
	switch k.check(credential, asked[:1]); {
	case asked[0].err == nil:
		k.standing.Store(vouched)
	case errors.Is(asked[0].err, lease.ErrCannotRenew) && k.standing.Load() != doubted:
		asked[0].err = nil // the read may have waited behind a long command, and the log has the last word
	default:
		return asked[0].err
	}
	return k.renew(credential, asked)
}

// retryInPlace renews the unsettled keep-alives after a pause. A read that is refused meanwhile does not end the stream.
func (k *keepAliveStream) retryInPlace(asked []*keepAlive) error {
	if !wait.Sleep(k.stream.Context(), asidePause) {
		return k.stream.Context().Err()
	}
	credential := k.credentialOf(k.call)
	if err := k.renew(credential, unsettledOf(asked)); err != nil || asked[0].ttl != state.Unsettled {
		return err
	}
	if err := k.firstDenial(credential, []*keepAlive{{id: asked[0].id}}); err != nil {
		return err
	}
	// A read can find the lease gone while the leader, which is slower than its followers, is still ending it.
	reply, err := k.reads.ReadAfter(k.stream.Context(), k.reads.AwaitRound(paceOf(k.call)), credential, &pb.LeaseTimeToLiveRequest{ID: asked[0].id})
	if found, ok := reply.(*pb.LeaseTimeToLiveResponse); err == nil && ok && found.TTL < 0 {
		asked[0].ttl, asked[0].revision = 0, found.GetHeader().GetRevision()
	}
	return nil
}

func unsettledOf(asked []*keepAlive) []*keepAlive {
	return slices.DeleteFunc(slices.Clone(asked), func(one *keepAlive) bool {
		one.done.Wait()
		return one.ttl != state.Unsettled || one.err != nil
	})
}

func (k *keepAliveStream) renew(credential state.Credential, asked []*keepAlive) error {
	all := make([]state.KeepAlive, len(asked))
	for i, one := range asked {
		all[i] = state.KeepAlive{ID: one.id, Credential: credential}
	}
	ttls, revision, err := k.replica.Renewer().Await(k.caller(), all)
	if err != nil {
		return lease.ErrCannotRenew
	}
	for i, one := range asked {
		one.ttl, one.revision, one.retried = ttls[i], revision, true
	}
	return nil
}

// check sets the error of each keep-alive that the client may not make. It is a
// linearizable read, since this replica's file may lack a grant or a revocation.
func (k *keepAliveStream) check(credential state.Credential, asked []*keepAlive) {
	round := k.reads.AwaitRound(paceOf(k.call))
	for tries := 1; round.Err != nil && tries < renewalRounds; tries++ {
		round = k.reads.AwaitRound(paceOf(k.call))
	}
	var reads sync.WaitGroup
	for _, one := range asked {
		reads.Go(func() {
			if _, one.err = k.reads.ReadAfter(k.stream.Context(), round, credential, &pb.LeaseKeepAliveRequest{ID: one.id}); refused(one.err) {
				one.err = lease.ErrCannotRenew
			}
		})
	}
	reads.Wait()
}
