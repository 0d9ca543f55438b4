package rpc

import (
	"context"
	"encoding/base64"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
)

// headerBlock is a HEADERS frame and its continuations.
type headerBlock struct {
	stream    uint32
	endStream bool
	encoded   []byte
}

func (c *conn) onHeaders(f *http2.HeadersFrame) error {
	if f.StreamID%2 == 0 || f.HasPriority() && f.Priority.StreamDep == f.StreamID {
		return errProtocol
	}
	if f.HeadersEnded() {
		return c.onHeaderBlock(headerBlock{f.StreamID, f.StreamEnded(), f.HeaderBlockFragment()})
	}
	c.block = &headerBlock{f.StreamID, f.StreamEnded(), slices.Clone(f.HeaderBlockFragment())}
	return nil
}

func (c *conn) onContinuation(f *http2.ContinuationFrame) error {
	block := c.block
	if f.StreamID != block.stream {
		return errProtocol
	}
	if len(block.encoded)+int(f.Length) > maxHeaderSize {
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	block.encoded = append(block.encoded, f.HeaderBlockFragment()...)
	if !f.HeadersEnded() {
		return nil
	}
	c.block = nil
	return c.onHeaderBlock(*block)
}

func (p *parser) addField(field hpack.HeaderField) {
	if p.fieldBytes <= maxHeaderSize {
		p.fieldBytes += field.Size()
		p.fields = append(p.fields, field)
	}
}

func (c *conn) onHeaderBlock(block headerBlock) error {
	p := c.parser
	p.fields, p.fieldBytes = p.fields[:0], 0
	if c.headers.decode(block.encoded, p) != nil {
		return http2.ConnectionError(http2.ErrCodeCompression)
	}
	if p.fieldBytes > maxHeaderSize {
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	switch s := c.streams.get(block.stream); {
	case s != nil:
		s.onTrailers(p.fields, block.endStream)
	case block.stream <= c.lastReset:
		c.idleFrames++
	case block.stream <= c.lastID:
		return errProtocol
	case c.phase < draining:
		c.lastID = block.stream
		c.open(block, p.fields)
	}
	return nil
}

func (s *Stream) onTrailers(fields []hpack.HeaderField, endStream bool) {
	switch {
	case s.inputEnded:
		s.reset(http2.ErrCodeStreamClosed)
	case !endStream || slices.ContainsFunc(fields, hpack.HeaderField.IsPseudo):
		s.reset(http2.ErrCodeProtocol)
	default:
		s.onInput(nil, true)
	}
}

// request is the headers that differ from call to call.
type request struct {
	verb, scheme, path, timeout string
}

// splitRequest takes the request out of fields, and returns the rest in
// place. It reports false if the pseudo-headers are malformed.
func splitRequest(fields []hpack.HeaderField) (r request, rest []hpack.HeaderField, ok bool) {
	rest = fields[:0]
	regular := false
	for _, f := range fields {
		if f.IsPseudo() && regular {
			return r, nil, false
		}
		regular = !f.IsPseudo()
		var slot *string
		switch f.Name {
		case ":method":
			slot = &r.verb
		case ":scheme":
			slot = &r.scheme
		case ":path":
			slot = &r.path
		case "grpc-timeout":
			slot = &r.timeout
		default:
			rest = append(rest, f)
			continue
		}
		if *slot != "" {
			return r, nil, false
		}
		*slot = f.Value
	}
	return r, rest, r.verb != "" && r.scheme != "" && r.path != ""
}

// parseTimeout reads a grpc-timeout: up to eight digits and a unit.
func parseTimeout(text string) (time.Duration, bool) {
	if len(text) < 2 || len(text) > 9 {
		return 0, false
	}
	units := [...]time.Duration{time.Nanosecond, time.Microsecond, time.Millisecond, time.Second, time.Minute, time.Hour}
	unit := strings.IndexByte("numSMH", text[len(text)-1])
	count, err := strconv.ParseUint(text[:len(text)-1], 10, 32)
	if unit < 0 || err != nil {
		return 0, false
	}
	return min(time.Duration(count), math.MaxInt64/2/units[unit]) * units[unit], true
}

// metadataSet is the headers that usually stay the same from call to call. It
// is immutable, so that such calls can share it and the work of checking it.
type metadataSet struct {
	fields   []hpack.HeaderField
	grpc     bool   // the content type is gRPC's
	encoding string // of compressed messages

	once sync.Once
	ctx  context.Context
	memo atomic.Value
}

// Memo keeps who the caller is, for the next calls of this connection that have the same metadata.
// No other connection may ever share it, since the name can come from the certificate.
func (o *origin) Memo() *atomic.Value { return &o.metadata.memo }

// metadataFor returns the set for these fields, or nil if they are malformed.
func (c *conn) metadataFor(fields []hpack.HeaderField) *metadataSet {
	if c.metadata != nil && slices.Equal(c.metadata.fields, fields) {
		return c.metadata
	}
	for i, f := range fields {
		if !validField(f, i == 0) {
			return nil
		}
	}
	m := &metadataSet{fields: c.parser.keep(fields)}
	subtype, isGRPC := strings.CutPrefix(m.get("content-type"), "application/grpc")
	m.grpc = isGRPC && (subtype == "" || subtype[0] == '+' || subtype[0] == ';')
	m.encoding = m.get("grpc-encoding")
	if m.size() <= sharedMetadataSize {
		c.metadata = m
	}
	return m
}

// keep returns a lasting copy of fields, which is a recent connection's if that has the same.
func (p *parser) keep(fields []hpack.HeaderField) []hpack.HeaderField {
	if slices.ContainsFunc(fields, func(f hpack.HeaderField) bool { return !slices.Contains(commonValues, f.Name) }) {
		return slices.Clone(fields) // it may hold a secret
	}
	for _, kept := range p.recent {
		if slices.Equal(kept, fields) {
			return kept
		}
	}
	copy(p.recent[1:], p.recent[:])
	p.recent[0] = slices.Clone(fields)
	return p.recent[0]
}

// sharedMetadataSize bounds the set that a connection keeps between calls.
// Larger ones count against the budget.
const sharedMetadataSize = 4 << 10

func validField(f hpack.HeaderField, first bool) bool {
	switch f.Name {
	case ":authority":
		return first
	case "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
		return false
	case "te":
		return f.Value == "trailers"
	}
	return httpguts.ValidHeaderFieldName(f.Name) && f.Name == strings.ToLower(f.Name) && httpguts.ValidHeaderFieldValue(f.Value)
}

func (m *metadataSet) size() (n int) {
	for _, f := range m.fields {
		n += int(f.Size())
	}
	return n
}

func (m *metadataSet) get(name string) string {
	for _, f := range m.fields {
		if f.Name == name {
			return f.Value
		}
	}
	return ""
}

// callContext is the root of a handler's context. It has the metadata and the
// peer, as grpc-go's packages of those names expect them. They are built on
// demand, since they would be most of an idle stream's memory.
type callContext Stream

func (*callContext) Deadline() (time.Time, bool) { return time.Time{}, false }
func (*callContext) Done() <-chan struct{}       { return nil }
func (*callContext) Err() error                  { return nil }

// The keys of those two are private to their packages, which show them only by asking a context.
var (
	metadataKey = keyOf(func(ctx context.Context) { metadata.FromIncomingContext(ctx) })
	peerKey     = keyOf(func(ctx context.Context) { peer.FromContext(ctx) })
)

// A keyTrap is an empty context that keeps the last key that it was asked for.
type keyTrap struct {
	context.Context
	key any
}

func (t *keyTrap) Value(key any) any {
	t.key = key
	return nil
}

func keyOf(ask func(context.Context)) any {
	trap := &keyTrap{Context: context.Background()}
	ask(trap)
	return trap.key
}

func (c *callContext) Value(key any) any {
	if key != metadataKey && key != peerKey {
		return nil
	}
	m := c.metadata
	m.once.Do(func() {
		md := make(metadata.MD, len(m.fields))
		for _, f := range m.fields {
			if value, ok := metadataValue(f); ok {
				md[f.Name] = append(md[f.Name], value)
			}
		}
		client := &peer.Peer{Addr: c.conn.sock.remote, LocalAddr: c.conn.sock.local}
		if state, ok := (*Stream)(c).TLS(); ok {
			client.AuthInfo = credentials.TLSInfo{
				State:          state,
				CommonAuthInfo: credentials.CommonAuthInfo{SecurityLevel: credentials.PrivacyAndIntegrity},
			}
		}
		m.ctx = metadata.NewIncomingContext(peer.NewContext(context.Background(), client), md)
	})
	return m.ctx.Value(key)
}

// metadataValue returns the value that a handler should see, if any.
func metadataValue(f hpack.HeaderField) (string, bool) {
	if strings.HasSuffix(f.Name, "-bin") {
		value, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(f.Value, "="))
		return string(value), err == nil
	}
	return f.Value, f.Name != "te" && f.Name != "grpc-encoding"
}
