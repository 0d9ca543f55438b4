package state

import (
	"math/rand/v2"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// usualWrites have every field that the decoder knows.
func usualWrites() []proto.Message {
	whole := &pb.PutRequest{Key: []byte("k"), Value: []byte("v"), Lease: -3, PrevKv: true, IgnoreValue: true, IgnoreLease: true}
	deletion := &pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: []byte("b"), PrevKv: true}
	t := txn(whole, put("a", ""), deletion, keys("a", "b"))
	t.Failure = txn(keys("c", ""), del("d", "")).Success
	t.Compare = []*pb.Compare{
		{Key: []byte("a"), RangeEnd: []byte("b"), Result: pb.Compare_LESS, TargetUnion: &pb.Compare_Version{Version: 1}},
		{Key: []byte("a"), Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{}},
		{Key: []byte("a"), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: 1 << 40}},
		{Key: []byte("a"), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte("v")}},
		{Key: []byte("a"), Target: -1, TargetUnion: &pb.Compare_Lease{Lease: -1}},
	}
	return []proto.Message{whole, deletion, t, txn(put("b", "c")), put("d", "e"), txn()}
}

func TestTheDecoderAgreesWithProtobuf(t *testing.T) {
	var d requestDecoder
	random, taken := rand.New(rand.NewPCG(1, 2)), 0
	for range 10_000 {
		for _, req := range usualWrites() {
			body, _ := proto.Marshal(req)
			changes := random.IntN(3)
			for i := 0; i < changes && len(body) > 0; i++ {
				switch at := random.IntN(len(body)); random.IntN(4) {
				case 0:
					body = slices.Concat(body, body[at:])
				case 1:
					body = body[:at]
				default:
					body[at] ^= 1 << random.IntN(8)
				}
			}
			e := envelope{kind: requestKind(req), body: body}
			got, ok := d.usual(&envelope{kind: e.kind, body: body})
			if want, err := e.request(); ok && (err != nil || !proto.Equal(got, want)) || !ok && changes == 0 {
				t.Fatalf("%x gives %v (%t), want %v (%v)", body, got, ok, want, err)
			}
			if ok && changes > 0 {
				taken++
			}
		}
	}
	if taken == 0 {
		t.Error("no changed message was compared")
	}
}

func TestNestedTransactionsDecodeAsProtobufDoes(t *testing.T) {
	inner := txn(append(usualWrites(), &pb.RangeRequest{Key: []byte("a"), Limit: 3, CountOnly: true})...)
	whole, _ := proto.Marshal(&pb.TxnRequest{Success: txn(inner, txn()).Success, Failure: inner.Success})
	for bit := -1; bit < 8*len(whole); bit++ {
		body := slices.Clone(whole)
		if bit >= 0 {
			body[bit/8] ^= 1 << (bit % 8)
		}
		got, want := new(pb.TxnRequest), new(pb.TxnRequest)
		ok, err := decodeNested(body, got, deepestNesting), proto.Unmarshal(body, want)
		if ok && (err != nil || !proto.Equal(got, want)) || !ok && bit < 0 {
			t.Fatalf("%x gives %v (%t), want %v (%v)", body, got, ok, want, err)
		}
	}
}

func TestAnUnreadReplyOutlastsLaterCommands(t *testing.T) {
	n := newNode(t)
	n.do(put("a", "1"), put("b", "2"))
	b, fx := n.Begin(), Effects{}
	var results []Result
	for _, key := range []string{"a", "b"} {
		result, err := Apply(b, b.Mark().Index+1, 1, n.command(Server, txn(keys(key, ""), put("c", key))), true, &fx)
		n.check(err)
		results = append(results, result)
	}
	b.Publish()
	for i, want := range []string{"1", "2"} {
		reply := n.handOver(results[i], &fx).Reply.(*pb.TxnResponse)
		same(t, "the value", string(reply.Responses[0].GetResponseRange().Kvs[0].Value), want)
	}
}
