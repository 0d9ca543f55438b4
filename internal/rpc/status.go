package rpc

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// The header blocks of nearly every call.
var (
	grpcResponse = []hpack.HeaderField{
		{Name: ":status", Value: "200"},
		{Name: "content-type", Value: "application/grpc"},
	}
	plainHeaders = encodeFields(grpcResponse)
	okTrailers   = encodeFields(statusFields(nil))
)

// The whole responses to requests that are not quite gRPC.
var (
	notAPost = encodeFields(
		[]hpack.HeaderField{{Name: ":status", Value: "405"}, {Name: "allow", Value: "POST"}},
		statusFields(status.New(codes.Internal, "rpc: a gRPC request must be a POST")))
	wrongContentType = encodeFields(
		[]hpack.HeaderField{{Name: ":status", Value: "415"}},
		statusFields(status.New(codes.InvalidArgument, "rpc: the content type must be application/grpc")))
)

// encodeFields encodes a header block that uses no dynamic table, so that it
// is valid on any connection, in any order.
func encodeFields(lists ...[]hpack.HeaderField) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	encoder.SetMaxDynamicTableSizeLimit(0)
	for _, fields := range lists {
		for _, f := range fields {
			_ = encoder.WriteField(f) // a bytes.Buffer does not fail
		}
	}
	return block.Bytes()
}

// statusOf returns the status that a handler's error stands for; nil for none.
func statusOf(err error) *status.Status {
	if st, ok := status.FromError(err); ok {
		return st
	}
	return status.FromContextError(err)
}

// encodedStatus is a whole response, for an error that must be cheap to send.
type encodedStatus struct {
	status *status.Status
	block  []byte
}

func (s *Server) encodeStatus(err error) encodedStatus {
	st := statusOf(err)
	return encodedStatus{st, encodeFields(grpcResponse, s.endFields(st))}
}

// endFields are the trailers of a call with that outcome, besides its handler's own.
func (s *Server) endFields(st *status.Status) []hpack.HeaderField {
	if st == nil || s.opts.ErrorTrailers == nil {
		return statusFields(st)
	}
	return append(statusFields(st), metadataFields(s.opts.ErrorTrailers(st))...)
}

func statusFields(st *status.Status) []hpack.HeaderField {
	fields := []hpack.HeaderField{{Name: "grpc-status", Value: strconv.Itoa(int(st.Code()))}}
	if st.Message() != "" {
		fields = append(fields, hpack.HeaderField{Name: "grpc-message", Value: percentEncode(st.Message())})
	}
	if full := st.Proto(); len(full.GetDetails()) > 0 {
		if details, err := proto.Marshal(full); err == nil {
			fields = append(fields, metadataField("grpc-status-details-bin", string(details)))
		}
	}
	return fields
}

// percentEncode escapes what a header value may not hold, or would lose.
func percentEncode(message string) string {
	var out strings.Builder
	for i, b := range []byte(message) {
		if b < ' ' || b > '~' || b == '%' || b == ' ' && (i == 0 || i == len(message)-1) {
			fmt.Fprintf(&out, "%%%02X", b)
		} else {
			out.WriteByte(b)
		}
	}
	return out.String()
}

func metadataFields(md metadata.MD) (fields []hpack.HeaderField) {
	for name, values := range md {
		if strings.HasPrefix(name, ":") || name == "content-type" || name == "grpc-status" || name == "grpc-message" {
			continue
		}
		for _, value := range values {
			fields = append(fields, metadataField(name, value))
		}
	}
	return fields
}

func metadataField(name, value string) hpack.HeaderField {
	if strings.HasSuffix(name, "-bin") {
		value = base64.RawStdEncoding.EncodeToString([]byte(value))
	}
	return hpack.HeaderField{Name: name, Value: value}
}
