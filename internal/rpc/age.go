package rpc

import "time"

// JustConnected reports whether the call's connection is new, and has not been told to go away.
func (o *origin) JustConnected() bool {
	c := o.conn
	c.mu.Lock()
	defer c.unlock()
	return c.phase == serving && time.Since(c.phaseStart) < firstCallsTime
}
