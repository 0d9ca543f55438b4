package raftnode

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/storage/store/storetest"
)

// pollScript is the polls of member 1 of five, in term 5 under the leader 2. The test gives the answers and the time.
type pollScript struct {
	polls
	t    *testing.T
	told []string
}

const scriptBoot, scriptTerm = 77, 5

func newPollScript(t *testing.T) *pollScript {
	return &pollScript{polls: polls{boot: scriptBoot, heard: map[uint64]pollAnswer{}}, t: t}
}

func (s *pollScript) Confirmed(index uint64) { s.told = append(s.told, fmt.Sprint("index ", index)) }
func (s *pollScript) Unconfirmed(poll Poll) {
	s.told = append(s.told, fmt.Sprint("unconfirmed ", poll))
}

// answer gives a member's answer to a question, with a commit index if it leads.
func (s *pollScript) answer(from uint64, q question, commit uint64) {
	s.hearAnswer(from, pollAnswer{question: q, Term: scriptTerm, Commit: commit, voters: []uint64{1, 2, 3, 4, 5}})
}

// expect compares what the listeners have been told since the last call.
func (s *pollScript) expect(want ...string) {
	s.t.Helper()
	for _, poll := range s.takeProved(nil, 2, 1, scriptTerm) {
		poll.listener.Confirmed(poll.index)
	}
	if !slices.Equal(s.told, want) {
		s.t.Fatalf("told %q, want %q", s.told, want)
	}
	s.told = nil
}

func TestAnAnswerConfirmsEarlierPollsOnceAndNoLaterOne(t *testing.T) {
	s, now := newPollScript(t), time.Now()
	for range 3 {
		s.begin(timed, s, now)
	}
	s.answer(2, question{scriptBoot, 2}, 40)
	s.expect()
	s.answer(3, question{scriptBoot, 2}, 0)
	s.expect("index 40", "index 40")
	s.answer(4, question{scriptBoot, 3}, 0)
	s.answer(2, question{scriptBoot, 1}, 30) // overtaken
	s.expect()
	s.answer(2, question{scriptBoot, 3}, 41)
	s.expect("index 41")
	s.abandon()
	s.expect()
}

func TestAnOverduePollIsResumedWithTheAnswersThatItHas(t *testing.T) {
	s, now := newPollScript(t), time.Now()
	s.begin(timed, s, now)
	s.answer(2, question{scriptBoot, 1}, 40)
	s.dismissOverdue(now.Add(s.pause() - 1))
	s.expect()
	s.dismissOverdue(now.Add(s.pause()))
	s.expect("unconfirmed 1")
	s.resume(1, s, now)
	s.dismissOverdue(now.Add(time.Hour))
	s.expect()
	s.answer(5, question{scriptBoot, 1}, 0)
	s.expect("index 40")
}

func TestAnswersToAnotherRunOrToNoQuestionCountForNothing(t *testing.T) {
	s := newPollScript(t)
	for _, q := range []question{{scriptBoot + 1, 1}, {scriptBoot, 1}} {
		s.answer(2, q, 40)
		s.answer(3, q, 0)
	}
	s.begin(repeated, s, time.Now())
	s.answer(2, question{scriptBoot + 1, 1}, 40)
	s.answer(3, question{scriptBoot + 1, 1}, 0)
	s.expect()
	s.abandon()
	s.expect("unconfirmed 1")
}

func TestAPollThatWasNeverAskedCannotBeResumed(t *testing.T) {
	defer func() { storetest.Equal(t, "panic", recover(), "poll 1 waits, but the last question is 0") }()
	s := newPollScript(t)
	s.resume(1, s, time.Now())
}
