package ledger

// Questions and findings pass between replicas as protobuf messages.

import (
	"github.com/swapline/swapline/internal/state/schema"
)

// The fields of a Question.
const (
	batchField = 1 + iota
	termField
	afterField
)

// The fields of Findings.
const (
	completeField = 1 + iota
	appliedField
)

// The fields of a Finding.
const (
	placeField = 1 + iota
	indexField
	resultField
	heldField
)

// Encode returns the question as a peer gets it.
func (q Question) Encode() []byte {
	return schema.AppendUintField(schema.AppendUintField(schema.AppendUintField(nil, batchField, q.Batch), termField, q.Term), afterField, q.After)
}

// DecodeQuestion is the inverse of [Question.Encode].
func DecodeQuestion(b []byte) (q Question, _ error) {
	f := schema.Fields{Rest: b}
	for f.Next() {
		switch f.Number {
		case batchField:
			q.Batch = f.Uint
		case termField:
			q.Term = f.Uint
		case afterField:
			q.After = f.Uint
		}
	}
	if f.Bad {
		return q, schema.ErrMalformed
	}
	return q, nil
}

// Encode returns the findings as a peer gets them.
func (found Findings) Encode() (b []byte) {
	var one []byte
	for _, f := range found.Applied {
		one = schema.AppendUintField(schema.AppendUintField(one[:0], placeField, uint64(f.Place)), indexField, f.Index)
		one = schema.AppendBytesField(one, resultField, f.Result)
		if f.Held {
			one = schema.AppendUintField(one, heldField, 1)
		}
		b = schema.AppendBytesField(b, appliedField, one)
	}
	if found.Complete {
		b = schema.AppendUintField(b, completeField, 1)
	}
	return b
}

// DecodeFindings is the inverse of [Findings.Encode]. It finds nothing in a malformed message.
func DecodeFindings(b []byte) (found Findings) {
	all := schema.Fields{Rest: b}
	for all.Next() {
		switch all.Number {
		case completeField:
			found.Complete = all.Uint != 0
		case appliedField:
			f := decodeFinding(all.Bytes)
			all.Bad = all.Bad || f.Index == 0
			found.Applied = append(found.Applied, f)
		}
	}
	if all.Bad {
		return Findings{}
	}
	return found
}

func decodeFinding(b []byte) (f Finding) {
	one := schema.Fields{Rest: b}
	for one.Next() {
		switch one.Number {
		case placeField:
			f.Place = uint32(one.Uint)
		case indexField:
			f.Index = one.Uint
		case resultField:
			f.Result = one.Bytes
		case heldField:
			f.Held = one.Uint != 0
		}
	}
	if one.Bad {
		return Finding{}
	}
	return f
}
