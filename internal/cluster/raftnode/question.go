package raftnode

// One member asks another for its term, and the leader for its commit index too. Three parts
// do so, each under a random number of its own: reads (poll.go), the prober, and raft (inquiry).

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/epoch"
)

// question numbers a poll. An answer also counts for all earlier polls of the
// same run of the process, since it was given after they began.
type question struct{ Boot, Number uint64 }

func (q question) frame() []byte { return appendNumbers([]byte{frameQuestion}, q.Boot, q.Number) }

// pollReply is one member's state at some moment after a question was asked.
type pollReply struct {
	question
	Term uint64
	// Commit is zero unless the member leads, has committed in its term, and knows of no other history.
	Commit uint64
	// Epoch is the ID of the epoch that it leads, if that has one.
	Epoch uint64
	// digest is the leader's at Commit, from cluster version 4.
	digest epoch.Digests
	// voters is the leader's configuration, whose majority counts.
	voters []uint64
	at     time.Time
}

// frame ends with the voters. The epoch's ID and the digest follow them after a zero, which no voter is.
// They exist from cluster version 4.
func (t pollReply) frame() []byte {
	frame := append(make([]byte, 0, 1+8*(7+len(t.voters))), frameAnswer)
	frame = appendNumbers(frame, t.Boot, t.Number, t.Term, t.Commit)
	frame = appendNumbers(frame, t.voters...)
	if sum, known := t.digest.At(t.Commit); known {
		return appendNumbers(frame, raft.None, t.Epoch, uint64(sum))
	}
	if t.Epoch != 0 {
		return appendNumbers(frame, raft.None, t.Epoch)
	}
	return frame
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	b = slices.Grow(b, 8*len(numbers))
	for _, number := range numbers {
		b = binary.BigEndian.AppendUint64(b, number)
	}
	return b
}

func decodeQuestion(body []byte) (question, error) {
	if len(body)/8 != 2 {
		return question{}, errBadFrame
	}
	return question{binary.BigEndian.Uint64(body), binary.BigEndian.Uint64(body[8:])}, nil
}

func decodeAnswer(body []byte) (pollReply, error) {
	numbers := make([]uint64, len(body)/8)
	if len(numbers) < 4 {
		return pollReply{}, errBadFrame
	}
	for i := range numbers {
		numbers[i] = binary.BigEndian.Uint64(body[8*i:])
	}
	t := pollReply{question: question{numbers[0], numbers[1]}, Term: numbers[2], Commit: numbers[3]}
	if end := 4 + slices.Index(numbers[4:], raft.None); end >= 4 && end+1 < len(numbers) {
		if end+2 < len(numbers) {
			t.digest = epoch.DigestAt(t.Commit, epoch.Digest(numbers[end+2]))
		}
		t.Epoch, numbers = numbers[end+1], numbers[:end]
	}
	if len(numbers) > 4 {
		t.voters = numbers[4:]
	}
	return t, nil
}

// answerFrame returns this node's answer to a peer's question, or nil if raft is not running.
func (n *Node) answerFrame(q question) []byte {
	t, running := n.polls.reply(q)
	if !running {
		return nil
	}
	if t.Commit != 0 {
		own := n.Store.History()
		t.Epoch, t.digest = own.At(t.Commit).ID, own.Digests.Only(t.Commit)
	}
	return t.frame()
}

// serveQuestion answers a question that came among raft's messages. The answer
// goes among them too, and waits for raft's lock, so it also shows that those are getting through.
func (n *Node) serveQuestion(from uint64, body []byte) error {
	q, err := decodeQuestion(body)
	if err != nil {
		return err
	}
	n.drive(func() {
		if frame := n.answerFrame(q); frame != nil {
			n.unflushed.send(n.links.outbox(from), frame)
		}
	})
	return nil
}

// serveQuickQuestion answers a question that came on a link's way back, on the way back of the other link.
func (n *Node) serveQuickQuestion(from uint64, body []byte) error {
	q, err := decodeQuestion(body)
	if err != nil {
		return err
	}
	if frame := n.answerFrame(q); frame != nil {
		n.sendQuickly(from, frame)
	}
	return nil
}

// sendQuickly sends a frame of a poll, which may be lost. It takes the way back of
// the peer's link, where no entry is ahead of it, unless the peer is of release 5.
func (n *Node) sendQuickly(to uint64, frame []byte) {
	if back := n.inlet(to).wayBack(); back != nil {
		back.Send(frame)
	} else {
		n.links.send(to, frame)
	}
}

// wayBack returns nil unless the peer reads polls there. The inlet may be nil.
func (in *inlet) wayBack() *peer.Outbox {
	if in == nil {
		return nil
	}
	return in.back
}

// serveAnswer takes an answer, whichever way it came.
func (n *Node) serveAnswer(from uint64, body []byte) error {
	t, err := decodeAnswer(body)
	switch {
	case err != nil:
		return err
	case !n.historian.sharesHistory(t):
		n.forks.Suspect(n.addressOf(from))
	case t.Boot == n.polls.boot:
		n.polls.hear(from, t)
	default:
		n.drive(func() { n.inquiry.hear(from, t) })
	}
	return nil
}

// An inquiry is the questions of an election, and of a disk that is not yet proven. They travel among
// raft's messages, since their answers must keep their order with votes and reports. It is used inside drive.
type inquiry struct {
	node *Node
	// boot is drawn at each start.
	boot, last uint64
	heard      map[uint64]pollReply
}

// ask sends the newest question to these members.
func (i *inquiry) ask(members ...uint64) {
	n, frame := i.node, question{i.boot, i.last}.frame()
	for _, id := range members {
		n.unflushed.send(n.links.outbox(id), frame) // there is no link to this node itself
	}
}

func (i *inquiry) hear(from uint64, t pollReply) {
	if t.Boot == i.boot && t.Number >= i.heard[from].Number {
		i.heard[from] = t
		i.node.tally.decide()
	}
}
