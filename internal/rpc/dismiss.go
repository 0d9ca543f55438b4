package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"time"

	"golang.org/x/net/http2"

	"github.com/swapline/swapline/internal/wait"
)

var errDismissed = errors.New("this replica is drained, and takes only HTTP/1")

// Dismiss takes no more HTTP/2 connections, and asks those that it has to go elsewhere, evenly over a time.
// Their calls go on. Each stream of messages is then passed to leave, which may end it.
func (s *Server) Dismiss(ctx context.Context, over time.Duration, leave func(*Stream)) {
	s.dismissed.Store(true)
	conns, began := s.poller.snapshot(), time.Now()
	for i, c := range conns {
		if early := over*time.Duration(i)/time.Duration(len(conns)) - time.Since(began); early >= dismissalStep && !wait.Sleep(ctx, early) {
			return
		}
		c.dismiss(leave)
	}
	for _, c := range s.poller.snapshot() { // for connections and streams that were on their way
		c.dismiss(leave)
	}
}

// readUpToCall returns what a new client has sent, through the header of its first call's first frame, or nil if no call comes.
// gRPC's clients wait for the server's settings, and go elsewhere if it hangs up. nginx sends a call at once, and cannot send that again.
func readUpToCall(accepted *countedConn, secure *tls.Conn) []byte {
	from, skip := io.Reader(accepted), int64(len(http2.ClientPreface)-sniffSize)
	if secure != nil {
		from, skip = secure, int64(len(http2.ClientPreface))
	}
	_ = accepted.SetReadDeadline(time.Now().Add(earlyCallWait)) // on failure, so does the read
	var read bytes.Buffer
	from = io.TeeReader(io.LimitReader(from, maxFrameSize), &read)
	for {
		if _, err := io.CopyN(io.Discard, from, skip); err != nil {
			return nil
		}
		header, err := http2.ReadFrameHeader(from)
		if err != nil {
			return nil
		}
		if header.Type == http2.FrameHeaders {
			return read.Bytes()
		}
		skip = int64(header.Length)
	}
}

// retire has the client move to a new connection, while the calls on this one can still finish.
func (c *conn) retire() { c.dismiss(c.server.opts.Retire) }

// dismiss takes mu itself.
func (c *conn) dismiss(leave func(*Stream)) {
	var lasting []*Stream
	c.mu.Lock()
	c.warnOfShutdown()
	for s := range c.streams.all {
		if s.streaming() {
			lasting = append(lasting, s)
		}
	}
	c.unlock()
	for _, s := range lasting {
		leave(s)
	}
}

// Calls counts the calls and streams in progress on HTTP/2 connections.
func (s *Server) Calls() (count int) {
	s.eachConn(func(c *conn) { count += c.streams.count })
	return count
}

// MayMove reports whether to send this stream elsewhere to spread the load, and takes that as done.
// No server can tell where a client will resume, or whether it has anywhere else. Even with other endpoints,
// it may pick this one by chance. So a stream that comes back is moved once more, and then left alone for the given time.
func (s *Stream) MayMove(rest time.Duration) bool {
	c := s.conn
	c.mu.Lock()
	defer c.unlock()
	if now := time.Now().Unix(); now >= c.moves.restsUntil {
		c.moves = moves{lastMovable: c.lastID, restsUntil: now + int64(rest.Seconds())}
	} else if s.id > c.moves.lastMovable && !c.moves.cameBack {
		c.moves.lastMovable, c.moves.cameBack = c.lastID, true
	}
	return s.id <= c.moves.lastMovable
}

// moves is a connection's record for [Stream.MayMove].
type moves struct {
	lastMovable uint32
	cameBack    bool
	restsUntil  int64 // in Unix seconds
}
