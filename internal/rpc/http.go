package rpc

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
)

// maxPlainCalls bounds plain HTTP/2 requests in progress. The JSON gateway can take only half.
const maxPlainCalls = 8192

// http1Server is net/http's server, and the listener through which it is
// given the HTTP/1 connections.
type http1Server struct {
	server *http.Server
	conns  chan net.Conn
	closed context.Context
	close  context.CancelFunc
}

func newHTTP1Server(opts Options) *http1Server {
	h := &http1Server{conns: make(chan net.Conn), server: &http.Server{
		Handler:           opts.HTTP,
		ConnContext:       withHTTP1Conn,
		ReadHeaderTimeout: greetingTimeout,
		IdleTimeout:       httpIdleTimeout,
		MaxHeaderBytes:    maxHeaderSize,
		ErrorLog:          slog.NewLogLogger(opts.Logger.Handler(), slog.LevelWarn),
	}}
	h.closed, h.close = context.WithCancel(context.Background())
	return h
}

func (h *http1Server) run() { _ = h.server.Serve(h) } // only shutdown ends it

func (h *http1Server) shutdown(ctx context.Context) {
	if h.server.Shutdown(ctx) != nil {
		h.server.Close()
	}
}

func (h *http1Server) take(conn net.Conn) error {
	if err := conn.SetDeadline(time.Time{}); err != nil {
		return err
	}
	select {
	case h.conns <- conn:
		return nil
	case <-h.closed.Done():
		return net.ErrClosed
	}
}

func (h *http1Server) Accept() (net.Conn, error) {
	select {
	case conn := <-h.conns:
		return conn, nil
	case <-h.closed.Done():
		return nil, net.ErrClosed
	}
}

func (h *http1Server) Addr() net.Addr { return &net.TCPAddr{} }

func (h *http1Server) Close() error {
	h.close()
	return nil
}

// plainCall is an HTTP/2 request that is not gRPC, and its http.ResponseWriter.
// The handler starts once the whole body has arrived.
type plainCall struct {
	stream     *Stream
	verb, path string
	url        *url.URL
	body       []byte
	header     http.Header
	code       int
}

// start needs conn.mu.
func (p *plainCall) start() {
	s := p.stream
	p.body, s.input = s.input, nil
	var err error
	p.url, err = url.ParseRequestURI(p.path)
	if length := s.metadata.get("content-length"); err != nil || length != "" && length != strconv.Itoa(len(p.body)) {
		s.reset(http2.ErrCodeProtocol)
	} else if s.admit(len(p.body)) {
		s.conn.server.workers.Start(p)
	}
}

func (p *plainCall) Run() {
	s := p.stream
	defer func() {
		// Like net/http: a handler may panic to abort its response.
		problem := recover()
		s.conn.mu.Lock()
		defer s.conn.unlock()
		if problem != nil && !s.gone {
			s.conn.server.opts.Logger.Warn("an HTTP handler gave up", "panic", problem)
			s.reset(http2.ErrCodeInternal)
		}
		s.end(nil)
		s.release()
	}()
	p.header = http.Header{}
	s.conn.server.opts.HTTP.ServeHTTP(p, p.request())
	p.WriteHeader(http.StatusOK)
}

func (p *plainCall) request() *http.Request {
	s := p.stream
	r := &http.Request{
		Method: p.verb, URL: p.url, RequestURI: p.path, Proto: "HTTP/2.0", ProtoMajor: 2,
		Header: http.Header{}, Host: s.metadata.get(":authority"), RemoteAddr: s.conn.sock.remote.String(),
		Body: io.NopCloser(bytes.NewReader(p.body)), ContentLength: int64(len(p.body)),
	}
	for _, f := range s.metadata.fields {
		if !f.IsPseudo() {
			r.Header.Add(f.Name, f.Value)
		}
	}
	if state, ok := s.TLS(); ok {
		r.TLS = &state
	}
	return r.WithContext(s.Context())
}

func (p *plainCall) Header() http.Header { return p.header }

func (p *plainCall) WriteHeader(code int) {
	if p.code != 0 {
		return
	}
	p.code = code
	fields := []hpack.HeaderField{{Name: ":status", Value: strconv.Itoa(code)}}
	for name, values := range p.header {
		for _, value := range values {
			if f := (hpack.HeaderField{Name: strings.ToLower(name), Value: value}); validField(f, false) {
				fields = append(fields, f)
			}
		}
	}
	s := p.stream
	s.conn.mu.Lock()
	defer s.conn.unlock()
	if !s.ended {
		s.headersSent = true
		s.conn.writeHeaders(s.id, encodeFields(fields), 0)
	}
}

func (p *plainCall) Write(data []byte) (written int, err error) {
	if p.code == 0 && p.header.Get("Content-Type") == "" {
		p.header.Set("Content-Type", http.DetectContentType(data))
	}
	p.WriteHeader(http.StatusOK)
	if p.verb == http.MethodHead {
		return len(data), nil
	}
	for piece := range slices.Chunk(data, writeSize) {
		b := newBuffer()
		b.bytes = append(b.bytes, piece...)
		if err := p.stream.awaitAndSend(b, 1, 0); err != nil {
			return written, err
		}
		written += len(piece)
	}
	return written, nil
}

// Flush implements http.Flusher. Writes are not held back, so only the headers can be.
func (p *plainCall) Flush() { p.WriteHeader(http.StatusOK) }

// writeEnd needs conn.mu.
func (p *plainCall) writeEnd() {
	s := p.stream
	switch {
	case s.outcome == nil:
		s.conn.writeFrame(http2.FrameData, http2.FlagDataEndStream, s.id, nil)
	case s.headersSent:
		s.conn.writeReset(s.id, http2.ErrCodeInternal)
	default:
		code := http.StatusServiceUnavailable
		if s.outcome.Code() == codes.ResourceExhausted {
			code = http.StatusRequestEntityTooLarge
		}
		s.conn.writeHeaders(s.id, encodeFields([]hpack.HeaderField{{Name: ":status", Value: strconv.Itoa(code)}}), http2.FlagHeadersEndStream)
	}
}
