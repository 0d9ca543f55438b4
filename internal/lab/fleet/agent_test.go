package fleet

import (
	"net"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/dataset"
)

func TestAnAgentWhoseHomeDiesWhileItReconnectsResumesElsewhere(t *testing.T) {
	servers := map[string]*grpc.Server{}
	var target client.Target
	for range 2 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		server, url := grpc.NewServer(), "http://"+listener.Addr().String()
		pb.RegisterLeaseServer(server, new(slowLessor))
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		servers[url], target.Endpoints = server, append(target.Endpoints, url)
	}
	s, err := newShard(Config{Target: target, Data: dataset.Dataset{Groups: 2, KeysPerGroup: 1}, Connections: 2}, 0, 1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.close)
	s.do(func() {
		s.renewals, s.agents[0].watchers, s.agents[1].watchers = nil, nil, nil
		s.joinNext()
	})
	if s.await(func() int { return 2 - s.joined }) > 0 {
		t.Fatal("no connection")
	}
	a := s.agents[0]
	s.do(func() {
		servers[a.home].Stop()
		a.drop(time.Now(), (*link).leave)
	})
	if s.await(func() int { return a.lostAt.Compare(time.Time{}) }) > 0 {
		t.Error("it waits for its home")
	}
}

func TestAWatchThatTheFleetItselfCutsOffIsAnOrphan(t *testing.T) {
	s, _, _ := oneLease(t)
	a, w := s.agents[0], &watcher{heard: []sighting{}, listOnly: true}
	s.do(func() {
		a.watchers = []*watcher{w}
		a.openWatches("")
		a.link.leave()
	})
	s.await(func() int {
		if a.watches != nil {
			return 1
		}
		return 0
	})
	s.do(func() {
		if !w.orphan {
			t.Error("the store is held to its history")
		}
	})
}
