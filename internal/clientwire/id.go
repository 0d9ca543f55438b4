// Package clientwire is what package client and a replica say to each other beyond etcd's API.
// It imports nothing of either, so that a program which uses the client does not link the server.
//
// A client that gets no reply to a write cannot tell whether it was applied. With an [ID] it can send the write again:
// the cluster applies the first copy that reaches the log, and answers every later one as it did that.
//
// The cluster must forget IDs sooner or later, and a random ID that was forgotten would look new. So an ID has an
// [Anchor], which says when it was made. One that is too old to be judged gets [ErrForgotten], and is never applied.
package clientwire

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
)

// An Anchor is a point in a cluster's log.
type Anchor struct {
	// History is the cluster's ID, altered by whatever could hide an earlier write from the table of replies.
	History uint64 `json:"history,string"`
	// Index was committed when the anchor was taken.
	Index uint64 `json:"index,string"`
}

// An ID names one write. Its encoding is stored in the log.
type ID struct {
	// Anchor is from before the write's first send.
	Anchor
	// Slot is drawn at random, and serves one write at a time. The cluster keeps only the last reply of each slot.
	Slot [12]byte
	// Number rises with each write of the slot.
	Number uint32
	// Repeat is set if an earlier copy may have been applied.
	// A refusal that holds for all copies then comes as [Settle] makes it.
	Repeat bool
}

// IDBytes is the length of an encoded ID.
const IDBytes = 8 + 8 + 12 + 4 + 1

// Append encodes the ID.
func (id ID) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(b, id.History)
	b = binary.BigEndian.AppendUint64(b, id.Index)
	b = append(b, id.Slot[:]...)
	b = binary.BigEndian.AppendUint32(b, id.Number)
	return append(b, byte(protowire.EncodeBool(id.Repeat)))
}

// DecodeID is the inverse of [ID.Append].
func DecodeID(b []byte) (id ID, ok bool) {
	if len(b) != IDBytes {
		return ID{}, false
	}
	id.History, id.Index = binary.BigEndian.Uint64(b), binary.BigEndian.Uint64(b[8:])
	id.Slot = [12]byte(b[16:28])
	id.Number, id.Repeat = binary.BigEndian.Uint32(b[28:]), b[32] != 0
	return id, true
}

// An ID travels as the last field of etcd's request, with a number far from etcd's. A header would
// differ from call to call, and so cost both ends the headers that a connection's calls now share.
const idField = 2000

var fieldHead = protowire.AppendVarint(protowire.AppendTag(nil, idField, protowire.BytesType), IDBytes)

// Attach appends an ID to an encoded request.
func Attach(request []byte, id ID) []byte { return id.Append(append(request, fieldHead...)) }

// Detach splits an encoded request from the encoded ID at its end, which is nil if there is none.
// A value can end in the same bytes. So the ID is one only if the rest proves to be well formed.
func Detach(encoded []byte) (request, id []byte) {
	at := len(encoded) - len(fieldHead) - IDBytes
	if at < 0 || !bytes.HasPrefix(encoded[at:], fieldHead) {
		return encoded, nil
	}
	return encoded[:at], encoded[at+len(fieldHead):]
}

// ErrForgotten says that this copy of a write had no effect, and that the cluster cannot tell whether another had.
var ErrForgotten = status.Error(codes.Aborted,
	"swapline: the outcome is unknown, since the request's ID is too old or from another history")

// AppliedBut begins the message of a write that was applied, and whose reply is missing.
const AppliedBut = "swapline: the write was applied, but "

const settledPrefix = "swapline: every copy of the write is refused, with code "

// Settle marks a refusal that is in the table of replies. Any other speaks only of the copy that got it.
func Settle(refusal error) error {
	s := status.Convert(refusal)
	return status.Error(codes.Aborted, fmt.Sprintf("%s%d: %s", settledPrefix, s.Code(), s.Message()))
}

// Settled returns the refusal that [Settle] was given, or nil if err is not from there.
func Settled(err error) error {
	rest, marked := strings.CutPrefix(status.Convert(err).Message(), settledPrefix)
	number, message, _ := strings.Cut(rest, ": ")
	code, _ := strconv.ParseUint(number, 10, 32) // zero if it is malformed
	if !marked || code == 0 {
		return nil
	}
	return status.Error(codes.Code(code), message)
}
