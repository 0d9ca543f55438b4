package state

import (
	"bytes"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"
)

func TestARangeReplyEncodesAsProtobufDoes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		number := func() int64 { return rapid.Int64().Draw(t, "number") }
		text := func(least int) []byte {
			return bytes.Repeat([]byte{'x'}, rapid.IntRange(least, 20_000).Draw(t, "length"))
		}
		reply := &pb.RangeResponse{
			Header: &pb.ResponseHeader{ClusterId: uint64(number()), MemberId: uint64(number()), Revision: number(), RaftTerm: uint64(number())},
			More:   rapid.Bool().Draw(t, "more"), Count: number(),
		}
		for range rapid.IntRange(0, 3).Draw(t, "keys") {
			reply.Kvs = append(reply.Kvs, &mvccpb.KeyValue{Key: text(1), Value: text(0), CreateRevision: number(), ModRevision: number(), Version: number(), Lease: number()})
		}
		if rapid.Bool().Draw(t, "small list") {
			reply.ProtoReflect().SetUnknown(appendKeyValue(nil, &version{key: text(1)}))
		}
		own := (*RangeReply)(reply)
		if want, _ := proto.Marshal(reply); !bytes.Equal(own.AppendEncoded(nil), want) || own.EncodedSize() != len(want) {
			t.Fatalf("got %.40x of size %d, want %.40x of %d", own.AppendEncoded(nil), own.EncodedSize(), want, len(want))
		}
	})
}

func TestARangeDecodesAsProtobufDoes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := func() []byte { return rapid.SliceOfN(rapid.Byte(), 0, 200).Draw(t, "text") }
		encoded, _ := proto.Marshal(&pb.RangeRequest{Key: text(), RangeEnd: text(), Serializable: rapid.Bool().Draw(t, "serializable")})
		if rapid.Bool().Draw(t, "garbled") {
			encoded = append(encoded, text()...)
		}
		var got, want pb.RangeRequest
		if err, wantErr := DecodeRange(encoded, &got), proto.Unmarshal(encoded, &want); (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(&got, &want) {
			t.Fatalf("%x gives %v (%v), want %v (%v)", encoded, &got, err, &want, wantErr)
		}
	})
}
