package client

import (
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// proto.Unmarshal allocates seven times for an event, which at two million events a second was a third
// of the load generator's time. So the usual forms of events and ranges are read here, and all else there.

// errUnusual hands a message over to proto.Unmarshal.
var errUnusual = errors.New("not in the usual form")

// decoder reuses one watch response.
type decoder struct {
	watch  pb.WatchResponse
	header pb.ResponseHeader
	slots  []*eventSlot
}

type eventSlot struct {
	event         mvccpb.Event
	now, previous mvccpb.KeyValue
}

// message decodes one of a stream's messages. The result may point into encoded, and lasts until the next call.
func (d *decoder) message(encoded []byte, like proto.Message) (proto.Message, error) {
	if _, ok := like.(*pb.WatchResponse); ok && d.events(encoded) == nil {
		return &d.watch, nil
	}
	message := like.ProtoReflect().New().Interface()
	return message, proto.Unmarshal(encoded, message)
}

// decodeReply fills in the reply to a call, which may then point into encoded.
func decodeReply(encoded []byte, reply proto.Message) error {
	if keys, ok := reply.(*pb.RangeResponse); ok && decodeRange(encoded, keys) == nil {
		return nil
	}
	return proto.Unmarshal(encoded, reply)
}

// fields reads a message whose tags each take one byte: the field's number, shifted, plus one of these.
type fields struct {
	rest []byte
	err  error
}

const (
	number = byte(protowire.VarintType)
	nested = byte(protowire.BytesType)
)

func (f *fields) more() bool { return len(f.rest) > 0 && f.err == nil }

func (f *fields) skip(size int) {
	if size < 0 {
		f.err = errUnusual
	} else {
		f.rest = f.rest[1+size:]
	}
}

func (f *fields) number() int64 {
	value, size := protowire.ConsumeVarint(f.rest[1:])
	f.skip(size)
	return int64(value)
}

func (f *fields) bytes() []byte {
	value, size := protowire.ConsumeBytes(f.rest[1:])
	f.skip(size)
	return slices.Clip(value)
}

func (f *fields) fail(err error) {
	if err != nil {
		f.err = err
	}
}

func (d *decoder) events(encoded []byte) error {
	f, reply := fields{rest: encoded}, &d.watch
	reply.Header, reply.WatchId, reply.Events = nil, 0, reply.Events[:0]
	for f.more() {
		switch f.rest[0] {
		case 1<<3 | nested:
			reply.Header = &d.header
			f.fail(decodeHeader(f.bytes(), reply.Header))
		case 2<<3 | number:
			reply.WatchId = f.number()
		case 11<<3 | nested:
			if len(d.slots) == len(reply.Events) {
				d.slots = append(d.slots, &eventSlot{})
			}
			slot := d.slots[len(reply.Events)]
			reply.Events = append(reply.Events, &slot.event)
			f.fail(slot.decode(f.bytes()))
		default:
			return errUnusual
		}
	}
	return f.err
}

func (s *eventSlot) decode(encoded []byte) error {
	f := fields{rest: encoded}
	s.event.Kv, s.event.PrevKv = nil, nil
	for f.more() {
		switch f.rest[0] {
		case 2<<3 | nested:
			s.event.Kv = &s.now
			f.fail(decodePair(f.bytes(), &s.now))
		case 3<<3 | nested:
			s.event.PrevKv = &s.previous
			f.fail(decodePair(f.bytes(), &s.previous))
		default:
			return errUnusual
		}
	}
	return f.err
}

func decodeRange(encoded []byte, reply *pb.RangeResponse) error {
	f := fields{rest: encoded}
	reply.Header, reply.Kvs, reply.More, reply.Count = nil, nil, false, 0
	for f.more() {
		switch f.rest[0] {
		case 1<<3 | nested:
			reply.Header = &pb.ResponseHeader{}
			f.fail(decodeHeader(f.bytes(), reply.Header))
		case 2<<3 | nested:
			kv := &mvccpb.KeyValue{}
			reply.Kvs = append(reply.Kvs, kv)
			f.fail(decodePair(f.bytes(), kv))
		case 3<<3 | number:
			reply.More = f.number() != 0
		case 4<<3 | number:
			reply.Count = f.number()
		default:
			return errUnusual
		}
	}
	return f.err
}

func decodeHeader(encoded []byte, header *pb.ResponseHeader) error {
	f := fields{rest: encoded}
	header.ClusterId, header.MemberId, header.Revision, header.RaftTerm = 0, 0, 0, 0
	for f.more() {
		switch f.rest[0] {
		case 1<<3 | number:
			header.ClusterId = uint64(f.number())
		case 2<<3 | number:
			header.MemberId = uint64(f.number())
		case 3<<3 | number:
			header.Revision = f.number()
		case 4<<3 | number:
			header.RaftTerm = uint64(f.number())
		default:
			return errUnusual
		}
	}
	return f.err
}

func decodePair(encoded []byte, kv *mvccpb.KeyValue) error {
	f := fields{rest: encoded}
	kv.Key, kv.CreateRevision, kv.ModRevision, kv.Version, kv.Value = nil, 0, 0, 0, nil
	for f.more() {
		switch f.rest[0] {
		case 1<<3 | nested:
			kv.Key = f.bytes()
		case 2<<3 | number:
			kv.CreateRevision = f.number()
		case 3<<3 | number:
			kv.ModRevision = f.number()
		case 4<<3 | number:
			kv.Version = f.number()
		case 5<<3 | nested:
			kv.Value = f.bytes()
		default:
			return errUnusual
		}
	}
	return f.err
}
