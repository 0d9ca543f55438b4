//go:build faults

package scenarios

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// keyAround draws a key before, under or after the prefix "in/".
func keyAround(random *rand.Rand) string {
	return fmt.Sprint([]string{"a/", "in/", "in/", "in0"}[random.IntN(4)], random.IntN(6))
}

// churnAround writes such keys in every way, with some large values, and returns the last revision.
func (s *stage) churnAround(client *clientv3.Client, random *rand.Rand) int64 {
	ctx := s.within(patience)
	lease, err := client.Grant(ctx, 600)
	s.must(err)
	for i := range 80 {
		key, value := keyAround(random), strings.Repeat("v", []int{0, 10, 10, 5 << 10, 600 << 10}[random.IntN(5)])
		ops := []clientv3.Op{
			clientv3.OpPut(key, value), clientv3.OpPut(key, value), clientv3.OpPut(key, value, clientv3.WithLease(lease.ID)), clientv3.OpDelete(key),
			clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpPut("a/beside", ""), clientv3.OpDelete(key), clientv3.OpPut("in/beside", value)}, nil),
		}
		s.succeeds(client.Do(ctx, ops[random.IntN(len(ops))]))
		if i == 60 {
			s.succeeds(client.Revoke(ctx, lease.ID))
			lease.ID = clientv3.NoLease
		}
	}
	last, err := client.Put(ctx, "in/last", "")
	s.must(err)
	return last.Header.Revision
}

// expectSameRanges compares two nodes' answers to ranges with all kinds of options.
func (s *stage) expectSameRanges(a, b *node, random *rand.Rand, last int64) {
	s.t.Helper()
	seldom := func(n int64) int64 { return random.Int64N(n) * (random.Int64N(3) / 2) }
	for range 150 {
		request := &pb.RangeRequest{
			Key: []byte(keyAround(random)), RangeEnd: []byte([]string{"", "\x00", "in0", keyAround(random)}[random.IntN(4)]),
			Revision: seldom(last + 3), Limit: seldom(4), MinModRevision: seldom(last), KeysOnly: seldom(2) > 0, CountOnly: seldom(2) > 0,
			SortOrder: pb.RangeRequest_SortOrder(seldom(3)), SortTarget: pb.RangeRequest_SortTarget(seldom(5)), Serializable: random.IntN(2) > 0,
		}
		ask := func(n *node) (reply *pb.RangeResponse, refusal string) {
			s.eventually("a range", func() (err error) {
				if reply, err = pb.NewKVClient(n.Conn()).Range(s.within(patience), request, grpc.MaxCallRecvMsgSize(1<<30)); status.Code(err) == codes.OutOfRange {
					refusal = err.Error()
					return nil
				} else if err == nil {
					reply.Header.MemberId = 0
				}
				return err
			})
			return reply, refusal
		}
		got, gotRefusal := ask(a)
		if want, refusal := ask(b); !proto.Equal(got, want) || gotRefusal != refusal {
			s.t.Fatalf("%v: %s gave %.300v %s, and %s gave %.300v %s", request, a.Name, got, gotRefusal, b.Name, want, refusal)
		}
	}
}

// expectSameEvents compares what two nodes' watches give from the compaction's revision to another, which must have changed "in/last".
func (s *stage) expectSameEvents(a, b *node, prefix string, from, last int64) {
	s.t.Helper()
	replay := func(n *node) []*mvccpb.Event {
		var all []*mvccpb.Event
		for reply := range s.goClient(n).Watch(s.within(patience), prefix, clientv3.WithPrefix(), clientv3.WithRev(from), clientv3.WithPrevKV()) {
			s.must(reply.Err())
			if all = append(all, reply.Events...); len(all) > 0 && all[len(all)-1].Kv.ModRevision >= last {
				break
			}
		}
		return all
	}
	got, want := replay(a), replay(b)
	if len(got) != len(want) {
		s.t.Fatalf("%q from %d: %s gave %d events, and %s gave %d", prefix, from, a.Name, len(got), b.Name, len(want))
	}
	for i := range got {
		if !proto.Equal(got[i], want[i]) {
			s.t.Fatalf("%q from %d: %s gave %.150v after %.150v, and %s gave %.150v after %.150v", prefix, from, a.Name, got[i].Kv, got[i].PrevKv, b.Name, want[i].Kv, want[i].PrevKv)
		}
	}
}

func TestPartialFilesFromDeltasALeapAndPiecesAnswerAsTheVoterDoes(t *testing.T) {
	s := start(t, 1)
	voter, random := s.Node(0), rand.New(rand.NewPCG(1, 2))
	fed, returning := s.startPartial("in/"), s.startPartial("in/")
	client := s.goClient(fed)
	for range 2 {
		missed := s.churnAround(client, random)
		s.expectSameLists(returning, voter, "in/", 0)
		s.must(returning.Terminate(s.within(patience)))
		floor := missed - random.Int64N(40)
		s.succeeds(client.Compact(s.within(patience), floor, clientv3.WithCompactPhysical()))
		last := s.churnAround(client, random)
		s.run(returning)
		s.must(returning.WaitHealthy(s.within(patience)))
		for _, partial := range []*node{fed, returning, s.startPartial("in/")} {
			s.expectSameRanges(partial, voter, random, last)
			s.expectSameEvents(partial, voter, "in/", floor, last)
			s.expectSameEvents(partial, voter, "in", floor, last)
		}
	}
}
