package scenarios

import (
	"errors"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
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

// watchWithoutLinkTo opens its first stream at the voter, and all later ones at next.
func (s *stage) watchWithoutLinkTo(leader, voter, next *node) {
	const fed = "swapline_watch_events_fed_total"
	ctx, client, writer := s.within(5*patience), s.as("", voter), s.as("", leader)
	hears := func(which string, c *clientv3.Client) {
		for response := range c.Watch(s.within(patience), "k") {
			if len(response.Events) > 0 {
				return
			}
		}
		s.t.Fatalf("%s heard nothing", which)
	}
	go func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			_, _ = writer.Put(ctx, "k", "") // the next will do
		}
	}()
	hears("the first watch", client)
	client.SetEndpoints(next.ClientURL)

	s.SetLink(leader, voter, cluster.Link{Cut: cluster.BlackHole})
	s.SetLink(voter, leader, cluster.Link{Cut: cluster.BlackHole})
	// That is enough for the present to leave the file behind, unless the stream or the lead has moved.
	before := s.metric(voter, fed)
	s.eventually("borrowed events", func() error {
		if s.metric(voter, fed) < before+10 && s.metric(voter, "swapline_watch_streams") > 0 && s.metric(leader, "etcd_server_is_leader") > 0 {
			return errors.New("too few")
		}
		return nil
	})
	hears("a watch on a new stream", s.as("", next))
	hears("a watch on an open stream", client)
}
