package peer

import (
	"math/bits"
	"sync"
)

// Buffers of 2^minPooled to 2^maxPooled bytes are reused. Each log entry passes
// through two of them on its way to each follower, and fresh memory costs
// more than the copying does.
const (
	minPooled = 12
	maxPooled = 24
)

var pools [maxPooled + 1]sync.Pool

// Borrow returns an empty buffer with room for size bytes.
func Borrow(size int) []byte {
	class := bits.Len(uint(size - 1))
	if class < minPooled || class > maxPooled {
		return make([]byte, 0, size)
	}
	if spare, ok := pools[class].Get().(*[]byte); ok {
		return *spare
	}
	return make([]byte, 0, 1<<class)
}

// Return offers Borrow a buffer that nothing refers to any more.
func Return(buffer []byte) {
	if class := bits.Len(uint(cap(buffer))) - 1; class >= minPooled && class <= maxPooled {
		pools[class].Put(new(buffer[:0]))
	}
}

// grow makes room for size more bytes in a borrowed buffer.
func grow(buffer []byte, size int) []byte {
	if len(buffer)+size <= cap(buffer) {
		return buffer
	}
	defer Return(buffer)
	return append(Borrow(max(len(buffer)+size, 2*cap(buffer))), buffer...)
}
