package rpc

import "time"

// A ride is output that waits for a connection's next write. A small message then costs no system call at either end.
type ride struct {
	waiting bool // nothing else is to be written
	limit   *time.Timer
	// others is set by each message without slack. othersAt is when one with slack last found it so.
	others   bool
	othersAt time.Time
}

// mayRide reports whether the connection has nothing to write now, and will probably have something within a time.
func (c *conn) mayRide(within time.Duration) bool {
	if c.ride.others {
		c.ride.othersAt = c.lastWrite
	}
	return within > 0 && c.phase == serving && (c.ride.waiting || c.out == nil && time.Since(c.ride.othersAt) < within)
}

// awaitRide holds back what has been written since mayRide, if that is little. first says that nothing was waiting then.
func (c *conn) awaitRide(within time.Duration, first bool) {
	if c.ride.waiting = c.out != nil && len(c.out.bytes) < burstSize && len(c.waiting) == 0; !c.ride.waiting || !first {
		return
	}
	if c.ride.limit == nil {
		c.ride.limit = time.AfterFunc(within, c.endRide)
	} else {
		c.ride.limit.Reset(within)
	}
}

func (c *conn) endRide() {
	c.mu.Lock()
	defer c.unlock()
	c.ride.waiting = false
}
