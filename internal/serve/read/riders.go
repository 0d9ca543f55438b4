package read

// Small lists and the checks of new watches come by the thousand to a replica that has been away. They wait
// for a round together, and while the file lags they share calls to a helper, as reads of one key do.

import (
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
)

// ridersInCall is how many small lists a helper's reply has room for.
const ridersInCall = keyRepliesBytes / state.SmallListBytes

// A rider is a read that may be small. Exactly one of settle and proceed is called, and neither blocks.
type rider interface {
	request() (state.Credential, proto.Message)
	// settle takes a helper's answer, or a refusal.
	settle(state.Result)
	// proceed has the read go on alone. It is Serializable if the file holds its round's index.
	proceed(Consistency)
}

// A List is a range in key order. It has no goroutine until it has work to do.
type List interface {
	KeyRead
	// Proceed may take the place of Answer and Deliver, and must not block. The list then goes on as a Scan of that consistency.
	Proceed(Consistency)
}

// ReadList takes a list through its round, if it needs one. It never blocks.
func (r *Reader) ReadList(pace batch.Pace, consistency Consistency, list List) {
	if outside := r.file.lacksKeys(list); !outside && consistency == Serializable && r.holdsHighWater() {
		list.Proceed(Serializable)
	} else {
		r.rounds.Add(pace, waiter{rider: listRider{list}, outside: outside})
	}
}

// AnswerSmall answers a serializable list on the caller's goroutine, in one message and with no claim on memory.
// It reports false if the list needs a Scan: it is not small, or the file may not decide it.
func (r *Reader) AnswerSmall(list KeyRead) bool {
	view, holds := r.pinHighWater()
	s := sitAt(view)
	defer s.end()
	if !holds || r.file.lacksKeys(list) {
		return false
	}
	c, request := list.Request()
	reply, err := s.reply.List(view, c, request)
	if err != nil {
		return false
	}
	list.Answer(reply, nil)
	list.Deliver()
	return true
}

type listRider struct{ List }

func (l listRider) request() (state.Credential, proto.Message) { return l.Request() }

func (l listRider) proceed(c Consistency) { l.Proceed(c) }

func (l listRider) settle(result state.Result) {
	reply, ok := result.Reply.(*pb.RangeResponse)
	if !ok && result.Err == nil {
		l.Proceed(Linearizable)
		return
	}
	l.Answer(reply, result.Err)
	l.Deliver()
}

// A queryRider is a query whose goroutine waits for the ride.
type queryRider struct {
	*query
	over chan Consistency
}

func (q queryRider) request() (state.Credential, proto.Message) { return q.credential, q.query.request }

func (q queryRider) proceed(c Consistency) { q.over <- c }

func (q queryRider) settle(result state.Result) {
	q.answer(result)
	close(q.over)
}

// ride answers a linearizable query whose reply is known to be small.
func (r *Reader) ride(ctx context.Context, q *query) {
	rider := queryRider{q, make(chan Consistency, 1)}
	r.rounds.Add(batch.Prompt, waiter{rider: rider, outside: r.file.lacks(q.request)})
	if consistency, alone := <-rider.over; alone {
		_, _ = r.run(ctx, q, consistency) // q has the outcome
	}
}

// carry finishes a round for its riders. It does not wait for them, which would space out later rounds.
func (r *Reader) carry(round Round, riders []rider) {
	if round.Here && !round.cold {
		(&carriage{riders: riders}).lookUp(r.life, round.deadline())
		return
	}
	for share := range slices.Chunk(riders, ridersInCall) {
		c := &carriage{reader: r, riders: share}
		if !r.rides.Enter() {
			c.refuse(ErrBehind)
			continue
		}
		go func() {
			defer r.rides.Leave()
			ctx, cancel := context.WithTimeout(r.life, longestRide)
			defer cancel()
			if round.Err == nil {
				r.forward(ctx, round, c)
			}
			r.conclude(ctx, round, c)
		}()
	}
}

// A carriage is the job of the riders that share a call.
type carriage struct {
	reader *Reader
	riders []rider // unanswered
}

func (c *carriage) unanswered() int { return len(c.riders) }

func (*carriage) small() bool { return false }

func (c *carriage) lookUp(context.Context, time.Time) {
	for _, rider := range c.riders {
		rider.proceed(Serializable)
	}
	c.riders = nil
}

func (c *carriage) refuse(why error) {
	for _, rider := range c.riders {
		rider.settle(state.Result{Err: why})
	}
	c.riders = nil
}

func (c *carriage) ask(ctx context.Context, helper peer.Address, index uint64) (take func()) {
	results, err := c.reader.askEach(ctx, helper, index, len(c.riders), func(i int) (state.Credential, proto.Message) { return c.riders[i].request() })
	if err != nil {
		return nil
	}
	return func() {
		for i, encoded := range results {
			if result, ok := c.reader.accept(encoded, index); ok {
				c.riders[i].settle(result)
			} else {
				c.riders[i].proceed(Linearizable)
			}
		}
		c.riders = c.riders[len(results):]
	}
}
