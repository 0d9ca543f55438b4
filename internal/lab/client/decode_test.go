package client

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"
)

func TestDecodingAgreesWithTheLibrary(t *testing.T) {
	number, text := rapid.Int64(), rapid.SliceOf(rapid.Byte())
	seldom := rapid.Map(rapid.IntRange(0, 20), func(n int) int64 { return int64(n / 20) })
	pair := rapid.OneOf(rapid.Just[*mvccpb.KeyValue](nil), rapid.Custom(func(t *rapid.T) *mvccpb.KeyValue {
		return &mvccpb.KeyValue{
			Key: text.Draw(t, "key"), Value: text.Draw(t, "value"), Lease: seldom.Draw(t, "lease"),
			CreateRevision: number.Draw(t, "created"), ModRevision: number.Draw(t, "modified"), Version: number.Draw(t, "version"),
		}
	}))
	header := rapid.OneOf(rapid.Just[*pb.ResponseHeader](nil), rapid.Custom(func(t *rapid.T) *pb.ResponseHeader {
		id := rapid.Uint64()
		return &pb.ResponseHeader{ClusterId: id.Draw(t, "cluster"), MemberId: id.Draw(t, "member"), Revision: number.Draw(t, "revision"), RaftTerm: id.Draw(t, "term")}
	}))
	event := rapid.Custom(func(t *rapid.T) *mvccpb.Event {
		return &mvccpb.Event{Type: mvccpb.Event_EventType(seldom.Draw(t, "type")), Kv: pair.Draw(t, "now"), PrevKv: pair.Draw(t, "previous")}
	})
	var reused decoder // nothing may be left over from one message to the next
	rapid.Check(t, func(t *rapid.T) {
		agree := func(sent proto.Message, decode func([]byte) (proto.Message, error)) {
			encoded, _ := proto.Marshal(sent)
			for _, input := range [][]byte{encoded, encoded[:rapid.IntRange(0, len(encoded)).Draw(t, "cut")]} {
				want := sent.ProtoReflect().New().Interface()
				wantErr := proto.Unmarshal(input, want)
				if got, err := decode(input); (err == nil) != (wantErr == nil) || (err == nil && !proto.Equal(got, want)) {
					t.Fatalf("got %v, %v; want %v, %v", got, err, want, wantErr)
				}
			}
		}
		agree(&pb.WatchResponse{
			Header: header.Draw(t, "header"), WatchId: number.Draw(t, "id"), CompactRevision: seldom.Draw(t, "compacted"), Events: rapid.SliceOfN(event, 0, 3).Draw(t, "events"),
		}, func(input []byte) (proto.Message, error) { return reused.message(input, &pb.WatchResponse{}) })
		agree(&pb.RangeResponse{
			Header: header.Draw(t, "header"), Kvs: rapid.SliceOfN(pair, 0, 3).Draw(t, "keys"), More: rapid.Bool().Draw(t, "more"), Count: number.Draw(t, "count"),
		}, func(input []byte) (proto.Message, error) {
			reply := &pb.RangeResponse{Count: 7, More: true}
			return reply, decodeReply(input, reply)
		})
	})
}
