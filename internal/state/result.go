package state

import (
	"encoding/json"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state/schema"
)

// A Result is the outcome of one command, or of a forwarded query.
type Result struct {
	Index    uint64
	Revision int64         // the store's, after the command
	Reply    proto.Message // its header has only the revision
	Plain    Plain         // stands for Reply until [Result.Finish] or [Result.Message]
	TTLs     []int64       // of Renew, one for each ID; 0 if the lease is gone
	Members  []Member      // of ChangeMembers, all of them
	Err      error         // a gRPC status

	// At most one of these is set: see finish.go.
	job    *awaitedJob
	unread *unreadReply
}

// The first byte of an encoded result.
const (
	resultVersion = 1
	// plainResult is understood by whoever stamps a command.
	plainResult = 2
)

var errMalformedResult = errors.New("state: malformed result, or one of an unknown version")

// AppendBinary encodes r for another replica.
func (r Result) AppendBinary(b []byte) ([]byte, error) {
	if r.Unfinished() {
		return nil, errors.New("state: the result is unfinished")
	}
	b = schema.AppendInt(schema.AppendInt(append(b, resultVersion), int64(r.Index)), r.Revision)
	refusal := status.Convert(r.Err)
	b = schema.AppendBytes(schema.AppendInt(b, int64(refusal.Code())), refusal.Message())
	b = schema.AppendInt(b, int64(len(r.TTLs)))
	for _, ttl := range r.TTLs {
		b = schema.AppendInt(b, ttl)
	}
	var members []byte
	if r.Members != nil {
		members = encodeJSON(r.Members)
	}
	r.Reply = r.Message()
	k := replyKind(r.Reply)
	if k == kindNone && r.Reply != nil {
		return nil, schema.ErrUnknownRequest
	}
	b = schema.AppendInt(schema.AppendBytes(b, members), int64(k))
	return proto.MarshalOptions{}.MarshalAppend(b, r.Reply)
}

// AppendPlain is AppendBinary in a few bytes, for a result that is [Plain] and whose command was stamped.
func (r *Result) AppendPlain(b []byte) []byte {
	return schema.AppendInt(schema.AppendInt(schema.AppendInt(append(b, plainResult), int64(r.Index)), r.Revision), int64(r.Plain))
}

// UnmarshalBinary is the inverse of AppendBinary and AppendPlain. It keeps none of data.
func (r *Result) UnmarshalBinary(data []byte) error {
	d := schema.Decoder{Rest: data}
	form := d.Uint()
	*r = Result{Index: d.Uint(), Revision: d.Int()}
	if form == plainResult {
		if r.Plain = Plain(d.Uint()); r.Plain != 0 {
			return nil
		}
	}
	if form != resultVersion {
		return errMalformedResult
	}
	if code, message := codes.Code(d.Uint()), d.Bytes(); code != codes.OK {
		r.Err = status.Error(code, string(message))
	}
	for n := d.Uint(); n > 0 && !d.Bad; n-- {
		r.TTLs = append(r.TTLs, d.Int())
	}
	if members := d.Bytes(); len(members) > 0 && json.Unmarshal(members, &r.Members) != nil {
		return errMalformedResult
	}
	k := kind(d.Uint())
	if k.known() {
		r.Reply = k.newReply()
	}
	if d.Bad || k != kindNone && (r.Reply == nil || proto.Unmarshal(d.Rest, r.Reply) != nil) {
		return errMalformedResult
	}
	return nil
}
