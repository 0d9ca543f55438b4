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
	// LeastPacked is about one packet: below it there is none to save.
	LeastPacked = 2 << 10
	// packRate bounds the bytes packed each second. A leader holds raft's lock
	// meanwhile, and this is about a sixth of its time. The rest go as they are.
	packRate = 24 << 20
)

// MayCompress reports whether entries and events may be compressed on this connection. Under TLS
// they may not: their length would let one client guess at another's token or value.
func (c *Conn) MayCompress() bool {
	_, secure := c.Conn.(*tls.Conn)
	return !secure
}

// A Packer compresses within a budget of time. One goroutine may use it at a time.
type Packer struct{ budget *rate.Limiter }

// Pack appends the packed form of body to b. If body should go as it is, it returns b and false.
func (p *Packer) Pack(b, body []byte) ([]byte, bool) {
	if p.budget == nil {
		p.budget = rate.NewLimiter(packRate, compress.MostZstd)
	}
	if len(body) < LeastPacked || !p.budget.AllowN(time.Now(), len(body)) {
		return b, false
	}
	packed := compress.AppendZstd(b, body)
	if len(packed)-len(b) > len(body)*7/8 {
		return packed[:len(b)], false
	}
	return packed, true
}

// Unpack returns head and then what was packed, or nil if that is malformed.
// The caller may give the result to Return.
func Unpack(head, packed []byte) []byte {
	frame, err := compress.FromZstd(Borrow, head, packed)
	if err != nil {
		return nil
	}
	return frame
}
