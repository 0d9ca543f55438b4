package client

// A replica that is cut off from its peers answers probes, and holds a call for seconds. So a slow call also goes to
// the spare. A read does so once. A write goes on to one replica after another, while none gets anything done.

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/clientwire/rules"
	"github.com/swapline/swapline/internal/wait"
)

var (
	errNotSettled = status.Error(codes.Unavailable, "swapline: one copy of the write was refused, and another is in doubt")
	errNotHedged  = status.Error(codes.Unavailable, "swapline: the call was not hedged")
)

// hedgeDelay returns zero for a call that is not to be hedged.
func (c *call) hedgeDelay(l *link) time.Duration {
	if c.class != keyRead && c.class != write {
		return 0
	}
	c.conn.hedges.Earn()
	return rules.HedgeDelay(c.class == write, l.pool.state().hasSpare, l.pool.config.IdleProbe) + l.slack()
}

// A hedger sends the further copies of one round, one at a time.
type hedger struct {
	call      *call
	first     *attempt
	endFirst  context.CancelFunc
	replyType protoreflect.MessageType // taken beforehand, since the first copy may be filling the reply in
	// stop ends the hedging. It is given true if the copy under way is of no use any more.
	stop chan bool

	// These may be read once done is closed.
	done                  chan struct{}
	reply                 proto.Message
	err                   error
	inDoubt, tokenRefused bool
}

func newHedger(c *call, first *attempt, endFirst context.CancelFunc) *hedger {
	return &hedger{
		call: c, first: first, endFirst: endFirst, replyType: c.reply.ProtoReflect().Type(),
		stop: make(chan bool, 1), done: make(chan struct{}),
	}
}

func conclusive(err error) bool { return err == nil || clientwire.Settled(err) != nil }

// outcome takes that of the first copy, and returns that of the round.
func (h *hedger) outcome(err error) error {
	isWrite := h.call.class == write
	// A hedge that is under way may be all that can still answer.
	h.stop <- conclusive(err) || !isWrite && !rules.Transient(err)
	<-h.done
	h.first.tokenRefused = h.first.tokenRefused || h.tokenRefused
	switch {
	case conclusive(err):
		return err
	case h.err == nil:
		moveInto(h.call.reply, h.reply)
		if isWrite { // which has waited much longer than a read
			h.first.strikeIfStuck(rules.MostStrikes)
		} else {
			h.first.strikeIfStuck(1)
		}
		return nil
	case conclusive(h.err):
		return h.err
	case isWrite && !rules.Transient(err) && h.inDoubt && h.call.copies.inDoubt():
		return errNotSettled // the first copy's refusal says nothing of the others
	}
	return err
}

func (h *hedger) run(callers context.Context) {
	defer close(h.done)
	copies, endCopies := context.WithCancel(callers)
	defer endCopies()
	waits, endWaits := context.WithCancel(copies) // for a link, and for the next turn
	defer endWaits()
	go func() {
		if useless := <-h.stop; useless {
			endCopies()
		}
		endWaits()
	}()
	for turn := 0; ; turn++ {
		patience := rules.HedgeDelay(true, false, h.first.link.pool.config.IdleProbe)<<min(turn, 4) + h.first.link.slack()
		next := time.Now().Add(patience)
		h.err = errNotHedged
		if l, paid := h.admit(waits, turn); l != nil {
			h.send(callers, copies, l.begin(), patience)
			l.release()
			paid()
		}
		if conclusive(h.err) {
			h.endFirst()
			return
		}
		if h.call.class != write || !wait.Sleep(waits, time.Until(next)) || !h.first.stuck() {
			return
		}
	}
}

// admit returns the link for a hedge, unless there is to be none now. ended must follow the hedge.
func (h *hedger) admit(ctx context.Context, turn int) (_ *link, ended func()) {
	slow, conn := h.first.link, h.call.conn
	state := conn.pool.state()
	doubt, hasID := h.call.copies.state()
	ended = func() {}
	switch {
	case ctx.Err() != nil, !state.hasOthers, doubt && !hasID, turn == 0 && state.refusedLately:
		return nil, nil
	case conn.hedges.Spend():
	case turn > 0 && !slow.scouting.Swap(true): // one at a time is no load, and its success moves all the others
		ended = func() { slow.scouting.Store(false) }
	default:
		return nil, nil
	}
	l, err := conn.pool.other(ctx, slow)
	if err != nil {
		ended()
	}
	return l, ended
}

// send gives a write's link up if that gets nothing done either, which makes room for a third.
func (h *hedger) send(callers, ctx context.Context, a *attempt, patience time.Duration) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	giveUp := func() {
		if _, hasID := h.call.copies.state(); hasID && a.stuck() && h.first.stuck() {
			a.link.pool.dropSpare(a.link, errFailing)
			cancel()
		}
	}
	defer time.AfterFunc(patience, giveUp).Stop()
	h.reply = h.replyType.New().Interface()
	h.err = h.call.send(callers, ctx, cancel, a, h.reply, credentialsIn(h.call.options))
	h.inDoubt, h.tokenRefused = h.inDoubt || OutcomeUnknown(h.err), h.tokenRefused || a.tokenRefused
	if ctx.Err() == nil && rules.Transient(h.err) && !rules.Overloaded(h.err) {
		giveUp()
	}
}
