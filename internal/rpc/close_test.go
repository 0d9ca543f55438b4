package rpc

import (
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// lingeringListener closes as a socket does on a busy machine: the first Close wakes
// Accept some time before it frees the port, and any other returns at once.
type lingeringListener struct {
	net.Listener
	accepting, woken chan struct{}
	closing, freed   atomic.Bool
}

func (l *lingeringListener) Accept() (net.Conn, error) {
	close(l.accepting)
	<-l.woken
	return nil, net.ErrClosed
}

func (l *lingeringListener) Close() error {
	if l.closing.Swap(true) {
		return net.ErrClosed
	}
	close(l.woken)
	time.Sleep(100 * time.Millisecond)
	l.freed.Store(true)
	return nil
}

func TestServeReturnsOnlyOnceItsPortIsFree(t *testing.T) {
	f := newFixture(t, setup{})
	listener := &lingeringListener{accepting: make(chan struct{}), woken: make(chan struct{})}
	go func() {
		<-listener.accepting
		f.Drain()
	}()
	if err := f.Serve(Listener{Listener: listener}); err != nil || !listener.freed.Load() {
		t.Errorf("Serve returned %v, and the port was free: %v", err, listener.freed.Load())
	}
}
