package proxy

// A watcher that lags gets responses of hundreds of kilobytes. Decoding and encoding one again takes five copies
// of it, and a flood makes every stream lag at once. So all but the first event of a large response stay encoded,
// as the unknown fields of its message. Package client decodes them in the rare cases in which it must.

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

const (
	// backlogBytes is the size from which a response stays encoded.
	backlogBytes = 16 << 10
	eventsField  = 11
)

// backlogCodec is gRPC's own for every other message.
type backlogCodec struct{ encoding.CodecV2 }

func newBacklogCodec() backlogCodec { return backlogCodec{encoding.GetCodecV2(grpcproto.Name)} }

// Name is empty, which leaves the content type as it is.
func (backlogCodec) Name() string { return "" }

func (c backlogCodec) Unmarshal(data mem.BufferSlice, into any) error {
	response, isWatch := into.(*pb.WatchResponse)
	if !isWatch || data.Len() < backlogBytes {
		return c.CodecV2.Unmarshal(data, into)
	}
	encoded := data.Materialize()
	cut := startOfLaterEvents(encoded)
	if err := proto.Unmarshal(encoded[:cut], response); err != nil {
		return err
	}
	fields := response.ProtoReflect()
	if len(fields.GetUnknown()) > 0 { // of a later API
		return proto.Unmarshal(encoded, response)
	}
	fields.SetUnknown(encoded[cut:])
	return nil
}

// startOfLaterEvents returns where the first event ends, if only events follow it. Otherwise it returns the length.
func startOfLaterEvents(encoded []byte) int {
	cut := 0
	for rest := encoded; len(rest) > 0; {
		number, _, size := protowire.ConsumeField(rest)
		if size < 0 || cut > 0 && number != eventsField {
			return len(encoded)
		}
		rest = rest[size:]
		if cut == 0 && (number == eventsField || len(rest) == 0) {
			cut = len(encoded) - len(rest)
		}
	}
	return cut
}

// Marshal takes the encoded events out of a response, and sends them as they are.
func (c backlogCodec) Marshal(message any) (mem.BufferSlice, error) {
	response, isWatch := message.(*pb.WatchResponse)
	if !isWatch || len(response.ProtoReflect().GetUnknown()) == 0 {
		return c.CodecV2.Marshal(message)
	}
	later := response.ProtoReflect().GetUnknown()
	response.ProtoReflect().SetUnknown(nil)
	start, err := proto.Marshal(response)
	return mem.BufferSlice{mem.SliceBuffer(start), mem.SliceBuffer(later)}, err
}
