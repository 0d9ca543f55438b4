//go:build faults

package scenarios

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/swapline/swapline/internal/lab/cluster"
)

const bulkyValue = 64 << 10

var deleteBulky = &pb.DeleteRangeRequest{Key: []byte("k/"), RangeEnd: []byte("k0")}

// watchBulky returns a wait for the deletion of so many keys, with their values, in one response.
func (s *stage) watchBulky(n *node, keys int) (await func() error) {
	s.t.Helper()
	watch, err := pb.NewWatchClient(s.ownConn(n)).Watch(s.within(patience), grpc.MaxCallRecvMsgSize(1<<30))
	s.must(err)
	s.must(watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
		CreateRequest: &pb.WatchCreateRequest{Key: deleteBulky.Key, RangeEnd: deleteBulky.RangeEnd, PrevKv: true},
	}}))
	_, err = watch.Recv()
	s.must(err)
	return func() error {
		response, err := watch.Recv()
		if err != nil || len(response.Events) != keys {
			return fmt.Errorf("the watcher got %d events of %d: %w", len(response.GetEvents()), keys, err)
		}
		for i, event := range response.Events {
			if want := fmt.Sprintf("k/%06d", i); string(event.Kv.Key) != want || len(event.PrevKv.GetValue()) != bulkyValue {
				return fmt.Errorf("event %d is of %s, with %d bytes", i, event.Kv.Key, len(event.PrevKv.GetValue()))
			}
		}
		return nil
	}
}

func TestARevisionLargerThanMemoryReachesItsWatcher(t *testing.T) {
	const keys = 5 * smallMemory / 4 / bulkyValue
	s := layOut(t, cluster.Options{Size: 1, Env: []string{fmt.Sprint("GOMEMLIMIT=", smallMemory/2)}})
	s.must(s.StartAll())
	n := s.Node(0)
	s.fill(n, "k/", keys, bulkyValue)
	await := s.watchBulky(n, keys)
	s.staysWithin(smallMemory, func() error {
		if _, err := pb.NewKVClient(n.Conn()).DeleteRange(s.within(patience), deleteBulky); err != nil {
			return err
		}
		return await()
	}, n)
}

func TestASwappingReplicaBorrowsAHugeRevision(t *testing.T) {
	const keys = 40 << 20 / bulkyValue
	s := start(t, 5, shortLog...)
	leader, followers := s.roles()
	behind := followers[0]
	s.fill(leader, "k/", keys, bulkyValue)
	s.beginTransfer(behind)
	s.SetLinks(s.Others(behind, s.donor()), []*node{behind}, cluster.Link{})
	await := s.watchBulky(behind, keys)
	_, err := pb.NewKVClient(leader.Conn()).DeleteRange(s.within(patience), deleteBulky)
	s.must(err)
	if s.must(await()); s.metric(behind, installs) != 0 {
		t.Error("the events came only with the file")
	}
}
