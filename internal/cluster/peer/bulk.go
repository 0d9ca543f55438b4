package peer

import (
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/swapline/swapline/internal/cores"
)

const (
	// bulkRate bytes a second take about a quarter of a processor to compress with S2.
	bulkRate = 128 << 20
	// localBulkRate is for loopback, where sending a byte costs a tenth of compressing it. The port may be a slow tunnel's.
	localBulkRate = 64 << 20
)

// A BulkBudget picks the pieces of a large transfer to compress, within a share of the processors.
// So a slow link gets all of them compressed, and a quick one is filled up with raw ones.
type BulkBudget struct{ bytes *rate.Limiter }

// NewBulkBudget returns one for a connection.
func NewBulkBudget(conn net.Conn) *BulkBudget {
	perSecond := localBulkRate
	if !OnLoopback(conn) {
		perSecond = bulkRate * cores.Most()
	}
	// The burst is for what a socket takes at once.
	return &BulkBudget{rate.NewLimiter(rate.Limit(perSecond), perSecond/4)}
}

// Allows reports whether a piece should be compressed. Any goroutine may ask.
func (b *BulkBudget) Allows(size int) bool { return b.bytes.AllowN(time.Now(), size) }
