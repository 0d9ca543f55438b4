package state

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state/schema"
)

// takeDelta applies one to the node, as to a partial file.
func (n *node) takeDelta(head DeltaHead, body []byte) error {
	delta, err := DecodeDelta(append(head.Append(nil), body...))
	n.check(err)
	b := n.Begin()
	_, err = delta.Apply(b)
	clear(delta.encoded) // which its caller uses again
	b.Publish()
	return err
}

// extractTo sends all of the node's keys to a partial one, from where that stands.
func (n *node) extractTo(partial *node, whole bool) {
	view := n.Pin()
	defer view.Release()
	x := Extract{
		View: view, Held: schema.SpanSet{{From: []byte("0")}}, Memory: memory.NewPool(memory.ClientBytes).NewAccount(),
		Send: partial.takeDelta, MayEndAt: func(uint64) bool { return true }, MayHold: func(int) bool { return true },
	}
	if whole {
		n.check(x.File(context.Background()))
	} else {
		n.check(x.Since(context.Background(), read(partial, MilestoneOf)))
	}
}

func newPartialNode(t tester) *node {
	n := newNode(t)
	b := n.Begin()
	MakePartial(b, Prefixes{"a", "b", "c", "f", "k", "l"})
	b.Publish()
	return n
}

func (n *node) wantHistoryOf(other *node, from int64) {
	equal := func(a, b *mvccpb.Event) bool { return proto.Equal(a, b) }
	same(n.t, "whether the histories are equal", slices.EqualFunc(n.history(from), other.history(from), equal), true)
}

func (n *node) recordBytes() (sum int) {
	for _, record := range n.records() {
		sum += len(record)
	}
	return sum
}

// Each transaction is as long as a piece of a file, so some piece would end inside one.
//
// Promises: size-1.
func TestAPartialFileIsNoLargerThanAWholeOne(t *testing.T) {
	n, partial := newNode(t), newPartialNode(t)
	rewrite := func(round int) {
		var puts []proto.Message
		for i := range 100 {
			puts = append(puts, put(fmt.Sprint("k", i), letters(uint64(i), deltaBytes/90)+heartbeat(round)))
		}
		n.do(txn(puts...))
	}
	for round := range 20 {
		rewrite(round)
		if round >= 10 {
			n.extractTo(partial, round == 10)
			partial.flush()
		}
	}
	if got, whole := partial.recordBytes(), n.recordBytes(); got > whole*11/10 {
		t.Errorf("its records have %d bytes, and the whole file's %d", got, whole)
	}
	partial.wantHistoryOf(n, 2)
}

func TestAPartialFileHasTheSameHistoryAndNoSpareBase(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n, partial := newNode(t), newPartialNode(t)
		write := func(steps int) {
			for range steps {
				key, other := rapid.SampledFrom([]string{"a", "b"}).Draw(t, "key"), put("c", string(someDocument.Draw(t, "other")))
				one := put(key, string(someDocument.Draw(t, "value")))
				n.do(rapid.SampledFrom([]proto.Message{one, one, one, txn(one, other), del(key, "")}).Draw(t, "write"))
			}
		}
		n.do(put("first", ""))
		write(8)
		n.do(compact(rapid.Int64Range(1, n.mark().Revision).Draw(t, "floor")))
		n.extractTo(partial, true)
		write(8)
		n.extractTo(partial, false)
		from := max(n.mark().Floor, 1) + 1
		partial.wantHistoryOf(n, from)

		last := n.do(put("last", "")).Revision
		n.extractTo(partial, false)
		n.do(compact(last))
		n.extractTo(partial, false)
		partial.awaitSweep()
		same(t, "the keys", partial.get(keys("0", "z")).Kvs, n.get(keys("0", "z")).Kvs)
		bases := 0
		for at := range partial.records() {
			if at.sub >= partialBases {
				bases++
			}
		}
		same(t, "the bases", bases, len(partial.usedBases()))
	})
}
