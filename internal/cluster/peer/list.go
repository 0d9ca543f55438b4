package peer

import (
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

var errBadList = errors.New("malformed list in a call")

// AppendList encodes byte strings, each after its length.
func AppendList[T ~[]byte](b []byte, items []T) []byte {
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

// SplitList is the inverse of AppendList. The items point into b.
func SplitList[T ~[]byte](b []byte) (items []T, err error) {
	count := 0
	for rest := b; len(rest) > 0; count++ {
		_, n := protowire.ConsumeBytes(rest)
		if n < 0 {
			return nil, errBadList
		}
		rest = rest[n:]
	}
	for items = slices.Grow(items, count); len(b) > 0; {
		item, n := protowire.ConsumeBytes(b)
		items, b = append(items, item), b[n:]
	}
	return items, nil
}
