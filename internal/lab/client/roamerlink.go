package client

import (
	"cmp"
	"encoding/json"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/clientwire/rules"
)

var errNoIDs = status.Error(codes.FailedPrecondition, "the lean copy of package client needs a cluster that takes IDs")

// A link is a roamer's connection to one replica. It is probed only when it is silent while something is due.
type link struct {
	roamer *roamer
	place  *place
	conn   *leanConn
	left   bool
	// level is set once the replica is known to have all that the client saw elsewhere.
	level bool
	// used is when a spare last took a call.
	used time.Time

	strikes, successes int
	beingReplaced      bool

	// owed counts the answers that are due, and busyUntil stands for the next event of a busy stream.
	owed      int
	busyUntil time.Time
	alert     bool // the watchdog knows that something is due
	probing   bool

	anchor       clientwire.Anchor
	anchorUntil  time.Time
	awaitsAnchor []func(error)
}

// dial calls done with a link whose replica has answered, or with nil.
func (d *dialRace) dial(at *place, done func(_ *link, serving bool)) {
	r, dialer := d.roamer, d.dialer
	dialer.note(ExtraDial)
	dialer.forRoamer = func(conn *leanConn) {
		conn.inflow.fixed = true
		d.begun = append(d.begun, conn)
	}
	dialer.Dial(r.ctx, at.endpoint, func(conn Conn, err error) {
		if err != nil {
			done(nil, false)
			return
		}
		l := &link{roamer: r, place: at, conn: conn.(*leanConn), used: time.Now()}
		l.ping(func(serving bool, err error) {
			if err != nil {
				l.close()
				done(nil, false)
				return
			}
			l.conn.onFail = func() { r.drop(l) }
			l.watchWhileIdle()
			done(l, serving)
		})
	})
}

func (l *link) close() {
	l.left = true
	l.conn.Close()
}

func (l *link) ping(done func(serving bool, _ error)) {
	request, reply := new(grpc_health_v1.HealthCheckRequest), new(grpc_health_v1.HealthCheckResponse)
	l.conn.Call(grpc_health_v1.Health_Check_FullMethodName, request, reply, func(err error) {
		if status.Code(err) == codes.ResourceExhausted { // it is busy, and so alive
			err = nil
		}
		done(reply.Status == grpc_health_v1.HealthCheckResponse_SERVING, err)
	})
}

// silentFor reports whether nothing has come for that long. Input that the loop has yet to read counts.
func (l *link) silentFor(length time.Duration) bool {
	return time.Since(l.conn.heard) >= length && !l.conn.hasInput()
}

func (l *link) heardSince(before time.Time) bool {
	return l.conn.heard.After(before) || l.conn.hasInput()
}

// confirm reports whether the replica speaks. A spare may have gone dark unnoticed.
func (l *link) confirm(done func(alive bool)) {
	if !l.silentFor(rules.SuspectAfter) {
		done(true)
		return
	}
	before, told := l.conn.heard, false
	tell := func() {
		if !told {
			told = true
			done(!l.left && l.heardSince(before))
		}
	}
	l.ping(func(bool, error) { tell() })
	l.roamer.loop.Soon(rules.SuspectAfter, tell)
}

func (l *link) succeeded() {
	l.successes++
	l.strikes, l.roamer.rounds = 0, 0
}

// strike notes failures, and looks for another replica if they are too many.
func (l *link) strike(failures int) {
	l.strikes += failures
	if l.strikes < rules.MostStrikes || l.beingReplaced {
		return
	}
	l.beingReplaced = true
	l.roamer.replace(l, func() bool {
		l.beingReplaced = l.strikes >= rules.MostStrikes && !l.left
		return l.beingReplaced
	})
}

// expect notes that so many more answers are due, or fewer.
func (l *link) expect(answers int) {
	l.owed += answers
	if answers > 0 {
		l.alertWatchdog()
	}
}

// expectEvents notes that a stream is busy, so that silence is suspect.
func (l *link) expectEvents() {
	l.busyUntil = l.conn.heard.Add(2 * rules.SuspectAfter)
	l.alertWatchdog()
}

func (l *link) alertWatchdog() {
	if !l.alert {
		l.alert = true
		l.roamer.loop.Soon(rules.SuspectAfter, l.watchWhileDue)
	}
}

func (l *link) watchWhileDue() {
	switch {
	case l.left || l.owed == 0 && time.Now().After(l.busyUntil):
		l.alert = false
	case l.silentFor(rules.SuspectAfter):
		l.probe()
		l.roamer.loop.Soon(2*rules.SuspectAfter, l.watchWhileDue)
	default:
		l.roamer.loop.Soon(max(rules.SuspectAfter-time.Since(l.conn.heard), soonTick), l.watchWhileDue)
	}
}

func (l *link) watchWhileIdle() {
	r := l.roamer
	idle := r.dialer.idleProbe()
	switch {
	case l.left:
		return
	case l == r.spare && l.owed == 0 && time.Since(l.used) > rules.SpareLife:
		r.retire(l)
		return
	case l.conn.streams.any() && l.silentFor(idle):
		l.probe()
	}
	left := idle - time.Since(l.conn.heard)
	if left <= 0 {
		left = idle
	}
	r.loop.Soon(left, l.watchWhileIdle)
}

// probe goes on until the replica has spoken, or another has taken its place.
func (l *link) probe() {
	if l.probing {
		return
	}
	l.probing = true
	r, before := l.roamer, l.conn.heard
	silent := func() bool {
		l.probing = !l.left && !l.heardSince(before)
		return l.probing
	}
	l.ping(func(bool, error) {})
	r.loop.Soon(rules.SpareTicks*rules.ProbeTick, func() {
		if !silent() {
			return
		}
		r.ready(l)
		r.loop.Soon((rules.ProbeTicks-rules.SpareTicks)*rules.ProbeTick, func() { r.replace(l, silent) })
	})
}

// withAnchor calls use once the link has an anchor for the IDs of writes, or cannot get one.
func (l *link) withAnchor(use func(error)) {
	if time.Now().Before(l.anchorUntil) {
		use(nil)
		return
	}
	l.awaitsAnchor = append(l.awaitsAnchor, use)
	if len(l.awaitsAnchor) > 1 {
		return
	}
	request, _ := json.Marshal(clientwire.Greeting{}) // it has only a string and a boolean
	reply := new(wrapperspb.BytesValue)
	l.conn.Call(clientwire.GreetPath, wrapperspb.Bytes(request), reply, func(err error) {
		var welcome clientwire.Welcome
		err = cmp.Or(err, json.Unmarshal(reply.Value, &welcome))
		if err == nil && welcome.Anchor == (clientwire.Anchor{}) {
			err = errNoIDs
		}
		if err == nil {
			l.anchor, l.anchorUntil = welcome.Anchor, time.Now().Add(rules.AnchorLife)
		}
		users := l.awaitsAnchor
		l.awaitsAnchor = nil
		for _, use := range users {
			use(err)
		}
	})
}
