package rpc

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"testing"
)

// A countingFD counts its sends.
type countingFD struct {
	memoryFD
	sends int
}

func (f *countingFD) send(p []byte) (int, error) {
	f.sends++
	return f.memoryFD.send(p)
}

// A replayedConn reads what has been kept for it.
type replayedConn struct {
	net.Conn
	io.Reader
}

func (c *replayedConn) Read(p []byte) (int, error) { return c.Reader.Read(p) }

func TestTheRecordsOfALargeWriteShareASystemCall(t *testing.T) {
	near, far := net.Pipe()
	config := mutualTLS()
	config.ServerName, config.SessionTicketsDisabled = "127.0.0.1", true
	accepted, dialled := &countedConn{Conn: near}, &replayedConn{far, far}
	server, client := tls.Server(accepted, config), tls.Client(dialled, config)
	greeted := make(chan error)
	go func() { greeted <- client.Handshake() }()
	if err := server.Handshake(); err != nil || <-greeted != nil {
		t.Fatalf("the handshake failed: %v", err)
	}

	fd := &countingFD{memoryFD: memoryFD{perSend: 2 * writeSize}}
	c, detach := newFixture(t, setup{}).attach(fd)
	defer detach()
	c.tls, accepted.Conn, dialled.Reader = server, &c.sock, &fd.output
	sent := bytes.Repeat([]byte("event"), writeSize/5)
	c.out.bytes = bytes.Clone(sent)
	c.writeOut()

	got := make([]byte, len(sent))
	if _, err := io.ReadFull(client, got); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("the client did not get what was written: %v", err)
	}
	if fd.sends != 1 {
		t.Errorf("%d bytes took %d system calls", len(sent), fd.sends)
	}
}
