package rpc

// A quiet connection is in none of the processor's caches. A call touches about twenty pieces of memory, each of
// which leads to the next, and one miss takes as long as encrypting a reply. So the pieces are asked for together.

import (
	"crypto/tls"
	"reflect"

	"github.com/swapline/swapline/internal/memory"
)

// tlsMemory is what a TLS connection reaches through its pointers for each record.
type tlsMemory struct {
	opening, sealing [2]memory.Region // a cipher's wrapper, and its keys
	received         memory.Region    // the start of the buffer for input
}

// findTLSMemory takes only addresses from the private fields of crypto/tls, and neither reads nor writes
// what is there. If a release of Go moves those fields it finds nothing, which costs only speed.
func findTLSMemory(secure *tls.Conn) tlsMemory {
	const usualRequest = 256
	conn := reflect.ValueOf(secure)
	return tlsMemory{
		opening:  findCipher(privateField(conn, "in")),
		sealing:  findCipher(privateField(conn, "out")),
		received: memory.RegionAt(privateField(privateField(conn, "rawInput"), "buf"), usualRequest),
	}
}

func findCipher(direction reflect.Value) [2]memory.Region {
	const largestCipher = 1 << 10
	wrapper := privateField(direction, "cipher")
	keys := privateField(wrapper, "aead")
	return [...]memory.Region{memory.RegionAt(wrapper, largestCipher), memory.RegionAt(keys, largestCipher)}
}

// privateField takes a struct or a pointer to one, and looks through a field that is an interface.
// It returns the zero Value if there is no such field.
func privateField(v reflect.Value, name string) reflect.Value {
	v = reflect.Indirect(v)
	if v.Kind() != reflect.Struct {
		return reflect.Value{}
	}
	field := v.FieldByName(name)
	if field.Kind() == reflect.Interface {
		return field.Elem()
	}
	return field
}

// prefetchForInput comes before the system call that receives, which outlasts the wait.
func (c *conn) prefetchForInput() {
	memory.PrefetchSlice(c.headers.ring)
	memory.Prefetch(c.metadata)
	memory.PrefetchString(c.commonName)
	memory.Prefetch(c.account)
	for _, s := range c.streams.few {
		if s != nil {
			memory.Prefetch(s)
		}
	}
	c.prefetchTLS(&c.insideTLS.opening)
	c.insideTLS.received.PrefetchToChange()
}

// prefetchForOutput comes with the first frame of a write.
func (c *conn) prefetchForOutput() {
	memory.Prefetch(c.account)
	c.prefetchTLS(&c.insideTLS.sealing)
}

func (c *conn) prefetchTLS(cipher *[2]memory.Region) {
	if c.tls == nil {
		return
	}
	memory.PrefetchToChange(c.tls)
	memory.Prefetch(c.belowTLS)
	for _, region := range cipher {
		region.PrefetchToChange()
	}
}

// Prefetch makes it cheaper to send on the stream soon. It is for one that has waited, and needs no lock.
func (s *Stream) Prefetch() {
	memory.PrefetchToChange(s)
	if !s.crowded || s.streaming() { // or it would take the connection from a processor that is using it
		memory.PrefetchToChange(s.conn)
	}
}
