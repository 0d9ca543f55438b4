package read

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// MaxHops is how many helpers a read is offered to before it pauses.
	MaxHops = 3
	// maxForwarding bounds the calls that are out with helpers, each of which holds
	// a goroutine. Past it, clients do better to go there themselves.
	maxForwarding = 4096
)

// A job is reads that go the same way: one request of any kind, or a share of a round's one-key reads.
type job interface {
	// unanswered counts the reads that still wait. The other methods act on those.
	unanswered() int
	// small reports whether they are held to the 500 ms.
	small() bool
	// lookUp answers from this replica's file.
	lookUp(ctx context.Context, deadline time.Time)
	// ask has a helper answer at or above index, if it will. take, unless it is nil, makes that the job's answer.
	// A job that is not small may be asked of several at once, and none of those calls may change it.
	ask(ctx context.Context, helper peer.Address, index uint64) (take func())
	refuse(why error)
}

// finish answers reads whose round is over: from the file if it has the round's
// index, or else through a helper. If neither works in time, it refuses them.
func (r *Reader) finish(ctx context.Context, round Round, j job) {
	if round.Err == nil && (round.cold || round.outside || !round.Here && !r.soonReaches(ctx, round, j)) {
		r.forward(ctx, round, j)
	}
	r.conclude(ctx, round, j)
}

// conclude is finish without helpers.
func (r *Reader) conclude(ctx context.Context, round Round, j job) {
	if round.Err == nil && j.unanswered() > 0 && r.file.answers(round) {
		j.lookUp(ctx, round.deadline())
	}
	if j.unanswered() > 0 {
		r.refuse(j, round.arrived, r.load.Refusal(cmp.Or(round.Err, ErrBehind), j.unanswered()))
	}
}

func (r *Reader) refuse(j job, arrived time.Time, why error) {
	time.Sleep(r.load.RefusalPause(arrived))
	r.refused.Add(float64(j.unanswered()))
	j.refuse(why)
}

// soonReaches waits for the index of a large read on a voter that follows closely,
// until there is just time for a helper. That spares its link a very large reply.
func (r *Reader) soonReaches(ctx context.Context, round Round, j job) bool {
	if j.small() || r.readReplica || !r.upstream.Following() || !r.CaughtUp() || r.file.cold() {
		return false
	}
	return r.file.await(ctx, round.Index, round.left()-round.limits.hop)
}

// forward offers reads to one helper after another. The round's index goes along,
// so a helper needs no round of its own. It gives up when time runs out, or once
// this replica can answer by itself.
func (r *Reader) forward(ctx context.Context, round Round, j job) {
	r.forwarded.Add(float64(j.unanswered()))
	defer r.forwarding.Add(-1)
	if r.forwarding.Add(1) > maxForwarding {
		return
	}
	// A helper can use up the time before it goes silent. It was given up for a better one, so that one is still asked.
	dropped := false
	for hop, turn := 0, r.turn.Add(1); ctx.Err() == nil && (round.left() > 0 || dropped && hop < MaxHops); hop++ {
		if helper, ok := r.upstream.Helper(turn, hop%MaxHops); ok && (round.left() > 0 || dropped && !r.network.Halting(helper)) {
			dropped = r.offer(ctx, round, j, helper, turn, hop%MaxHops) && !j.small()
		}
		if j.unanswered() == 0 {
			return
		}
		// When all have failed, perhaps all are behind, as just after a large
		// write. Or the connections to them are only now coming back.
		exhausted := hop%MaxHops == MaxHops-1
		if (exhausted || !round.cold) && r.file.answers(round) {
			return
		}
		if exhausted && wait.Sleep(ctx, helperPause) && r.file.answers(round) {
			return
		}
	}
}

// offer waits for a helper for as long as it is heard, unless the reads are small. It reports whether it stopped waiting.
func (r *Reader) offer(ctx context.Context, round Round, j job, helper peer.Address, turn uint64, hop int) (gaveUp bool) {
	var cancel context.CancelFunc
	limit := min(round.limits.hop, round.left())
	_, areRiders := j.(*carriage)
	switch q, isQuery := j.(*query); {
	case areRiders:
		ctx, cancel = context.WithCancel(ctx)
		defer cancel()
		r.onReaching(ctx, round, longestRide, cancel)
		return r.offerPatiently(ctx, j, round.Index, helper, r.helpers(turn, hop+1)...)
	case !j.small():
		return r.offerPatiently(ctx, j, round.Index, helper, r.helpers(turn, hop+1)...)
	case isQuery && q.mayGrow(): // another helper would only send the same large reply behind this one
		ctx, cancel = context.WithCancel(ctx)
		defer cancel()
		defer time.AfterFunc(limit, func() {
			if q.small() {
				cancel()
			}
		}).Stop()
		return r.offerPatiently(ctx, j, round.Index, helper, r.helpers(turn, hop+1)...)
	}
	ctx, cancel = context.WithTimeout(ctx, limit)
	defer cancel()
	r.onReaching(ctx, round, limit, cancel)
	return offerOnce(ctx, j, round.Index, helper)
}

// onReaching calls reached if this replica becomes able to answer the round within limit.
// When the machines are busy, a helper may be further behind than this replica.
func (r *Reader) onReaching(ctx context.Context, round Round, limit time.Duration, reached func()) {
	if round.cold || round.outside {
		return
	}
	go func() {
		if r.file.await(ctx, round.Index, limit) {
			reached()
		}
	}()
}

func offerOnce(ctx context.Context, j job, index uint64, helper peer.Address) (gaveUp bool) {
	if take := j.ask(ctx, helper, index); take != nil {
		take()
	}
	return ctx.Err() != nil
}

// helpers returns those that a read of this turn is offered to, from a hop on.
func (r *Reader) helpers(turn uint64, hop int) (helpers []peer.Address) {
	for ; hop < MaxHops; hop++ {
		if helper, ok := r.upstream.Helper(turn, hop); ok && !slices.Contains(helpers, helper) {
			helpers = append(helpers, helper)
		}
	}
	return helpers
}

// offerPatiently ends a call of any length whose helper goes silent, in time to ask another or to refuse.
// If the helper and all who would be asked next are halting, there is no better one, and it is waited for.
func (r *Reader) offerPatiently(ctx context.Context, j job, index uint64, helper peer.Address, next ...peer.Address) (gaveUp bool) {
	if r.network.Halting(helper) && !slices.ContainsFunc(next, func(other peer.Address) bool { return !r.network.Halting(other) }) {
		r.hedge(ctx, j, index, slices.Insert(slices.DeleteFunc(next, func(other peer.Address) bool { return other == helper }), 0, helper))
		return ctx.Err() != nil
	}
	ctx, cancel := r.network.WhileHeard(ctx, helper, r.patience())
	defer cancel()
	return offerOnce(ctx, j, index, helper)
}

func (r *Reader) patience() peer.SilenceLimits {
	l := limitsAt(r.upstream.RoundTrip())
	return peer.SilenceLimits{Short: l.hop, Long: l.answer}
}

// hedge asks the next helper whenever one goes silent, gives none of them up, and takes the first answer.
func (r *Reader) hedge(ctx context.Context, j job, index uint64, helpers []peer.Address) {
	ctx, cancel := context.WithCancel(ctx)
	answers, silences := make(chan func(), len(helpers)), make(chan struct{}, len(helpers))
	var (
		calls sync.WaitGroup
		take  func()
	)
	silences <- struct{}{}
	for asked, ended := 0, 0; take == nil && (asked == 0 || ended < asked); {
		select {
		case take = <-answers:
			ended++
		case <-silences:
			if asked < len(helpers) {
				helper := helpers[asked]
				asked++
				calls.Go(func() {
					defer r.network.OnSilence(helper, r.patience(), func() { silences <- struct{}{} })()
					answers <- j.ask(ctx, helper, index)
				})
			}
		}
	}
	cancel()
	if calls.Wait(); take != nil {
		take()
	}
}
