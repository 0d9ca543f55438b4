package raftnode

// A read index is the leader's commit index, plus proof that no later leader
// had been elected when the read began. Raft's ReadIndex has the leader gather
// that proof, which costs a follower two round trips. A poll gathers both at
// once: the member asks the leader for its commit index and term, and other
// voters for their terms.
//
// A later leader needs the votes of a majority, each of which moves to its term
// first. So if a majority is still at or below this leader's term after the
// read began, no later leader can have acknowledged a write before it began.
// No clock is involved: timers only decide when to ask again.

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	// A poll first asks as few voters as would do. If it takes twice as long as
	// usual, it asks them all, again and again at pauses within these bounds.
	minPollPause = 2 * time.Millisecond
	maxPollPause = 30 * time.Millisecond
	// pollWatchPeriod is how soon an overdue poll is found if no other follows it. Setting a timer wakes a thread.
	pollWatchPeriod = 5 * time.Millisecond
	// lockTries are about ten microseconds of trying for raft's lock.
	lockTries = 4096
	// lonelyAfter is how long a follower that has the leader's answer waits for the other voters'.
	lonelyAfter = 80 * time.Millisecond
)

// ErrAskLeader means that the leader should poll on this follower's behalf: the
// follower reaches no majority, or its link from the leader is full of entries.
var ErrAskLeader = errors.New("this follower cannot poll now")

// question numbers a poll. An answer also counts for all earlier polls of the
// same run of the process, since it was given after they began.
type question struct{ Boot, Number uint64 }

// pollAnswer is one member's state at some moment after a question was asked.
type pollAnswer struct {
	question
	Term uint64
	// Commit is zero unless the member leads and has committed in its term. A Barrier may lower it.
	Commit uint64
	// voters is the leader's configuration, whose majority counts.
	voters []uint64
	at     time.Time
}

// A Poll is the number of a question. An answer to it or to a later one was given after it was asked.
type Poll uint64

// A PollListener hears how a poll ended, once. Neither method may block.
type PollListener interface {
	// Confirmed takes an index that covers every write acknowledged before the poll began.
	// It may take some microseconds to answer reads.
	Confirmed(index uint64)
	// Unconfirmed means that the poll is overdue, or its leader has gone. [Node.ResumePoll] can go on with it.
	Unconfirmed(Poll)
}

// polls is the state of this node's own polls, which poll_state.go changes. It is guarded by node.mu.
type polls struct {
	// boot is drawn at each start.
	boot    uint64
	last    uint64
	waiting []pending
	heard   map[uint64]pollAnswer
	// usual is a moving average of how long a poll takes.
	usual time.Duration
	// askedAll is when every voter was last asked.
	askedAll time.Time
	// frame is room for the next question or answer.
	frame []byte
	// watching is set while a timer is running for the polls that may become overdue.
	watching bool
}

func (p *polls) pause() time.Duration { return max(minPollPause, 2*p.usual) }

// isFed reports whether the leader's answer would wait behind the entries that it is sending.
func (n *Node) isFed() bool {
	way, _ := n.Routes.Get()
	return !way.Leading && n.Store.LastIndex() < n.Health.Newest()
}

// StartPoll begins a poll without a goroutine or a timer of its own, and reports whether
// it has. It does not wait for raft's lock, so the front end may call it.
func (n *Node) StartPoll(listener PollListener) (started bool) {
	if n.isFed() || !n.tryLock() {
		return false
	}
	defer n.unlockAndConfirm()
	if !n.running() || n.raft.BasicStatus().Lead == raft.None {
		return false
	}
	p, now := &n.polls, time.Now()
	p.dismissOverdue(now)
	p.begin(timed, listener, now)
	n.ask(false)
	n.watchPolls()
	return true
}

// tryLock takes node.mu unless it stays taken for more than a few microseconds.
func (n *Node) tryLock() bool {
	for range lockTries {
		if n.mu.TryLock() {
			return true
		}
	}
	return false
}

// unlockAndConfirm releases node.mu, and then tells the listeners whose polls are proved.
func (n *Node) unlockAndConfirm() {
	proved := make([]pending, 0, 4) // on the stack
	if n.running() && len(n.polls.waiting) > 0 {
		status := n.raft.BasicStatus()
		proved = n.polls.takeProved(proved, status.Lead, n.id, status.GetTerm())
	}
	n.mu.Unlock()
	for _, poll := range proved {
		poll.listener.Confirmed(poll.index)
	}
}

// watchPolls sees to it that a poll is found overdue even if no other follows it.
func (n *Node) watchPolls() {
	p := &n.polls
	if p.watching || !slices.ContainsFunc(p.waiting, func(poll pending) bool { return poll.state == timed }) {
		return
	}
	p.watching = true
	time.AfterFunc(max(p.pause(), pollWatchPeriod), func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		p.watching = false
		p.dismissOverdue(time.Now())
		n.watchPolls()
	})
}

// awaited is the PollListener of a goroutine that waits.
type awaited chan uint64

func (a awaited) Confirmed(index uint64) { a <- index }
func (a awaited) Unconfirmed(Poll)       { close(a) }

// ReadIndex returns an index that covers every write acknowledged before the
// call. It returns ErrNotLeader if there is no leader, or it changes.
func (n *Node) ReadIndex(ctx context.Context) (uint64, error) { return n.ResumePoll(ctx, 0) }

// ResumePoll is ReadIndex for the writes acknowledged before an unconfirmed poll began. Zero starts a new one.
func (n *Node) ResumePoll(ctx context.Context, earlier Poll) (uint64, error) {
	if n.isFed() {
		return 0, ErrAskLeader
	}
	n.mu.Lock()
	if !n.running() || n.raft.BasicStatus().Lead == raft.None {
		n.mu.Unlock()
		return 0, ErrNotLeader
	}
	p, outcome := &n.polls, make(awaited, 1)
	number, pause := uint64(earlier), p.pause()
	if earlier == 0 {
		number = p.begin(repeated, outcome, time.Now())
		n.ask(false)
	} else {
		p.resume(earlier, outcome, time.Now())
		n.askAgain(pause)
	}
	n.unlockAndConfirm()

	index, err := n.awaitPoll(ctx, number, outcome, pause)
	if err != nil {
		n.mu.Lock()
		defer n.mu.Unlock()
		p.dismiss(func(other pending) bool { return other.listener == PollListener(outcome) })
	}
	return index, err
}

func (n *Node) awaitPoll(ctx context.Context, number uint64, outcome awaited, pause time.Duration) (uint64, error) {
	timer := time.NewTimer(pause)
	defer timer.Stop()
	var unseconded time.Duration // how long the leader's answer has stood alone
	for {
		select {
		case index, ok := <-outcome:
			if !ok {
				return 0, ErrNotLeader
			}
			return index, nil
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		case <-timer.C:
		}
		n.mu.Lock()
		if n.running() {
			leader := n.raft.BasicStatus().Lead
			if claim := n.polls.heard[leader]; leader != n.id && claim.Number >= number && claim.Commit != 0 {
				unseconded += pause
			}
			n.askAgain(pause)
		}
		n.unlockAndConfirm()
		if unseconded > lonelyAfter+n.Routes.Distance() {
			return 0, ErrAskLeader
		}
		pause = min(2*pause, maxPollPause)
		timer.Reset(pause)
	}
}

// askAgain asks every voter. The newest question stands for all, so the polls that wait share their repeats.
func (n *Node) askAgain(pause time.Duration) {
	if time.Since(n.polls.askedAll) >= pause {
		n.polls.askedAll = time.Now()
		n.ask(true)
	}
}

// ask sends the newest question to the leader, and to all the other voters or
// just enough of them: those that answered last, and then first.
func (n *Node) ask(everyone bool) {
	leader := n.raft.BasicStatus().Lead
	voters := n.polls.heard[leader].voters
	if leader == n.id || voters == nil {
		voters = n.voters
	}
	others := append(make([]uint64, 0, 8), voters...) // on the stack
	others = slices.DeleteFunc(others, func(id uint64) bool { return id == n.id || id == leader })
	if !everyone {
		slices.SortFunc(others, func(a, b uint64) int {
			x, y := n.polls.heard[a], n.polls.heard[b]
			return cmp.Or(cmp.Compare(y.Number, x.Number), x.at.Compare(y.at))
		})
		have := len(voters) - len(others)
		others = others[:min(len(others), max(0, len(voters)/2+1-have))] // a blank node knows of no voters
	}
	q := question{n.polls.boot, n.polls.last}
	n.polls.frame = appendNumbers(append(n.polls.frame[:0], frameQuestion), q.Boot, q.Number)
	for _, id := range others {
		n.links.send(id, n.polls.frame)
	}
	if leader == n.id {
		n.polls.hearAnswer(n.id, n.answerPoll(q))
	} else {
		n.links.send(leader, n.polls.frame)
	}
}

// answerPoll returns this node's answer to a question.
func (n *Node) answerPoll(q question) pollAnswer {
	status := n.raft.BasicStatus()
	t := pollAnswer{question: q, Term: status.GetTerm()}
	if status.RaftState == raft.StateLeader && status.GetCommit() >= n.termStart {
		t.Commit, t.voters = n.Barrier.readIndex(t.Term, status.GetCommit()), n.voters
	}
	return t
}

// servePoll handles a question or an answer from a peer.
func (n *Node) servePoll(from uint64, kind byte, body []byte) error {
	numbers := make([]uint64, 0, 16) // on the stack
	for ; len(body) >= 8; body = body[8:] {
		numbers = append(numbers, binary.BigEndian.Uint64(body))
	}
	switch {
	case kind == frameQuestion && len(numbers) == 2:
		n.answer(from, question{numbers[0], numbers[1]})
	case kind == frameAnswer && len(numbers) >= 4:
		t := pollAnswer{question: question{numbers[0], numbers[1]}, Term: numbers[2], Commit: numbers[3]}
		n.mu.Lock()
		defer n.unlockAndConfirm()
		if voters := numbers[4:]; len(voters) > 0 {
			if t.voters = n.polls.heard[from].voters; !slices.Equal(t.voters, voters) {
				t.voters = slices.Clone(voters)
			}
		}
		n.polls.hearAnswer(from, t)
	default:
		return errBadFrame
	}
	return nil
}

// answer testifies to a peer. It sends under the lock, so that the entries up to its commit index go first.
func (n *Node) answer(to uint64, q question) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.running() {
		t := n.answerPoll(q)
		n.polls.frame = appendNumbers(appendNumbers(append(n.polls.frame[:0], frameAnswer), t.Boot, t.Number, t.Term, t.Commit), t.voters...)
		n.links.send(to, n.polls.frame)
	}
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	b = slices.Grow(b, 8*len(numbers))
	for _, number := range numbers {
		b = binary.BigEndian.AppendUint64(b, number)
	}
	return b
}
