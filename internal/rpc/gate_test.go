package rpc

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// Each byte is sent at about the moment when the gate's muting ends, and only once the last has been read.
func TestInputThatArrivesAsTheMutingEndsWakesTheGate(t *testing.T) {
	const muting = 20 * time.Microsecond
	g, err := newGate()
	if err != nil {
		t.Fatal(err)
	}
	defer g.close()
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(pair[0])
	defer unix.Close(pair[1])
	mustSucceed(epollControl(g.sockets, unix.EPOLL_CTL_ADD, pair[0], unix.EPOLLIN))

	var received atomic.Int64
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		events := make([]unix.EpollEvent, 1)
		var due time.Time
		for g.await(func(uintptr) bool { return time.Now().After(due) && g.collectOrListen(events) > 0 }) {
			n, _ := unix.Read(pair[0], make([]byte, 1))
			due = time.Now().Add(muting)
			g.muteFor(muting)
			received.Add(int64(n))
		}
	}()
	defer func() { g.interrupt(); <-stopped }()

	for sent, end := int64(1), time.Now().Add(time.Second); time.Now().Before(end); sent++ {
		for at := time.Now().Add(rand.N(5 * muting)); time.Now().Before(at); { // a sleep is too coarse
		}
		if _, err := unix.Write(pair[1], []byte{0}); err != nil {
			t.Fatal(err)
		}
		for began := time.Now(); received.Load() < sent; {
			if time.Since(began) > 10*time.Second {
				t.Fatalf("byte %d was never read", sent)
			}
		}
	}
}
