//go:build faults

package scenarios

import (
	"errors"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// firstResponse passes over progress.
func (s *stage) firstResponse(watch clientv3.WatchChan) clientv3.WatchResponse {
	s.t.Helper()
	for {
		select {
		case response := <-watch:
			if !response.IsProgressNotify() {
				return response
			}
		case <-time.After(patience):
			s.t.Fatal("the watch is silent")
		}
	}
}

// Go's client joins fragments under the first one's header. With an interceptor of its own, it cannot be told from any other.
//
// Promises: watch-1.
func TestEveryFragmentHasTheHeaderOfTheWholeResponse(t *testing.T) {
	const keys = 30
	s := start(t, 1)
	n := s.Node(0)
	s.fill(n, "large/", keys, 100<<10)
	deleted, err := pb.NewKVClient(n.Conn()).DeleteRange(s.within(patience), &pb.DeleteRangeRequest{Key: []byte("large/"), RangeEnd: []byte("large0")})
	s.must(err)
	last := deleted.Header.Revision

	stream, err := pb.NewWatchClient(n.Conn()).Watch(s.within(patience))
	s.must(err)
	create := &pb.WatchCreateRequest{Key: []byte("large/"), RangeEnd: []byte("large0"), StartRevision: last, PrevKv: true, Fragment: true}
	s.must(stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
	created, err := stream.Recv()
	if s.must(err); created.Header.Revision >= last {
		t.Errorf("the reply to the create claims revision %d before its events", created.Header.Revision)
	}
	for events := 0; events < keys; {
		response, err := stream.Recv()
		s.must(err)
		if len(response.Events) == keys {
			t.Fatal("the response came whole")
		}
		if events += len(response.Events); response.Header.Revision != last || response.Fragment != (events < keys) {
			t.Errorf("after %d of the %d events of revision %d: header %d, fragment %v", events, keys, last, response.Header.Revision, response.Fragment)
		}
	}
}

// The replica that is cut off has not heard of the compaction, which is the store's first.
func TestQuietWatchIsMovedPastTheFirstCompaction(t *testing.T) {
	s := start(t, 3)
	leader, followers := s.roles()
	client := clustertest.Client(t, clientv3.Config{Endpoints: []string{followers[0].ClientURL}})
	quiet, busy := client.Watch(t.Context(), "quiet"), client.Watch(t.Context(), "busy")
	s.fill(leader, "other/", 10, 1)
	current := s.put(leader, "busy", "")
	s.firstResponse(busy)
	client.SetEndpoints(leader.ClientURL) // for the next stream

	s.Partition(cluster.Reset, followers[0])
	followers[0].Pause()
	s.eventually("compact", func() error {
		_, err := pb.NewKVClient(leader.Conn()).Compact(s.within(requestTimeout), &pb.CompactionRequest{Revision: current - 1})
		if errors.Is(err, rpctypes.ErrGRPCCompacted) { // by an earlier try
			return nil
		}
		return err
	})
	followers[0].Resume()
	s.awaitMetric(followers[0], "swapline_watch_streams_moved_total", 1)
	s.Heal()
	s.put(leader, "quiet", "")
	var fault error
	if response := s.firstResponse(quiet); response.Err() != nil {
		fault = fmt.Errorf("a watch that was current at revision %d ended at a floor of %d: %w", current, response.CompactRevision, response.Err())
	}
	s.must(fault)
}

// Setting a password, even the same one, has the user's streams moved.
func TestMovedWatchHearsNothingFromBeforeItsStart(t *testing.T) {
	s := start(t, 1)
	config := clientv3.Config{Endpoints: s.Endpoints()}
	admin, ctx := clustertest.Client(t, config), s.within(patience)
	must := func(_ any, err error) { t.Helper(); s.must(err) }
	must(admin.UserAdd(ctx, "root", "secret"))
	must(admin.UserGrantRole(ctx, "root", "root"))
	must(admin.Put(ctx, "key", "before"))
	must(admin.AuthEnable(ctx))

	config.Username, config.Password = "root", "secret"
	client := clustertest.Client(t, config)
	watch := client.Watch(ctx, "key")
	must(client.UserChangePassword(ctx, "root", "secret"))
	must(client.Put(ctx, "key", "after"))
	response := s.firstResponse(watch)
	s.must(response.Err())
	var fault error
	if value := string(response.Events[0].Kv.Value); value != "after" {
		fault = fmt.Errorf("a watch from now heard the put of %q", value)
	}
	s.must(fault)
}

// npm's etcd3 resumes after the last header that it saw, even that of a create.
func TestResumedWatchIsNotSetBackByALaggingReplica(t *testing.T) {
	s := start(t, 3)
	leader, followers := s.roles()
	s.put(followers[0], "key", "first")
	s.Partition(cluster.Reset, followers[0])
	s.fill(leader, "other/", 10, 1)
	heard := s.put(leader, "key", "second")

	stream, err := pb.NewWatchClient(followers[0].Conn()).Watch(s.within(longEnough))
	s.must(err)
	create := &pb.WatchCreateRequest{Key: []byte("key"), StartRevision: heard + 1}
	s.must(stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
	var fault error
	// A replica that keeps the client waiting, or ends the stream, does no harm.
	if response, err := stream.Recv(); err == nil && !response.Canceled && response.Header.Revision < heard {
		fault = fmt.Errorf("a watch that had heard revision %d got a header of %d", heard, response.Header.Revision)
	}
	s.must(fault)
}
