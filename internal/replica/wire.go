package replica

import (
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/swapline/swapline/internal/batch"
)

// The bits of a call header.
const (
	fromVoter byte = 1 << iota
	relaxed
)

// callHeader starts a call that is meant for the leader.
func (r *Replica) callHeader(pace batch.Pace) []byte {
	var header byte
	if r.node != nil {
		header |= fromVoter
	}
	if pace == batch.Relaxed {
		header |= relaxed
	}
	return []byte{header}
}

var errBadList = errors.New("malformed list in a call")

// appendList encodes byte strings, each after its length.
func appendList[T ~[]byte](b []byte, items []T) []byte {
	size := 0
	for _, item := range items {
		size += len(item) + binary.MaxVarintLen32
	}
	b = slices.Grow(b, size)
	for _, item := range items {
		b = protowire.AppendBytes(b, item)
	}
	return b
}

// splitList is the inverse of appendList. The items point into b.
func splitList[T ~[]byte](b []byte) (items []T, err error) {
	for len(b) > 0 {
		item, n := protowire.ConsumeBytes(b)
		if n < 0 {
			return nil, errBadList
		}
		items, b = append(items, item), b[n:]
	}
	return items, nil
}
