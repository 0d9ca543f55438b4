package rpc

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"io"
	"math"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// messageSize returns the size, with its prefix, of the message that input
// starts with. Until the prefix is whole, that is at least the prefix.
func messageSize(input []byte) int {
	if len(input) < prefixSize {
		return prefixSize
	}
	return prefixSize + int(binary.BigEndian.Uint32(input[1:]))
}

func hasMessage(input []byte) bool { return len(input) >= messageSize(input) }

// errTooLarge has grpc-go's wording, which some clients look for.
func errTooLarge(size, limit int) error {
	return status.Errorf(codes.ResourceExhausted, "grpc: received message larger than max (%d vs. %d)", size, limit)
}

func asMessage(value any) (proto.Message, error) {
	message, ok := value.(proto.Message)
	if !ok {
		return nil, status.Errorf(codes.Internal, "rpc: a %T is not a protobuf message", value)
	}
	return message, nil
}

// An Encoder is a message that writes its own protobuf, which spares the reflection.
type Encoder interface {
	EncodedSize() int
	AppendEncoded([]byte) []byte
}

// encode returns a message with its prefix, having paid for a large one. Replies
// are never compressed, which the protocol leaves to the sender.
func (s *Stream) encode(value any) (*buffer, error) {
	if encoder, ok := value.(Encoder); ok {
		size := encoder.EncodedSize()
		if err := s.payToEncode(size); err != nil {
			return nil, err
		}
		b := newBuffer()
		b.bytes = encoder.AppendEncoded(appendPrefix(slices.Grow(b.bytes, prefixSize+size), size))
		return b, nil
	}
	message, err := asMessage(value)
	if err != nil {
		return nil, err
	}
	size := proto.Size(message)
	if err := s.payToEncode(size); err != nil {
		return nil, err
	}
	return marshal(message, size)
}

func (s *Stream) payToEncode(size int) error {
	if size <= writeSize {
		return nil
	}
	if size > math.MaxInt32 {
		return status.Errorf(codes.ResourceExhausted, "rpc: a reply of %d bytes is over the limit of 2 GiB", size)
	}
	s.conn.mu.Lock()
	defer s.conn.unlock()
	return s.payToQueue(prefixSize + size)
}

// appendPrefix begins an uncompressed message of that size.
func appendPrefix(b []byte, size int) []byte {
	return binary.BigEndian.AppendUint32(append(b, 0), uint32(size))
}

// marshal needs the size that proto.Size has just returned.
func marshal(message proto.Message, size int) (*buffer, error) {
	b := newBuffer()
	return b, b.add(message, size)
}

// add appends a message with its prefix. It needs the size as marshal does.
func (b *buffer) add(message proto.Message, size int) (err error) {
	b.bytes = appendPrefix(b.bytes, size)
	if b.bytes, err = (proto.MarshalOptions{UseCachedSize: true}).MarshalAppend(b.bytes, message); err != nil {
		return status.Errorf(codes.Internal, "rpc: cannot encode the reply: %v", err)
	}
	return nil
}

// decode fills value from one whole message with its prefix.
func (s *Stream) decode(input []byte, value any) error {
	message, err := asMessage(value)
	if err != nil {
		return err
	}
	payload := input[prefixSize:]
	switch flag := input[0]; {
	case flag == 1 && s.metadata.encoding == "gzip":
		if payload, err = gunzip(payload, s.conn.server.opts.MaxRequest); err != nil {
			return err
		}
	case flag != 0:
		return status.Error(codes.Internal, "rpc: a message is marked as compressed, but the call names no compression")
	}
	if err := s.payForDecoding(payload, message.ProtoReflect().Descriptor()); err != nil {
		return err
	}
	if err := proto.Unmarshal(payload, message); err != nil {
		return status.Errorf(codes.Internal, "rpc: cannot decode the request: %v", err)
	}
	if door := s.method.door; door != nil {
		return door.Admit(s, message)
	}
	return nil
}

func gunzip(compressed []byte, limit int) ([]byte, error) {
	var plain []byte
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err == nil {
		plain, err = io.ReadAll(io.LimitReader(reader, int64(limit)+1))
	}
	if err != nil {
		return nil, status.Errorf(codes.Internal, "rpc: cannot decompress the request: %v", err)
	}
	if len(plain) > limit {
		return nil, errTooLarge(len(plain), limit)
	}
	return plain, nil
}
