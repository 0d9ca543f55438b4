package peer

// Entries are most of what a link between replicas carries, so those who send
// the same run to several peers compress it once for all of them.

import (
	"crypto/tls"
	"time"

	"golang.org/x/time/rate"

	"github.com/swapline/swapline/internal/compress"
)

const (
	// LeastCompressed is about one packet: below it there is none to save.
	LeastCompressed = 2 << 10
	// compressRate bounds the bytes compressed each second. Writes wait for that,
	// and this is about a sixth of a processor. The rest go as they are.
	compressRate = 24 << 20
)

// MayCompress reports whether entries and events may be compressed on this connection. Under TLS
// they may not: their length would let one client guess at another's token or value.
func (c *Conn) MayCompress() bool {
	_, secure := c.Conn.(*tls.Conn)
	return !secure
}

// A Compressor compresses within a budget of time. One goroutine may use it at a time.
type Compressor struct{ budget *rate.Limiter }

// Compress appends the compressed form of body to b. If body should go as it is, it returns b and false.
func (p *Compressor) Compress(b, body []byte) ([]byte, bool) {
	if p.budget == nil {
		p.budget = rate.NewLimiter(compressRate, compress.MostZstd)
	}
	if len(body) < LeastCompressed || !p.budget.AllowN(time.Now(), len(body)) {
		return b, false
	}
	compressed := compress.AppendZstd(b, body)
	if len(compressed)-len(b) > len(body)*7/8 {
		return compressed[:len(b)], false
	}
	return compressed, true
}

// Decompress returns head and then what was compressed, or nil if that is malformed.
// The caller may give the result to Return.
func Decompress(head, compressed []byte) []byte {
	frame, err := compress.FromZstd(Borrow, head, compressed)
	if err != nil {
		return nil
	}
	return frame
}
