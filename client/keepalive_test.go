package client_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/clientwire/rules"
)

func TestKeepAlivesThatWaitOutAnOutageAreSentOnceAndAllAnswered(t *testing.T) {
	perform(t, []string{"a:1"}, func(p *play) {
		var heard atomic.Int32
		p.grantsLeases(10, func() error {
			heard.Add(1)
			return nil
		})
		p.actors["a:1"].down.Store(true)
		stream, err := pb.NewLeaseClient(p.newConn()).LeaseKeepAlive(p.Context())
		p.check(err)
		asked := slices.Repeat([]int64{3, 1, 1, 2}, 60)
		for _, id := range asked {
			p.check(stream.Send(&pb.LeaseKeepAliveRequest{ID: id}))
		}
		p.actors["a:1"].down.Store(false)
		for i, id := range asked {
			if reply, err := stream.Recv(); err != nil || reply.ID != id || reply.TTL != 10 {
				p.Fatalf("answer %d is %v and %v, want one for lease %d", i, reply, err, id)
			}
		}
		if heard.Load() > 6 {
			p.Errorf("three leases made %d keep-alives", heard.Load())
		}
	})
}

// Its caller counts the TTL from when it asked.
func TestAKeepAliveIsNotAnsweredByOneThatWasSentBeforeIt(t *testing.T) {
	perform(t, []string{"a:1"}, func(p *play) {
		p.grantsLeases(10, func() error {
			time.Sleep(time.Second)
			return nil
		})
		stream, err := pb.NewLeaseClient(p.newConn()).LeaseKeepAlive(p.Context())
		p.check(err)
		began := time.Now()
		for range 2 {
			p.check(stream.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
			time.Sleep(100 * time.Millisecond)
		}
		for i := range time.Duration(2) {
			if _, err := stream.Recv(); err != nil || time.Since(began) != (i+1)*time.Second {
				p.Errorf("answer %d came after %v, with %v", i, time.Since(began), err)
			}
		}
	})
}

// A connection with more would have no room for a call or a probe.
func TestStreamsPastTheLimitAreRefused(t *testing.T) {
	perform(t, []string{"a:1"}, func(p *play) {
		leases := pb.NewLeaseClient(p.newConn())
		for range rules.MostStreams {
			_, err := leases.LeaseKeepAlive(p.Context())
			p.check(err)
		}
		if _, err := leases.LeaseKeepAlive(p.Context()); status.Code(err) != codes.ResourceExhausted {
			p.Errorf("one more got %v", err)
		}
	})
}
