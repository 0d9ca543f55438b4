package state

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/compat"
)

// crowd puts keys that are long enough for a few thousand deletions to spill. Every other one has lease 1.
func (n *node) crowd(count int) {
	n.do(&pb.LeaseGrantRequest{ID: 1, TTL: 60})
	for first := 0; first < count; first += 100 {
		var puts []proto.Message
		for i := first; i < first+100; i++ {
			puts = append(puts, putLeased(fmt.Sprintf("k%06d%s", i, strings.Repeat("-", 2000)), int64(i%2)))
		}
		n.do(txn(puts...))
	}
}

func (n *node) isLong(req proto.Message, wantReply bool) bool {
	b := n.Begin()
	_, err := ApplyShort(b, b.Mark().Index+1, 1, n.command(Server, req), wantReply, new(Effects))
	if !errors.Is(err, ErrLong) {
		n.check(err)
	}
	return err != nil
}

func TestCommandThatSpillsGivesTheSameStateEventsAndReply(t *testing.T) {
	for name, req := range map[string]proto.Message{
		"range": del("k", "l"),
		"lease": &pb.LeaseRevokeRequest{ID: 1},
		"transaction": txn(put("z", "before"), del("k006", "l"), del("k000", "k005"), put("a", "after"),
			&pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte{0}, CountOnly: true}, del("k", "l"), keys("a", "zz")),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inMemory, spilling := newNode(t), newNode(t)
			inMemory.crowd(8000)
			spilling.crowd(8000)
			want := inMemory.do(req)
			same(t, "long", spilling.isLong(req, false), true)

			b, effects := spilling.BeginLarge(t.Context()), Effects{}
			got, err := Apply(b, want.Index, inMemory.mark().Term, spilling.command(Server, req), true, &effects)
			spilling.check(errors.Join(err, b.Commit()))
			if !effects.EventsOmitted || len(effects.Events) > 0 {
				t.Errorf("it kept %d events", len(effects.Events))
			}
			got = spilling.handOver(got, &effects)
			spilling.restart()
			same(t, "reply", got.Reply, want.Reply)
			same(t, "mark", spilling.mark(), inMemory.mark())
			same(t, "hash", spilling.hash(), inMemory.hash())
			same(t, "leases", effects.Leases, inMemory.effects.Leases)
			events := spilling.history(want.Revision)
			same(t, "events", len(events), len(inMemory.effects.Events))
			for i, e := range inMemory.history(want.Revision) {
				if !proto.Equal(events[i], e) {
					t.Fatalf("event %d differs", i)
				}
			}
		})
	}
}

func TestReplicasAgreeOnWhichCommandsAreLong(t *testing.T) {
	agreeOnWhichCommandsAreLong(t, compat.Fifth)
	agreeOnWhichCommandsAreLong(t, compat.Newest)
}

func agreeOnWhichCommandsAreLong(t *testing.T, version compat.Version) {
	comparisons := txn(put("a", ""))
	for range 100 {
		comparisons.Compare = append(comparisons.Compare, &pb.Compare{Key: []byte("k"), RangeEnd: []byte("l"), Result: pb.Compare_GREATER})
	}
	swept, unswept := newNodeAt(t, version), foundNode(t, version, crawlingSweep)
	for _, n := range []*node{swept, unswept} {
		n.crowd(2000)
		same(t, "comparisons of live keys", n.isLong(comparisons, false), true)
		same(t, "a small deletion", n.isLong(del("k0001", "k0002"), true), false)
		n.do(del("k", "l"))
	}
	for _, c := range comparisons.Compare {
		c.Result = pb.Compare_EQUAL
	}
	for _, n := range []*node{swept, unswept} {
		same(t, "comparisons of deleted keys", n.isLong(comparisons, false), version < compat.Sixth)
		n.do(compact(n.do(put("b", "")).Revision))
		if n == swept {
			n.awaitSweep()
		}
		same(t, "comparisons of compacted keys", n.isLong(comparisons, false), false)
	}
}

func BenchmarkLongDeletion(b *testing.B) {
	const count = 500_000
	for name, req := range map[string]proto.Message{"range": del("k", "l"), "lease": &pb.LeaseRevokeRequest{ID: 1}} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				b.StopTimer()
				n := newNode(b)
				n.do(&pb.LeaseGrantRequest{ID: 1, TTL: 60})
				for first := 0; first < count; first += 100 {
					var puts []proto.Message
					for i := first; i < first+100; i++ {
						puts = append(puts, putLeased(fmt.Sprintf("k/%012d", i), 1))
					}
					n.do(txn(puts...))
				}
				n.flush()
				b.StartTimer()
				batch := n.BeginLarge(b.Context())
				_, err := Apply(batch, batch.Mark().Index+1, 1, n.command(Server, req), false, new(Effects))
				n.check(errors.Join(err, batch.Commit()))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/count, "ns/key")
		})
	}
}
