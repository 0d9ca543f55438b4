package state

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func TestASmallListEqualsTheRangeAndALargeOneIsDeclined(t *testing.T) {
	const total = 2 * smallListSteps
	n, random, scratch := newNode(t), rand.New(rand.NewPCG(5, 6)), new(KeyReply)
	for range 3 * total {
		key := numbered(random.IntN(total))
		if random.IntN(5) == 0 {
			n.do(del(key, ""))
		} else {
			n.do(put(key, strings.Repeat("v", random.IntN(3)*random.IntN(200))))
		}
	}
	view := n.Pin()
	defer view.Release()
	sometimes := func(most int64) int64 { return int64(random.IntN(3)/2) * random.Int64N(most+1) }
	declined := 0
	for range 500 {
		first, span := random.IntN(total), random.IntN(total)
		req, head := keys(numbered(first), numbered(first+span)), n.mark().Revision
		req.Limit, req.Revision, req.MinModRevision = sometimes(40), sometimes(head), sometimes(head)
		req.KeysOnly, req.CountOnly = random.IntN(5) == 0, random.IntN(10) == 0
		want := n.get(req)
		reply, err := scratch.List(view, Server, req)
		if errors.Is(err, ErrNotSmall) {
			if declined++; span < smallListSteps/2 && proto.Size(want) < SmallListBytes {
				t.Fatalf("%v was declined", req)
			}
			continue
		}
		n.check(err)
		encoded, err := proto.Marshal(reply)
		n.check(err)
		got := new(pb.RangeResponse)
		if n.check(proto.Unmarshal(encoded, got)); !proto.Equal(got, want) || len(encoded) > SmallListBytes+100 {
			t.Fatalf("%v gave %d bytes:\n%v, and not\n%v", req, len(encoded), got, want)
		}
	}
	if declined == 0 {
		t.Error("no list was too large")
	}
}
