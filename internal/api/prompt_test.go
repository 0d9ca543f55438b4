package api

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/compat"
)

type deafStream struct {
	pb.Lease_LeaseKeepAliveServer
}

func (deafStream) Send(*pb.LeaseKeepAliveResponse) error { return nil }

func TestHoldersArePromptedInTurnOnceAndOnlyWithTimeToLogIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		version := compat.Second
		p := &prompter{version: func() compat.Version { return version }, prompted: map[uint64]bool{}}
		open := func(token uint64) *unprovenStream {
			return &unprovenStream{deafStream{}, p, token, time.Now(), math.MaxInt64}
		}
		expect := func(what string, s *unprovenStream, ttl int64, ends bool) {
			t.Helper()
			if err := s.Send(&pb.LeaseKeepAliveResponse{TTL: ttl}); (err != nil) != ends {
				t.Errorf("%s: got %v", what, err)
			}
		}
		first, second, again, hurried := open(1), open(2), open(1), open(3)
		expect("a short lease", hurried, leastPromptedTTL-1, false)
		time.Sleep(time.Minute)
		expect("before the upgrade", first, 10, false)
		version = compat.Third
		expect("a new stream", open(4), 10, false)
		expect("a long lease beside a short one", hurried, 10, false)
		expect("after the upgrade", first, 10, true)
		expect("out of turn", second, 10, false)
		time.Sleep(promptPause)
		expect("the same token again", again, 10, false)
		expect("in turn", second, 10, true)
	})
}
