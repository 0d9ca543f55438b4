package peer

import "golang.org/x/sys/unix"

// HasUnread reports whether the kernel holds bytes that have not been read yet.
// Any goroutine may call it.
func (c *Conn) HasUnread() bool {
	var queued int
	if raw := rawSocket(underlying(c.Conn)); raw != nil {
		_ = raw.Control(func(fd uintptr) { queued, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ) }) // a closed socket has none
	}
	return queued > 0
}
