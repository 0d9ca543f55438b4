package client

import (
	"errors"
	"strings"
	"time"

	"golang.org/x/net/http2"
)

// Pings are gRPC's keep-alives. A connection that has heard nothing for After sends one,
// and fails if it then hears nothing for Timeout. The zero value sends none.
type Pings struct{ After, Timeout time.Duration }

// errSilent has grpc-go's words.
var errSilent = errors.New("keepalive ping failed to receive ACK within timeout")

// Silent reports whether a connection failed because the server did not answer a ping.
func Silent(err error) bool { return strings.Contains(err.Error(), errSilent.Error()) }

func (c *leanConn) pingWhenQuiet(pings Pings) {
	if c.err != nil {
		return
	}
	if left := pings.After - time.Since(c.heard); left > 0 {
		c.loop.pings.add(left, func() { c.pingWhenQuiet(pings) })
		return
	}
	c.writeFrame(http2.FramePing, 0, 0, make([]byte, len(bandwidthProbe)))
	before := c.heard
	c.loop.pings.add(pings.Timeout, func() {
		if c.heard.Equal(before) && !c.hasInput() {
			c.fail(errSilent)
		}
		c.pingWhenQuiet(pings)
	})
}
