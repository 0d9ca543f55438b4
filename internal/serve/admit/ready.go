package admit

import (
	"slices"
	"time"
)

const (
	// SocketLimit is the longest that a read of one key should wait in its socket. A visit to a socket
	// costs nearly as much whether its reads are answered or refused, so with thousands of them a
	// lower limit would refuse nearly all and hardly shorten the wait. A short queue gets leastLimit
	// and limitEach for each socket, which leaves its reads more time for a round and a helper.
	SocketLimit = 370 * time.Millisecond
	leastLimit  = 250 * time.Millisecond
	limitEach   = 25 * time.Microsecond
	// Until the first socket has waited leastAge, a queue is too young to show its speed.
	leastAge = 100 * time.Millisecond
	// longestStep is the most that one gap between passes adds to the sockets' ages. A longer
	// one is a pause of the process, and refusing its backlog would help nobody.
	longestStep = 200 * time.Millisecond
	// A gap over longestPass says nothing about the queue's speed. A container's quota makes shorter ones, which do.
	longestPass = 100 * time.Millisecond
	// One pass in answeringPass refuses nothing, so that no crowd stops all answers.
	answeringPass = 64
	// Each visit may keep one in sparedShare of the calls that an average visit brings, less one. So when
	// a few clients send most of the calls, only theirs are refused. In an even crowd none is
	// kept, since an answer beside the refusals would cost each visit a second write.
	sparedShare = 16
	// One visit in expressShare goes to the express lane.
	expressShare = 4
	// One pass in leavingPass is for the sockets whose clients have left, and so is any room in the others.
	leavingPass = 16
	// forecastStride is how far apart the sockets are whose waits are forecast.
	forecastStride = 32
)

// A ReadyQueue is the sockets that have input, in the order in which they got it. It knows how long
// each has waited, and how quickly it moves while reads are refused. Reads are refused just when
// some socket would otherwise be reached too late.
//
// Sockets leave it a pass at a time, and several passes may be under way. The caller must
// not use it from two goroutines at once.
type ReadyQueue[S Socket] struct {
	usual, express, leaving lane[S]

	// clock counts the time that the process has been running, as far as passes show it.
	clock    time.Duration
	lastTick time.Time
	// looked is the clock at the last Look. What the next one finds has arrived since.
	looked  time.Duration
	resumed bool // there has been a Look since the last Idle

	last              lastPass
	overall, refusing speed
	passes            int
}

// A Socket has a Place of its own.
type Socket interface{ Place() *Place }

// A Place is where a socket stands. Its zero value is outside the queue.
type Place struct {
	since time.Duration // when its unread input may have begun to arrive
	taken time.Duration // what since was when its pass began
	// visits tells the socket's entries from those that it left behind in the other lane.
	visits                              uint32
	waiting, visiting, hurried, leaving bool
}

// Terms say how the calls that one pass finds are treated.
type Terms struct {
	Wait
	// Spared is how many of each socket's calls are not Late in any case.
	Spared int
}

// A lastPass is zero if it is not to be measured.
type lastPass struct {
	began  time.Duration
	visits int
	late   bool
}

// Look adds the sockets that have had input since the last Look. Those that are in the queue keep their places.
func (r *ReadyQueue[S]) Look(now time.Time, ready []S) {
	if r.tick(now); !r.resumed {
		r.looked, r.resumed = r.clock, true
	}
	for _, s := range ready {
		if p := s.Place(); !p.waiting {
			if p.waiting, p.since = true, r.looked; !p.visiting {
				r.enter(s)
			}
		}
	}
	r.looked = r.clock
}

// Idle notes that nothing is ready, and that input will cause a Look at once.
func (r *ReadyQueue[S]) Idle() { r.resumed, r.last = false, lastPass{} }

func (r *ReadyQueue[S]) tick(now time.Time) {
	step := min(now.Sub(r.lastTick), longestStep)
	if step > longestPass {
		r.last = lastPass{}
	}
	if step > 0 {
		r.clock, r.lastTick = r.clock+step, now
	}
}

func (r *ReadyQueue[S]) enter(s S) {
	if s.Place().leaving {
		r.leaving.push(s)
	} else if r.usual.push(s); s.Place().hurried {
		r.express.push(s)
	}
}

// Postpone lets others pass a socket when it next joins the queue. It is for one whose
// client has left. Closing it costs several visits, and a crowd may leave at once.
func (r *ReadyQueue[S]) Postpone(s S) { s.Place().leaving = true }

// Hurry lets a socket pass the others at its next visit. It is for one whose output
// waits for the client's next word, and would otherwise go through the queue for each.
func (r *ReadyQueue[S]) Hurry(s S) {
	if p := s.Place(); !p.hurried {
		if p.hurried = true; p.waiting && !p.visiting {
			r.express.push(s)
		}
	}
}

// Len returns about how many sockets wait. It is zero only if none does.
func (r *ReadyQueue[S]) Len() int { return len(r.usual.entries()) + len(r.leaving.entries()) }

// Take fills an empty pass with up to size sockets. They stay out of other passes until Done.
func (r *ReadyQueue[S]) Take(pass []S, size int) ([]S, Terms) {
	var terms Terms
	if first, ok := r.usual.first(); ok {
		terms.Age = r.clock - first.Place().since
	}
	r.measure()
	if r.passes++; terms.Age > leastAge && r.passes%answeringPass != 0 && r.wouldBeLate() {
		terms.Late, terms.Spared = true, max(int(r.overall.callsEach()/sparedShare)-1, 0)
	}
	pass = r.express.take(pass, (size+r.passes%expressShare)/expressShare)
	if r.passes%leavingPass != leavingPass-1 {
		pass = r.usual.take(pass, size)
	}
	pass = r.usual.take(r.leaving.take(pass, size), size)
	if r.last = (lastPass{r.clock, len(pass), terms.Late}); r.Len() == 0 {
		r.last = lastPass{} // the next pass may wait for company, which would show only how quickly input arrives
	}
	return pass, terms
}

// measure charges the time since the last pass began to that pass, whatever else ran meanwhile.
func (r *ReadyQueue[S]) measure() {
	if last := r.last; last.visits > 0 {
		if r.overall.note(r.clock-last.began, last.visits); last.late {
			r.refusing.note(r.clock-last.began, last.visits)
		}
	}
}

// wouldBeLate reports whether some socket will be reached too late unless reads are refused from now on.
func (r *ReadyQueue[S]) wouldBeLate() bool {
	each := r.overall.timeEach()
	if r.refusing.visits > 0 {
		each = min(each, r.refusing.timeEach())
	}
	entries := r.usual.entries()
	limit := min(leastLimit+time.Duration(len(entries))*limitEach, SocketLimit)
	for i := 0; i < len(entries); i += 1 + min(len(entries)/forecastStride, forecastStride) {
		if e := entries[i]; e.current() && r.clock-e.socket.Place().since+time.Duration(i)*each > limit {
			return true
		}
	}
	return false
}

// PutBack returns the sockets that a pass has left unvisited to the front of the queue.
func (r *ReadyQueue[S]) PutBack(rest []S) {
	for _, s := range slices.Backward(rest) {
		p := s.Place()
		p.since, p.waiting, p.visiting = p.taken, true, false
		r.usual.pushFront(s)
	}
	if r.last.visits > 0 {
		r.last.visits = max(r.last.visits-len(rest), 1)
	}
}

// Done ends a pass, which found so many calls.
func (r *ReadyQueue[S]) Done(pass []S, calls int) {
	if r.last.visits > 0 {
		r.overall.calls += float64(calls)
	}
	for _, s := range pass {
		p := s.Place()
		if p.visiting = false; p.waiting {
			r.enter(s)
		}
	}
}

// speedMemory is about how far back a speed looks.
const speedMemory = 200 * time.Millisecond

// A speed is sums over recent passes, in which older ones count for less.
type speed struct{ time, visits, calls float64 }

func (s *speed) note(took time.Duration, visits int) {
	kept := 1 - float64(took)/float64(speedMemory+took)
	*s = speed{s.time*kept + float64(took), s.visits*kept + float64(visits), s.calls * kept}
}

func (s *speed) timeEach() time.Duration { return time.Duration(s.time / max(s.visits, 1)) }
func (s *speed) callsEach() float64      { return s.calls / max(s.visits, 1) }

// A lane is a queue of sockets. An entry lapses once its socket has been taken from either lane.
type lane[S Socket] struct {
	all  []entry[S]
	head int
}

type entry[S Socket] struct {
	socket S
	visits uint32
}

func (e entry[S]) current() bool { return e.socket.Place().visits == e.visits }

func (l *lane[S]) entries() []entry[S] { return l.all[l.head:] }

func (l *lane[S]) push(s S) {
	if l.head > 0 && l.head >= len(l.all)/2 {
		n := copy(l.all, l.entries())
		clear(l.all[n:])
		l.all, l.head = l.all[:n], 0
	}
	l.all = append(l.all, entry[S]{s, s.Place().visits})
}

func (l *lane[S]) pushFront(s S) {
	if l.head == 0 {
		l.all, l.head = slices.Insert(l.all, 0, entry[S]{}), 1
	}
	l.head--
	l.all[l.head] = entry[S]{s, s.Place().visits}
}

// first drops lapsed entries from the front, and returns the socket that is then there.
func (l *lane[S]) first() (none S, ok bool) {
	for ; l.head < len(l.all); l.head++ {
		if e := l.all[l.head]; e.current() {
			return e.socket, true
		}
		l.all[l.head] = entry[S]{}
	}
	return none, false
}

// take adds sockets to a pass until that has most.
func (l *lane[S]) take(pass []S, most int) []S {
	for s, ok := l.first(); ok && len(pass) < most; s, ok = l.first() {
		p := s.Place()
		*p = Place{taken: p.since, visits: p.visits + 1, visiting: true}
		pass = append(pass, s)
	}
	return pass
}
