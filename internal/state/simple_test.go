package state

import (
	"bytes"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func compareAndSwap(key string) *pb.TxnRequest {
	swap := txn(&pb.PutRequest{Key: []byte(key), Value: make([]byte, 256), Lease: 7})
	swap.Compare = []*pb.Compare{{Key: []byte(key), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: 5}}}
	swap.Failure = txn(&pb.RangeRequest{Key: []byte(key)}).Success
	return swap
}

func encoded(t testing.TB, m proto.Message) []byte {
	b, err := proto.Marshal(m)
	wantError(t, err, nil)
	return b
}

func TestCommonWritesAreSimple(t *testing.T) {
	k := []byte("k")
	if SimplePut(Server, encoded(t, &pb.PutRequest{Key: k, PrevKv: true})) == nil || SimpleTxn(Server, encoded(t, compareAndSwap("k"))) == nil ||
		SimpleDeletion(Server, encoded(t, &pb.DeleteRangeRequest{Key: k, PrevKv: true})) == nil {
		t.Error("one is not")
	}
}

// Whatever is taken for simple must be valid, and must become the command that the usual way makes.
func FuzzSimple(f *testing.F) {
	k := []byte("k")
	put, deletion, read := &pb.PutRequest{Key: k}, &pb.DeleteRangeRequest{Key: k}, &pb.RangeRequest{Key: k}
	wideComparison := compareAndSwap("k")
	wideComparison.Compare[0].RangeEnd = []byte("z")
	for _, m := range []proto.Message{
		put, deletion, compareAndSwap("k"), compareAndSwap(""), wideComparison, &pb.PutRequest{Key: k, IgnoreValue: true}, &pb.PutRequest{Key: make([]byte, 64<<10)},
		del("a", "b"), txn(put, put), txn(put, deletion), txn(deletion), txn(read), txn(txn(put)), txn(put, del("a", "b")), txn(put, &pb.RangeRequest{Key: k, SortOrder: 9}),
		&pb.TxnRequest{Success: []*pb.RequestOp{{}}},
	} {
		f.Add(encoded(f, m))
	}
	f.Add(append(encoded(f, put), 10, 0)) // the key again, empty
	f.Fuzz(func(t *testing.T, b []byte) {
		c := Credential{CommonName: "alice"}
		for _, simple := range []Command{SimplePut(c, b), SimpleDeletion(c, b), SimpleTxn(c, b)} {
			if simple == nil {
				continue
			}
			_, req, err := simple.Decode()
			wantError(t, err, nil)
			wantError(t, DefaultLimits.Validate(req), nil)
			usual, err := Request(c, req)
			wantError(t, err, nil)
			if asTxn, ok := req.(*pb.TxnRequest); ok && ReadOnly(asTxn) || !bytes.HasPrefix(usual, simple[:len(simple)-len(b)]) || simple.Wide() {
				t.Fatalf("%v became %x, and the usual way %x", req, simple, usual)
			}
		}
	})
}

func BenchmarkCommandOfACompareAndSwap(b *testing.B) {
	request := encoded(b, compareAndSwap("/registry/leases/kube-node-lease/node-123456"))
	b.Run("simple", func(b *testing.B) {
		for b.ReportAllocs(); b.Loop(); {
			SimpleTxn(Credential{}, request)
		}
	})
	b.Run("decoded", func(b *testing.B) {
		for b.ReportAllocs(); b.Loop(); {
			req := new(pb.TxnRequest)
			wantError(b, proto.Unmarshal(request, req), nil)
			wantError(b, DefaultLimits.Validate(req), nil)
			_, _ = Request(Credential{}, req)
		}
	})
}
