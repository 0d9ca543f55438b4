package client

import (
	"encoding/binary"

	"golang.org/x/net/http2"
)

// largestWindow is as far as grpc-go lets a server run ahead of it.
const largestWindow = 16 << 20

// bandwidthProbe is the payload of the ping with which grpc-go sizes its windows.
var bandwidthProbe = []byte{2, 4, 16, 16, 9, 14, 7, 7}

// inflow is a connection's side of the flow control of replies.
type inflow struct {
	window  int  // of the connection, and of each stream
	fixed   bool // as package client has it, so there are no probes
	unacked int
	probing bool // a bandwidth probe awaits its acknowledgement
	sample  int  // the bytes that have come since it left
}

// ackThreshold is how much is received before a window is reopened.
func (f *inflow) ackThreshold() int { return f.window / 4 }

// received counts a frame of data. It starts a probe, unless the windows can grow no more.
func (c *leanConn) received(size int) {
	f := &c.inflow
	probe := !f.fixed && !f.probing && f.window < largestWindow
	if f.unacked += size; probe || f.unacked >= f.ackThreshold() {
		c.writeNumber(http2.FrameWindowUpdate, 0, f.unacked)
		f.unacked = 0
	}
	if probe {
		f.probing, f.sample = true, 0
		c.writeFrame(http2.FramePing, 0, 0, bandwidthProbe)
	}
	f.sample += size
}

// probed widens the windows if most of one came within a round trip.
func (c *leanConn) probed() {
	f := &c.inflow
	if f.probing = false; 3*f.sample >= 2*f.window {
		window := min(2*f.sample, largestWindow)
		c.widen(window, window)
	}
}

func (c *leanConn) widen(window, ofConnection int) {
	setting := binary.BigEndian.AppendUint16(nil, uint16(http2.SettingInitialWindowSize))
	c.writeFrame(http2.FrameSettings, 0, 0, binary.BigEndian.AppendUint32(setting, uint32(window)))
	c.writeNumber(http2.FrameWindowUpdate, 0, ofConnection-c.inflow.window)
	c.inflow.window = window
}
