package fleet

import (
	"net"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/dataset"
)

// slowLessor answers each keep-alive with the next TTL that it is given.
type slowLessor struct {
	pb.UnimplementedLeaseServer
	asked chan struct{}
	ttls  chan int64
}

func (l *slowLessor) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		select {
		case l.asked <- struct{}{}:
		default:
		}
		select {
		case ttl := <-l.ttls:
			_ = stream.Send(&pb.LeaseKeepAliveResponse{ID: request.ID, TTL: ttl})
		case <-stream.Context().Done():
			return nil
		}
	}
}

type countedStream struct {
	client.Stream
	sent int
}

func (s *countedStream) Send(message proto.Message) {
	s.sent++
	s.Stream.Send(message)
}

// oneLease is a connected shard with one lease, which only the test renews.
func oneLease(t *testing.T) (*shard, *lease, *slowLessor) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server, lessor := grpc.NewServer(), &slowLessor{asked: make(chan struct{}, 1), ttls: make(chan int64, 1)}
	pb.RegisterLeaseServer(server, lessor)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	s, err := newShard(Config{
		Target: client.Target{Endpoints: []string{"http://" + listener.Addr().String()}},
		Data:   dataset.Dataset{Groups: 1, KeysPerGroup: 1}, Connections: 1, Leases: 1, KeepAlives: 1, LeaseTTL: time.Minute,
	}, 0, 1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.close)
	s.do(func() {
		s.renewals, s.agents[0].watchers = nil, nil
		s.joinNext()
	})
	if s.await(func() int { return 1 - s.joined }) > 0 {
		t.Fatal("no connection")
	}
	return s, &s.leases[0], lessor
}

func renewNow(l *lease, lastOffered time.Duration) {
	l.agent.shard.do(func() {
		l.held, l.renewDue = true, time.Now()
		l.offered = l.renewDue.Add(-lastOffered)
		l.renew(l.renewDue)
	})
}

func awaitAnswer(t *testing.T, l *lease) {
	if l.agent.shard.await(func() int { return l.renewDue.Compare(time.Time{}) }) > 0 {
		t.Fatal("the answer was never read")
	}
}

func TestKeepAliveIsRepeatedOnlyWhileNoAnswerHasCome(t *testing.T) {
	s, l, lessor := oneLease(t)
	stream := &countedStream{}
	s.do(func() { stream.Stream, l.agent.link.renewals = l.agent.link.renewals, stream })
	renewNow(l, 0)
	<-lessor.asked
	if s.await(func() int { return max(2-stream.sent, 0) }) > 0 {
		t.Fatal("an unanswered keep-alive was not repeated")
	}
	s.do(func() { // the answer comes while the loop is held up
		lessor.ttls <- 60
		stream.sent = 0
		time.Sleep(3 * resendAfter)
	})
	awaitAnswer(t, l)
	s.do(func() {
		if stream.sent > 0 {
			t.Error("a keep-alive was repeated while its answer lay unread")
		}
	})
}

func TestLeaseIsTheStoresLossUnlessTheShardLetItRunOut(t *testing.T) {
	for gap, neglected := range map[time.Duration]int{50 * time.Second: 0, time.Minute: 1} {
		s, l, lessor := oneLease(t)
		lessor.ttls <- 0
		renewNow(l, gap)
		awaitAnswer(t, l)
		s.do(func() {
			if r := s.record; r.LeasesNeglected != neglected || r.LeasesLost != 1-neglected || s.countNeglected(false) != neglected {
				t.Errorf("after %v without a keep-alive, %d lost and %d neglected", gap, r.LeasesLost, r.LeasesNeglected)
			}
		})
	}
}

func TestKeepAliveIsRepeatedOnlyToAReplicaThatIsNotFrozen(t *testing.T) {
	s, l, _ := oneLease(t)
	stream := &countedStream{}
	s.do(func() {
		stream.Stream, l.agent.link.renewals = l.agent.link.renewals, stream
		s.failure = Failure{Endpoints: s.Target.Endpoints, Frozen: true}
	})
	renewNow(l, 0)
	var first time.Time
	s.do(func() { first = l.offered })
	s.await(func() int { return 1 + first.Compare(l.offered) }) // until a repeat has been due
	s.do(func() {
		if stream.sent != 1 {
			t.Errorf("%d were sent to the frozen replica", stream.sent)
		}
		s.failure = Failure{}
	})
	if s.await(func() int { return max(2-stream.sent, 0) }) > 0 {
		t.Error("it was never repeated")
	}
}
