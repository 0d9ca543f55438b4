package leasing

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/leader"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/serve/lease"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/state"
)

// mostAsked is how many leases a replica asks the leader about at a time. It refuses calls past that.
const mostAsked = 1 << 14

// TTLs answers LeaseTimeToLive. All but the time left is an ordinary read. For that, calls share a batch,
// which is one call to the next hop, and at the leader one call to each member.
type TTLs struct {
	life            context.Context
	store           *store.Store
	leader          *leader.Caller
	reads           *read.Reader
	migration       Migration
	left            *TimeLeft
	electionTimeout time.Duration

	batches *batch.Batcher[pendingQuestion]
	room    *semaphore.Weighted
	singles singleCalls
}

// A pendingQuestion waits for its batch.
type pendingQuestion struct {
	question
	answered chan<- answer
}

type answer struct {
	times []time.Duration
	err   error
}

func newTTLs(life context.Context, o Options, left *TimeLeft) *TTLs {
	t := &TTLs{
		life: life, store: o.Store, leader: o.Leader, reads: o.Reads, migration: o.Migration, left: left,
		electionTimeout: o.ElectionTimeout,
		room:            semaphore.NewWeighted(mostAsked),
		singles:         newSingleCalls(),
	}
	t.batches = batch.New(batch.Spacing{Prompt: questionSpacing}, t.answerBatch)
	return t
}

// Run returns once ctx has ended and every call has been answered.
func (t *TTLs) Run(ctx context.Context) {
	<-ctx.Done()
	t.batches.Wait()
}

// TimeToLive answers a client. The lease's keys are charged to the claim of ctx.
func (t *TTLs) TimeToLive(
	ctx context.Context, c state.Credential, req *pb.LeaseTimeToLiveRequest,
) (proto.Message, error) {
	forwarded, taken, err := t.migration.Forward(ctx, c, req)
	if taken {
		return forwarded, err
	}
	return t.timeToLive(ctx, c, req)
}

func (t *TTLs) timeToLive(
	ctx context.Context, c state.Credential, req *pb.LeaseTimeToLiveRequest,
) (proto.Message, error) {
	for isRepeat := false; ; isRepeat = true {
		// The read comes first, so that neither a stranger nor an unknown lease costs the leader anything.
		message, err := t.reads.Read(ctx, c, req, read.Linearizable)
		reply, ok := message.(*pb.LeaseTimeToLiveResponse)
		if !ok || reply.GrantedTTL == 0 {
			return message, err
		}
		times, err := t.ask(ctx, question{ids: []int64{req.ID}, index: t.reads.Index()})
		if err != nil {
			return nil, err
		}
		if times[0] == lease.Ended && !isRepeat {
			continue // it has ended since the read, which the next one will show
		}
		reply.TTL = min(reply.GrantedTTL, int64(times[0]/time.Second))
		return reply, nil
	}
}

// ServeBatch answers [peer.CallTimesToLive].
func (t *TTLs) ServeBatch(ctx context.Context, body []byte) ([]byte, error) {
	q, err := decodeQuestion(body)
	if err != nil {
		return nil, err
	}
	times, err := t.ask(ctx, q)
	return encodeTimes(times), err
}

// ask adds a question to the next batch, and waits for its answer.
func (t *TTLs) ask(ctx context.Context, q question) ([]time.Duration, error) {
	if t.life.Err() != nil {
		return nil, rpctypes.ErrGRPCStopped
	}
	if !t.room.TryAcquire(int64(len(q.ids))) {
		return nil, refusal.TooMany(refusal.LeaseQueries)
	}
	answered := make(chan answer, 1)
	t.batches.Add(batch.Prompt, pendingQuestion{q, answered})
	select {
	case a := <-answered:
		return a.times, a.err
	case <-ctx.Done():
		return nil, route.ErrUnknown
	}
}

func (t *TTLs) answerBatch(pending []pendingQuestion, _ batch.Info) {
	var merged question
	places := make(map[int64]int, len(pending))
	for _, p := range pending {
		merged.index = max(merged.index, p.index)
		for _, id := range p.ids {
			if _, known := places[id]; !known {
				places[id] = len(merged.ids)
				merged.ids = append(merged.ids, id)
			}
		}
	}
	times, err := t.askLeader(merged)
	for _, p := range pending {
		a := answer{err: err}
		if err == nil {
			for _, id := range p.ids {
				a.times = append(a.times, times[places[id]])
			}
		}
		t.room.Release(int64(len(p.ids)))
		p.answered <- a
	}
}

func (t *TTLs) askLeader(q question) ([]time.Duration, error) {
	commitTime := t.leader.CommitTime()
	ctx, cancel := context.WithTimeout(t.life, questionElections*t.electionTimeout+commitTime)
	defer cancel()
	times, err := route.Ask(ctx, t.leader.Forwarder, route.Query[[]time.Duration]{
		Lane:    t.leader.TimesToLive,
		Timeout: leaderTimeout,
		Work:    commitTime,
		Here: func(ctx context.Context) ([]time.Duration, error) {
			times, err := t.left.settle(ctx, q)
			if ctx.Err() != nil || !t.leader.Leading() { // then the next leader's timers may have been left out
				return nil, raftnode.ErrNotLeader
			}
			return times, err
		},
		There: func(ctx context.Context, to peer.Address) ([]time.Duration, error) {
			if t.store.Version() < compat.Sixth {
				return t.askOneByOne(ctx, to, q)
			}
			body := append(t.leader.Header(batch.Prompt), q.encode()...)
			reply, err := t.leader.Call(ctx, to, peer.CallTimesToLive, body)
			if err != nil {
				return nil, err
			}
			return decodeTimes(reply, len(q.ids))
		},
	})
	return times, refusal.AsStatus(err)
}
