package scenarios

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// The voter borrows events from another follower, so its file is older than its present, and it gets no read index.
func TestNewWatchAtAVoterThatHasLostItsLinkToTheLeader(t *testing.T) {
	t.Run("up to date until then", func(t *testing.T) {
		s := start(t, 3)
		leader, followers := s.roles()
		s.watchWithoutLinkTo(leader, followers[0], followers[0])
	})
	t.Run("fetching a file since its start", func(t *testing.T) {
		f := startFetching(t, nothing, func(f fetching) { f.must(f.behind.Restart()) })
		f.watchWithoutLinkTo(f.leader, f.behind, f.leader) // such a voter may refuse new streams
	})
}

func TestForbiddenWatchEndsAtAVoterThatHasLostItsLinkToTheLeader(t *testing.T) {
	s := start(t, 3)
	leader, followers := s.roles()
	fetching{stage: s, leader: leader}.requireLogins()
	root := s.as("root", leader)
	s.admit(root, "user")
	client := s.as("user", followers[0])
	s.keepPutting(root)
	s.hears("the first watch", client)
	client.SetEndpoints(leader.ClientURL)
	s.cutFromLeader(leader, followers[0])

	var fault error
	response := <-client.Watch(s.within(3*longEnough), "forbidden")
	if err := response.Err(); err == nil || !strings.Contains(err.Error(), "permission denied") {
		fault = errors.New("a forbidden watch was neither refused nor moved")
	}
	knownbug.FailsAtTimes(t, fault) // a loan that fails for long enough moves the stream
}

// watchWithoutLinkTo opens its first stream at the voter, and all later ones at next.
func (s *stage) watchWithoutLinkTo(leader, voter, next *node) {
	client := s.as("", voter)
	s.keepPutting(s.as("", leader))
	s.hears("the first watch", client)
	client.SetEndpoints(next.ClientURL)
	s.cutFromLeader(leader, voter)
	s.hears("a watch on a new stream", s.as("", next))
	s.hears("a watch on an open stream", client)
}

func (s *stage) keepPutting(writer *clientv3.Client) {
	go func(ctx context.Context) {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			_, _ = writer.Put(ctx, "k", "") // the next will do
		}
	}(s.t.Context())
}

// hears leaves its watch open.
func (s *stage) hears(which string, c *clientv3.Client) {
	for response := range c.Watch(s.within(patience), "k") {
		if len(response.Events) > 0 {
			return
		}
	}
	s.t.Fatalf("%s heard nothing", which)
}

// cutFromLeader returns once borrowed events have put the voter's present ahead of its file, unless its stream or the lead has moved.
func (s *stage) cutFromLeader(leader, voter *node) {
	const fed = "swapline_watch_events_fed_total"
	s.SetLink(leader, voter, cluster.Link{Cut: cluster.BlackHole})
	s.SetLink(voter, leader, cluster.Link{Cut: cluster.BlackHole})
	before := s.metric(voter, fed)
	s.eventually("borrowed events", func() error {
		if s.metric(voter, fed) < before+10 && s.metric(voter, "swapline_watch_streams") > 0 && s.metric(leader, "etcd_server_is_leader") > 0 {
			return errors.New("too few")
		}
		return nil
	})
}
