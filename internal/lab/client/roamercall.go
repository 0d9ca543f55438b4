package client

import (
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	swapline "github.com/swapline/swapline/client"
	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/clientwire/rules"
)

var errAbandoned = status.Error(codes.Canceled, "another copy has been answered")

// A roamingCall is sent to the current link, and perhaps hedged, in one round after another until it has an outcome.
// The load makes only ranges and writes, so whatever is no range is a write.
type roamingCall struct {
	*roamer
	method         string
	request, reply proto.Message
	read           *pb.RangeRequest // the request, unless it is a write
	done           func(error)      // nil once it has been called
	deadline       time.Time
	hasTimer       bool // for that

	failures    int
	first, next *attempt // of this round; the second is its hedge
	id          clientwire.ID
	inDoubt     int // copies of the write that may take effect
}

// An attempt is one copy of a call.
type attempt struct {
	link      *link
	successes int         // the link's, when it began
	stream    *leanStream // nil until it is sent
	ended     bool
	err       error
}

// Call implements Conn.
func (r *roamer) Call(method string, request, reply proto.Message, done func(error)) {
	c := &roamingCall{roamer: r, method: method, request: request, reply: reply, done: done}
	c.deadline = time.Now().Add(CallTimeout)
	c.read, _ = request.(*pb.RangeRequest)
	if c.read == nil {
		slot := r.slots.Take()
		c.id.Slot, c.id.Number = slot.Name, slot.Number
	}
	r.retries.Earn()
	c.round()
}

func (c *roamingCall) pending() bool { return c.done != nil }

func (c *roamingCall) round() {
	if c.closed {
		c.loop.After(0, func() { c.end(errRoamerClosed) })
		return
	}
	if l := c.ready(nil); l != nil && c.pending() {
		c.roundOn(l)
		return
	}
	c.keepDeadline()
	c.takeWhile(c.pending, nil, c.roundOn)
}

// keepDeadline is needed only once the call is more than its first copy, which has a deadline of its own.
func (c *roamingCall) keepDeadline() {
	if !c.hasTimer {
		c.hasTimer = true
		c.loop.Soon(time.Until(c.deadline), func() { c.end(errNoReplica) })
	}
}

func (c *roamingCall) roundOn(l *link) {
	first := &attempt{link: l}
	c.first, c.next = first, nil
	if len(c.read.GetRangeEnd()) == 0 {
		c.hedges.Earn()
		delay := rules.HedgeDelay(c.read == nil, c.spare != nil, c.dialer.idleProbe())
		c.loop.Soon(delay, func() { c.hedge(first) })
	}
	c.send(first)
}

func (c *roamingCall) hedge(slow *attempt) {
	if slow.ended {
		return
	}
	slow.link.conn.Poll() // a real client would have read its reply by now
	refusedLately := c.vainRounds > 0 && time.Since(c.lastRound) < rules.ShunTime
	if slow.ended || len(c.places) < 2 || refusedLately || !c.hedges.Spend() {
		return
	}
	c.keepDeadline()
	c.takeWhile(func() bool { return !slow.ended }, slow.link, func(l *link) {
		c.next, l.used = &attempt{link: l}, time.Now()
		c.dialer.note(ExtraHedge)
		c.send(c.next)
	})
}

func (c *roamingCall) send(a *attempt) {
	l := a.link
	l.expect(1)
	a.successes = l.successes
	if c.read == nil {
		l.withAnchor(func(err error) { c.sendWrite(a, err) })
		return
	}
	request := c.read
	if request.Serializable && !l.level {
		request = proto.CloneOf(request)
		request.Serializable = false
	}
	a.stream = l.conn.call(c.method, request, c.reply, func(err error) {
		l.level = l.level || err == nil && a == c.first && !request.Serializable
		c.answered(a, err)
	})
}

func (c *roamingCall) sendWrite(a *attempt, noAnchor error) {
	if noAnchor != nil || a.ended {
		c.keepDeadline()
		c.answered(a, noAnchor)
		return
	}
	c.id.Repeat = c.inDoubt > 0
	if !c.id.Repeat {
		c.id.Anchor = a.link.anchor
	}
	c.inDoubt++
	fields := c.request.ProtoReflect()
	fields.SetUnknown(clientwire.Attach(nil, c.id))
	a.stream = a.link.conn.call(c.method, c.request, c.reply, func(err error) {
		if err != nil && (err == ErrUnprocessed || !swapline.OutcomeUnknown(err)) { //nolint:errorlint // it is not wrapped
			c.inDoubt--
		}
		c.answered(a, err)
	})
	fields.SetUnknown(nil) // it has been encoded
}

// answered ends a copy, and the round too unless the other copy may yet do better.
func (c *roamingCall) answered(a *attempt, err error) {
	if a.ended {
		return
	}
	a.ended, a.err = true, err
	a.link.expect(-1)
	c.noteOnLink(a)
	switch settled := clientwire.Settled(err); {
	case err == nil || settled != nil:
		c.end(settled)
	case c.first.ended && (c.next == nil || c.next.ended):
		c.judge(c.first)
	}
}

func (c *roamingCall) noteOnLink(a *attempt) {
	switch {
	case a.err == nil && c.read.GetSerializable():
		c.rounds = 0
	case a.err == nil:
		a.link.succeeded()
	case rules.Transient(a.err) && !rules.Overloaded(a.err) && time.Now().Before(c.deadline):
		a.strikeIfStuck(1)
	}
	switch {
	case a.err != nil || a != c.next:
	case c.read == nil:
		c.loop.After(0, func() { c.first.strikeIfStuck(rules.MostStrikes) })
	default:
		c.loop.After(0, func() { c.first.strikeIfStuck(1) })
	}
}

// strikeIfStuck leaves a replica alone that has got anything done meanwhile.
func (a *attempt) strikeIfStuck(failures int) {
	if l := a.link; l.successes == a.successes && !l.left {
		l.strike(failures)
	}
}

// judge ends the call, or has another round follow.
func (c *roamingCall) judge(failed *attempt) {
	err := failed.err
	switch {
	case !rules.Transient(err), !time.Now().Before(c.deadline):
		c.end(err)
	case rules.Overloaded(err) && c.inDoubt == 0 && !c.retries.Spend():
		c.end(err)
	default:
		c.failures++
		c.keepDeadline()
		c.pause(failed.link, rules.RetryPause(err, c.failures), c.round)
	}
}

func (c *roamingCall) end(err error) {
	done := c.done
	if done == nil {
		return
	}
	c.done = nil
	c.first.abandon()
	c.next.abandon()
	if c.read == nil {
		c.slots.Put(rules.Slot{Name: c.id.Slot, Number: c.id.Number})
	}
	done(err)
}

// abandon ends a copy, which may be nil, if it is still under way.
func (a *attempt) abandon() {
	if a == nil || a.ended {
		return
	}
	a.ended = true
	a.link.expect(-1)
	if a.stream != nil && !a.stream.ended {
		a.stream.cancel(errAbandoned)
	}
}
