package rpc

import (
	"math"
	"net"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/wait/waittest"
)

// goDark has the client's socket drop every packet that comes, so that it acknowledges none.
// It demands a higher time to live than packets are sent with. A packet filter would need root on newer kernels.
func (c *rawClient) goDark() {
	var err error
	_ = must(c.conn.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
		err = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MINTTL, math.MaxUint8)
	})
	if err != nil {
		c.t.Fatal(err)
	}
}

// Promises: watch-13.
func TestADarkClientIsDroppedAndOneThatOnlyStopsReadingIsKept(t *testing.T) {
	f := start(t, setup{})
	slow := f.raw(http2.Setting{ID: http2.SettingInitialWindowSize, Val: math.MaxInt32})
	_ = slow.framer.WriteWindowUpdate(0, 1<<30)
	slow.call(unaryPath, asking(2<<20))
	waittest.Until(t, "the slow client's window to close", func() (shut bool) {
		f.eachConn(func(c *conn) {
			shut = must(unix.GetsockoptTCPInfo(c.sock.fd.(*polledFD).fd, unix.IPPROTO_TCP, unix.TCP_INFO)).Snd_wnd == 0
		})
		return shut
	})

	dark := f.raw()
	dark.sync()
	dark.goDark()
	f.eachConn(func(c *conn) { c.writeFrame(http2.FramePing, 0, 0, quietPing[:]) })
	now := time.Now()
	sweepLater := func() {
		now = now.Add(darkTime)
		f.eachConn(func(c *conn) {
			c.lastWrite, c.lastRead = now, now
			c.tick(now)
		})
	}
	waittest.Until(t, "a connection to be dropped", func() bool {
		sweepLater()
		return f.conns.used.Load() < 2
	})
	for range 10 {
		sweepLater()
	}
	if got := slow.awaitStatus(); got != "0" {
		t.Errorf("the slow client's call ended with status %s", got)
	}
}
