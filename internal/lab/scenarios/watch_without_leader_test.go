//go:build faults || external

package scenarios

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// The voter borrows events from another follower, so its file is older than its present, and it gets no read index.
//
// Promises: watch-5.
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

	response := <-client.Watch(s.within(patience), "forbidden")
	if err := response.Err(); err == nil || !strings.Contains(err.Error(), "permission denied") {
		t.Errorf("a forbidden watch was neither refused nor moved: %v", err)
	}
}

// The voter's file has none of these changes. The client is not Go's, so its streams are never moved.
//
// Promises: watch-5.
func TestVoterThatHasLostItsLinkToTheLeaderJudgesWatchesByTheNewestRights(t *testing.T) {
	s := start(t, 3)
	leader, followers := s.roles()
	fetching{stage: s, leader: leader}.requireLogins()
	root, voter, tokens := s.as("root", leader), followers[0], map[string]string{}
	admit := func(user string) {
		s.admit(root, user)
		tokens[user] = s.tokenOf(user, root)
	}
	expect := func(user string, start int64, refusal string) {
		t.Helper()
		if reply, err := s.askToWatch(voter, tokens[user], start).Recv(); err != nil || reply.Canceled != (refusal != "") || !strings.Contains(reply.CancelReason, refusal) {
			t.Fatalf("the watch of %q got %v and %v, want the refusal %q", user, reply, err, refusal)
		}
	}
	for _, user := range []string{"steady", "revoked", "changed", "deleted"} {
		admit(user)
	}
	s.keepPutting(root)
	expect("steady", 0, "")
	s.cutFromLeader(leader, voter)

	admit("new")
	_, revoked := root.UserRevokeRole(s.within(patience), "revoked", "revoked")
	_, changed := root.UserChangePassword(s.within(patience), "changed", "other")
	_, deleted := root.UserDelete(s.within(patience), "deleted")
	s.must(errors.Join(revoked, changed, deleted))
	const future = 1 << 40 // which takes a linearizable read, whatever the voter has shown
	expect("revoked", future, "permission denied")
	expect("changed", 0, "invalid auth token")
	expect("deleted", 0, "invalid auth token")
	expect("nobody", 0, "user name is empty")
	expect("new", 0, "")
	expect("steady", future, "")
}

// An open watch outlives its token, so one that a stale file allowed would last.
//
// Promises: access-7.
func TestEndedTokenOpensNoWatchAtAReplicaThatIsCutOff(t *testing.T) {
	s := start(t, 3, "--auth-token-ttl=3")
	leader, followers := s.roles()
	fetching{stage: s, leader: leader}.requireLogins()
	root, cut := s.as("root", leader), followers[0]
	s.admit(root, "user")
	idle := s.tokenOf("user", root)
	_, err := s.askToWatch(cut, idle, 0).Recv() // so it knows the token
	s.must(err)
	s.Partition(cluster.BlackHole, cut)
	// Asking about a token is a use of it, so it is left alone for longer each time.
	for rest, ended := 6*time.Second, false; !ended; rest *= 2 {
		time.Sleep(rest)
		reply, err := s.askToWatch(leader, idle, 0).Recv()
		if ended = err == nil && reply.Canceled; !ended && rest > patience {
			t.Fatalf("the token does not end: %v, %v", reply, err)
		}
	}

	stream := s.askToWatch(cut, idle, 0)
	defer time.AfterFunc(time.Second, s.Heal).Stop()
	if reply, err := stream.Recv(); err == nil && !reply.Canceled {
		t.Errorf("a token that had ended opened a watch: %v", reply)
	}
}

func (s *stage) tokenOf(user string, through *clientv3.Client) (token string) {
	s.t.Helper()
	s.eventually("a login", func() error {
		reply, err := through.Authenticate(s.within(patience), user, user)
		if err == nil {
			token = reply.Token
		}
		return err
	})
	return token
}

// askToWatch opens a stream as a client other than Go's.
func (s *stage) askToWatch(n *node, token string, start int64) pb.Watch_WatchClient {
	s.t.Helper()
	stream, err := pb.NewWatchClient(n.Conn()).Watch(metadata.AppendToOutgoingContext(s.within(patience), rpctypes.TokenFieldNameGRPC, token))
	s.must(err)
	create := &pb.WatchCreateRequest{Key: []byte("k"), StartRevision: start}
	s.must(stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
	return stream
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
