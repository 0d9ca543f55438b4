package rpc

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"io"
	"log/slog"
	"math/big"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.uber.org/goleak"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/interop"
	testpb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/wait/waittest"
)

func TestMain(m *testing.M) {
	goleak.VerifyTestMain(m, goleak.IgnoreAnyFunction("os/signal.NotifyContext.func1")) // the fuzzing engine's
}

const (
	unaryPath  = testpb.TestService_UnaryCall_FullMethodName
	duplexPath = testpb.TestService_FullDuplexCall_FullMethodName
	patience   = 30 * time.Second
)

type duplexStream = testpb.TestService_FullDuplexCallServer

// service is grpc-go's interop service, with two methods that a test may replace.
type service struct {
	testpb.TestServiceServer
	unary  func(context.Context, *testpb.SimpleRequest) (*testpb.SimpleResponse, error)
	duplex func(duplexStream) error
}

func (s service) UnaryCall(ctx context.Context, r *testpb.SimpleRequest) (*testpb.SimpleResponse, error) {
	if s.unary != nil {
		return s.unary(ctx, r)
	}
	return s.TestServiceServer.UnaryCall(ctx, r)
}

func (s service) FullDuplexCall(stream duplexStream) error {
	if s.duplex != nil {
		return s.duplex(stream)
	}
	return s.TestServiceServer.FullDuplexCall(stream)
}

type setup struct {
	Options
	service
	tls      *tls.Config
	httpOnly bool
	inline   InlineHandler
	prepare  func(*Server) // before it serves
	listen   func(net.Listener) net.Listener
}

type fixture struct {
	*Server
	t        testing.TB
	addr     string
	tls      *tls.Config
	registry *prometheus.Registry
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func encode(message proto.Message) (*buffer, error) { return marshal(message, proto.Size(message)) }

// newFixture makes a server without a listener. When the test ends it checks
// that every limit has been given back.
func newFixture(t testing.TB, with setup) *fixture {
	f := &fixture{t: t, tls: with.tls, registry: prometheus.NewRegistry()}
	with.Logger, with.Metrics = slog.New(slog.DiscardHandler), f.registry
	if with.HTTP == nil {
		with.HTTP = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			fmt.Fprintf(w, "%s %s tls=%t %s", r.Proto, r.URL, r.TLS != nil, body)
		})
	}
	f.Server = must(NewServer(with.Options))
	with.TestServiceServer = interop.NewTestServer()
	testpb.RegisterTestServiceServer(f, with.service)
	if with.inline != nil {
		f.Inline(unaryPath, with.inline)
	}
	if with.prepare != nil {
		with.prepare(f.Server)
	}
	t.Cleanup(func() {
		f.Shutdown(t.Context())
		waittest.Until(t, "every limit to be given back", f.idle)
	})
	return f
}

func (f *fixture) idle() bool {
	for _, m := range f.methods {
		if m.running.used.Load() != 0 {
			return false
		}
	}
	return f.opts.Memory.Used() == 0 && f.conns.used.Load() == 0 && f.plainCalls.used.Load() == 0
}

func start(t testing.TB, with setup) *fixture {
	f := newFixture(t, with)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	f.addr = listener.Addr().String()
	if with.listen != nil {
		listener = with.listen(listener)
	}
	go func() {
		if err := f.Serve(Listener{Listener: listener, TLS: with.tls, HTTPOnly: with.httpOnly}); err != nil {
			t.Errorf("Serve: %v", err)
		}
	}()
	return f
}

func (f *fixture) dial(options ...grpc.DialOption) *grpc.ClientConn {
	creds := insecure.NewCredentials()
	if f.tls != nil {
		creds = credentials.NewTLS(f.tls)
	}
	conn := must(grpc.NewClient(f.addr, append(options, grpc.WithTransportCredentials(creds))...))
	f.t.Cleanup(func() { conn.Close() })
	return conn
}

func (f *fixture) client(options ...grpc.DialOption) testpb.TestServiceClient {
	return testpb.NewTestServiceClient(f.dial(options...))
}

// mutualTLS returns a configuration that serves for both ends.
func mutualTLS() *tls.Config {
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: "machine-7"},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour),
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
	}
	der := must(x509.CreateCertificate(rand.Reader, template, template, &key.PublicKey, key))
	pool := x509.NewCertPool()
	pool.AddCert(must(x509.ParseCertificate(der)))
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}},
		RootCAs:      pool, ClientCAs: pool, ClientAuth: tls.RequireAndVerifyClientCert,
	}
}

func withAndWithoutTLS(t *testing.T, test func(*testing.T, *tls.Config)) {
	t.Run("plain", func(t *testing.T) { test(t, nil) })
	t.Run("tls", func(t *testing.T) { test(t, mutualTLS()) })
}

func wantCode(t testing.TB, err error, want codes.Code) {
	t.Helper()
	if status.Code(err) != want {
		t.Fatalf("got %v, want %v", err, want)
	}
}

func asking(replySize int) *testpb.SimpleRequest {
	return &testpb.SimpleRequest{ResponseSize: int32(replySize)}
}

func carrying(size int) *testpb.SimpleRequest {
	return &testpb.SimpleRequest{Payload: &testpb.Payload{Body: make([]byte, size)}}
}

func streamAsking(sizes ...int32) *testpb.StreamingOutputCallRequest {
	r := &testpb.StreamingOutputCallRequest{}
	for _, size := range sizes {
		r.ResponseParameters = append(r.ResponseParameters, &testpb.ResponseParameters{Size: size})
	}
	return r
}

// rawClient speaks HTTP/2 frame by frame. Its writes report no errors: tests
// that expect the server to hang up look at what it sent first.
type rawClient struct {
	t      testing.TB
	conn   net.Conn
	framer *http2.Framer
	nextID uint32
}

func newRawClient(t testing.TB, w io.Writer, r io.Reader, settings ...http2.Setting) *rawClient {
	c := &rawClient{t: t, framer: http2.NewFramer(w, r), nextID: 1}
	c.framer.ReadMetaHeaders = hpack.NewDecoder(defaultTableSize, nil)
	_, _ = io.WriteString(w, http2.ClientPreface)
	_ = c.framer.WriteSettings(settings...)
	return c
}

func (f *fixture) raw(settings ...http2.Setting) *rawClient {
	conn := must(net.Dial("tcp", f.addr))
	f.t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(patience))
	c := newRawClient(f.t, conn, conn, settings...)
	c.conn = conn
	return c
}

func requestBlock(path string, more ...hpack.HeaderField) []byte {
	return encodeFields([]hpack.HeaderField{
		{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: "http"}, {Name: ":path", Value: path},
		{Name: "content-type", Value: "application/grpc"},
	}, more)
}

func (c *rawClient) open(path string, more ...hpack.HeaderField) uint32 {
	id := c.nextID
	c.nextID += 2
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: requestBlock(path, more...), EndHeaders: true})
	return id
}

func (c *rawClient) call(path string, request proto.Message) uint32 {
	id := c.open(path)
	_ = c.framer.WriteData(id, true, must(encode(request)).bytes)
	return id
}

// await reads until a frame of type F satisfies match.
func await[F http2.Frame](c *rawClient, match func(F) bool) F {
	c.t.Helper()
	for {
		frame, err := c.framer.ReadFrame()
		if err != nil {
			c.t.Fatalf("waiting for a %T: %v", *new(F), err)
		}
		if f, ok := frame.(F); ok && (match == nil || match(f)) {
			return f
		}
	}
}

// awaitStatus returns the grpc-status of the next call to end.
func (c *rawClient) awaitStatus() string {
	c.t.Helper()
	trailers := await(c, (*http2.MetaHeadersFrame).StreamEnded)
	return (&metadataSet{fields: trailers.Fields}).get("grpc-status")
}

// sync returns once the server has handled everything sent so far.
func (c *rawClient) sync() {
	c.t.Helper()
	_ = c.framer.WritePing(false, [8]byte{1})
	await(c, func(f *http2.PingFrame) bool { return f.Data == [8]byte{1} })
}
