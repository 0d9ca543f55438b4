package state

// Most writes are a put, or a transaction on a few single keys. Such a request becomes a command
// as it came, with no message built. This file only recognises it: whatever it is unsure of takes the usual way.

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/swapline/swapline/internal/state/schema"
)

// mostSimpleOps bounds the comparisons and operations of a simple transaction, together.
const mostSimpleOps = 16

// A shape is the fields that a simple message of one type may have, each at most once. It must have its key.
type shape struct {
	key              protowire.Number
	strings, varints uint16 // a bit for each field's number
}

var (
	// No ignore_value or ignore_lease.
	simplePut = shape{key: 1, strings: 1<<1 | 1<<2, varints: 1<<3 | 1<<4}
	// No range's end, in any of these.
	simpleDeletion   = shape{key: 1, strings: 1 << 1, varints: 1 << 3}
	simpleComparison = shape{key: 3, strings: 1<<3 | 1<<7, varints: 1<<1 | 1<<2 | 1<<4 | 1<<5 | 1<<6 | 1<<8}
	// No sorting or filter either.
	simpleRange = shape{key: 1, strings: 1 << 1, varints: 1<<3 | 1<<4 | 1<<7 | 1<<8 | 1<<9}
)

// The fields of a TxnRequest.
const (
	compareField = 1 + iota
	successField
	failureField
)

// The fields of a RequestOp.
const (
	rangeOpField = 1 + iota
	putOpField
	deleteOpField
	txnOpField
)

// keyOf returns the key of a message that has the shape, or nil.
func (s shape) keyOf(encoded []byte) (key []byte) {
	f := schema.Fields{Rest: encoded}
	for f.Next() {
		allowed := &s.varints
		if f.Bytes != nil {
			allowed = &s.strings
		}
		bit := uint16(1) << f.Number
		if *allowed&bit == 0 {
			return nil
		}
		if *allowed &^= bit; f.Number == s.key {
			key = f.Bytes
		}
	}
	if f.Bad || len(key) == 0 || len(key) > schema.MaxKeyBytes {
		return nil
	}
	return key
}

// SimplePut is [Request] for an encoded PutRequest that is simple, and so valid. It returns nil for any other.
func SimplePut(c Credential, encoded []byte) Command {
	if simplePut.keyOf(encoded) == nil {
		return nil
	}
	return envelope{kind: kindPut, credential: c, grows: true}.around(encoded)
}

// SimpleDeletion is the same for a DeleteRangeRequest.
func SimpleDeletion(c Credential, encoded []byte) Command {
	if simpleDeletion.keyOf(encoded) == nil {
		return nil
	}
	return envelope{kind: kindDeleteRange, credential: c}.around(encoded)
}

// SimpleTxn is the same for a TxnRequest, which must write.
func SimpleTxn(c Credential, encoded []byte) Command {
	var (
		t     simpleTxn
		count int
	)
	f := schema.Fields{Rest: encoded}
	for f.Next() {
		if count++; count > mostSimpleOps || !t.add(f.Number, f.Bytes) {
			return nil
		}
	}
	if f.Bad || t.writes == 0 {
		return nil
	}
	return envelope{kind: kindTxn, credential: c, grows: t.puts}.around(encoded)
}

func (e envelope) around(body []byte) Command { return append(e.seal(len(body)), body...) }

// A simpleTxn is what has been seen of a transaction.
type simpleTxn struct {
	written [mostSimpleOps]writtenKey
	writes  int
	puts    bool
}

type writtenKey struct {
	branch protowire.Number
	key    []byte
}

// add reports whether the transaction is still simple with one more field.
func (t *simpleTxn) add(field protowire.Number, encoded []byte) bool {
	if field == compareField {
		return simpleComparison.keyOf(encoded) != nil
	}
	op := schema.Fields{Rest: encoded}
	if field != successField && field != failureField || !op.Next() || len(op.Rest) > 0 {
		return false
	}
	var key []byte
	switch op.Number {
	case rangeOpField:
		return simpleRange.keyOf(op.Bytes) != nil
	case putOpField:
		key, t.puts = simplePut.keyOf(op.Bytes), true
	case deleteOpField:
		key = simpleDeletion.keyOf(op.Bytes)
	}
	if key == nil || slices.ContainsFunc(t.written[:t.writes], func(w writtenKey) bool { return w.branch == field && bytes.Equal(w.key, key) }) {
		return false
	}
	t.written[t.writes] = writtenKey{field, key}
	t.writes++
	return true
}
