//go:build faults

package scenarios

import (
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/serve/watch"
)

// The voter hears nothing for a while, and then old heartbeats, so it seems up to date before it hears of the token's end.
func TestEndedTokenOpensNoWaitingWatchAsALinkReturns(t *testing.T) {
	const delay, fit = 2400 * time.Millisecond, "swapline_fit"
	s := start(t, 3)
	leader, followers := s.roles()
	fetching{stage: s, leader: leader}.requireLogins()
	root, voter := s.as("root", leader), followers[0]
	s.admit(root, "user")
	token := s.tokenOf("user", root)
	_, err := s.askToWatch(voter, token, 0).Recv() // so it knows the token
	s.must(err)
	s.awaitMetric(voter, fit, 1)
	time.Sleep(700 * time.Millisecond) // its peers' reports age, so it does not wait long on them as helpers

	slowed := time.Now()
	s.SetLinks(s.Others(voter), []*node{voter}, cluster.Link{Delay: delay})
	s.SetLinks([]*node{voter}, s.Others(voter), cluster.Link{Cut: cluster.BlackHole})
	time.Sleep(delay / 3) // the heartbeats of this time come before the news
	_, err = root.UserChangePassword(s.within(patience), "user", "other")
	s.must(err)

	// Only a watch that came while the voter was out of touch must wait. On a slow machine there may be none.
	var waiting []pb.Watch_WatchClient
	for time.Since(slowed) < delay-time.Second {
		before := s.metric(voter, fit)
		stream := s.askToWatch(voter, token, 0)
		time.Sleep(50 * time.Millisecond)
		if before == 0 && s.metric(voter, fit) == 0 && time.Since(slowed) < delay-time.Second {
			waiting = append(waiting, stream)
		}
	}
	t.Logf("%d watches wait", len(waiting))

	defer time.AfterFunc(delay, s.Heal).Stop()
	for _, stream := range waiting {
		// The voter ends its streams once it has been cut off for 3 s, which is after the old heartbeats have come.
		reply, err := stream.Recv()
		if !reply.GetCanceled() && !errors.Is(err, watch.ErrResume) {
			t.Fatalf("a watch with a token that had ended got %v and %v, want a refusal", reply, err)
		}
	}
	s.eventually("a refusal once the link is back", func() error {
		reply, err := s.askToWatch(voter, token, 0).Recv()
		if err == nil && !reply.Canceled {
			t.Fatalf("a token that had ended opened a watch: %v", reply)
		}
		return err
	})
}

// The voter hears its leader steadily, but late. Tokens end one after another, so some end within that delay.
//
// Promises: access-7.
func TestEndedTokenOpensNoWatchAtAVoterThatHearsLate(t *testing.T) {
	const ttl, delay = 4 * time.Second, 1500 * time.Millisecond
	s := start(t, 3, "--auth-token-ttl=4")
	leader, followers := s.roles()
	fetching{stage: s, leader: leader}.requireLogins()
	root, voter := s.as("root", leader), followers[0]
	s.admit(root, "user")
	var tokens []string
	for began := time.Now(); time.Since(began) < ttl; time.Sleep(ttl / 20) {
		tokens = append(tokens, s.tokenOf("user", root))
	}
	s.SetLinks(s.Others(voter), []*node{voter}, cluster.Link{Delay: delay})
	time.Sleep(2 * delay)

	var streams []pb.Watch_WatchClient
	for _, token := range tokens {
		if reply, err := s.askToWatch(leader, token, 0).Recv(); err == nil && reply.Canceled {
			streams = append(streams, s.askToWatch(voter, token, 0))
		}
	}
	t.Logf("%d of %d tokens have ended", len(streams), len(tokens))
	defer time.AfterFunc(time.Second, s.Heal).Stop()
	for _, stream := range streams {
		if reply, err := stream.Recv(); err == nil && !reply.Canceled {
			t.Fatalf("a token that had ended opened a watch: %v", reply)
		}
	}
}
