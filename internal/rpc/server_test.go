package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/interop"
	testpb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/wait/waittest"
)

// The interop cases exit the process when they fail.
func TestInterop(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, config *tls.Config) {
		ctx, conn := t.Context(), start(t, setup{tls: config}).dial()
		client := testpb.NewTestServiceClient(conn)
		// gRPC's own case also closes the stream, and a quick answer to that can beat the cancellation.
		cancelAfterBegin := func(ctx context.Context, client testpb.TestServiceClient, options ...grpc.CallOption) {
			ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(ctx, "key1", "value1", "key2", "value2"))
			stream, err := client.StreamingInputCall(ctx, options...)
			if cancel(); err != nil {
				t.Fatalf("the call did not begin: %v", err)
			}
			if err := stream.RecvMsg(new(testpb.StreamingInputCallResponse)); status.Code(err) != codes.Canceled {
				t.Errorf("a call that was cancelled after it began ended with %v", err)
			}
		}
		for _, options := range [][]grpc.CallOption{nil, {grpc.UseCompressor(gzip.Name)}} {
			for _, run := range []func(context.Context, testpb.TestServiceClient, ...grpc.CallOption){
				interop.DoEmptyUnaryCall, interop.DoLargeUnaryCall, interop.DoClientStreaming, interop.DoServerStreaming,
				interop.DoPingPong, interop.DoEmptyStream, interop.DoTimeoutOnSleepingServer, cancelAfterBegin,
				interop.DoCancelAfterFirstResponse, interop.DoCustomMetadata, interop.DoStatusCodeAndMessage, interop.DoSpecialStatusMessage,
			} {
				run(ctx, client, options...)
			}
		}
		interop.DoUnimplementedService(ctx, testpb.NewUnimplementedServiceClient(conn))
		interop.DoUnimplementedMethod(ctx, conn)
	})
}

func TestConcurrentCallsGetTheirOwnReplies(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, config *tls.Config) {
		echo := func(_ context.Context, r *testpb.SimpleRequest) (*testpb.SimpleResponse, error) {
			return &testpb.SimpleResponse{Payload: r.Payload}, nil
		}
		// Takes every other small call, and answers it from another goroutine.
		inline := func(call *Stream, request []byte) bool {
			r := &testpb.SimpleRequest{}
			if len(request)%2 == 0 || proto.Unmarshal(request, r) != nil {
				return false
			}
			go func() { answerWith(call)(echo(t.Context(), r)) }()
			return true
		}
		f := start(t, setup{tls: config, service: service{unary: echo}, inline: inline})
		var callers sync.WaitGroup
		for range 3 {
			client := f.client()
			for caller := range 16 {
				callers.Go(func() {
					for i := range 21 {
						body := bytes.Repeat([]byte{byte(caller*21 + i)}, 1<<i+caller)
						reply, err := client.UnaryCall(t.Context(), &testpb.SimpleRequest{Payload: &testpb.Payload{Body: body}})
						if !bytes.Equal(reply.GetPayload().GetBody(), body) {
							t.Errorf("wrong echo of %d bytes: %v", len(body), err)
						}
					}
				})
			}
		}
		callers.Wait()
	})
}

func TestHandlerSeesItsOwnMetadataPeerAndDeadline(t *testing.T) {
	describe := func(ctx context.Context, _ *testpb.SimpleRequest) (*testpb.SimpleResponse, error) {
		client, _ := peer.FromContext(ctx)
		_, hasDeadline := ctx.Deadline()
		name := client.AuthInfo.(credentials.TLSInfo).State.VerifiedChains[0][0].Subject.CommonName
		return &testpb.SimpleResponse{Username: fmt.Sprint(name, metadata.ValueFromIncomingContext(ctx, "token"), hasDeadline, len(StreamOf(ctx).Metadata("token")))}, nil
	}
	client := start(t, setup{tls: mutualTLS(), service: service{unary: describe}}).client()
	for _, token := range []string{"a", "a", "b", "", strings.Repeat("long", 10000), "a"} {
		ctx, want := t.Context(), "machine-7[] false 0"
		if token != "" {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(metadata.AppendToOutgoingContext(ctx, "token", token), patience)
			defer cancel()
			want = fmt.Sprintf("machine-7[%s] true %d", token, len(token))
		}
		if got := must(client.UnaryCall(ctx, asking(0))).Username; got != want {
			t.Errorf("got %.50q, want %.50q", got, want)
		}
	}
}

func TestClientWithoutCertificateIsRefused(t *testing.T) {
	f := start(t, setup{tls: mutualTLS()})
	f.tls = &tls.Config{RootCAs: f.tls.RootCAs}
	_, err := f.client().UnaryCall(t.Context(), asking(0))
	wantCode(t, err, codes.Unavailable)
}

func TestCheckRefusesBeforeTheHandler(t *testing.T) {
	client := start(t, setup{Options: Options{Check: func(call *Stream) error {
		if call.Metadata("token") == "" {
			return status.Error(codes.Unauthenticated, "no token")
		}
		return nil
	}}}).client()
	_, err := client.UnaryCall(t.Context(), asking(0))
	wantCode(t, err, codes.Unauthenticated)
	_, err = must(client.FullDuplexCall(t.Context())).Recv()
	wantCode(t, err, codes.Unauthenticated)
	must(client.UnaryCall(metadata.AppendToOutgoingContext(t.Context(), "token", "t"), asking(0)))
}

func TestOnlyAClientThatKeepsAskingIsEager(t *testing.T) {
	var eager atomic.Bool
	client := start(t, setup{inline: func(call *Stream, _ []byte) bool {
		eager.Store(call.Eager())
		return false
	}}).client()
	ask := func() bool {
		must(client.UnaryCall(t.Context(), asking(1)))
		return eager.Load()
	}
	if ask() {
		t.Error("eager from the first call")
	}
	waittest.Until(t, "the client to count as eager", ask)
	time.Sleep(2 * eagerGap)
	if ask() {
		t.Error("still eager after a rest")
	}
}

func TestErrorKeepsItsDetails(t *testing.T) {
	want := must(status.New(codes.NotFound, " 100% gone\n ").WithDetails(asking(7)))
	refuse := func(context.Context, *testpb.SimpleRequest) (*testpb.SimpleResponse, error) { return nil, want.Err() }
	_, err := start(t, setup{service: service{unary: refuse}}).client().UnaryCall(t.Context(), asking(0))
	if !proto.Equal(status.Convert(err).Proto(), want.Proto()) {
		t.Errorf("got %v", err)
	}
}

func TestOversizedRequestsAreRefused(t *testing.T) {
	client := start(t, setup{Options: Options{MaxRequest: 1000}}).client()
	for _, size := range []int{1001, 1 << 20} {
		for _, options := range [][]grpc.CallOption{nil, {grpc.UseCompressor(gzip.Name)}} {
			_, err := client.UnaryCall(t.Context(), carrying(size), options...)
			wantCode(t, err, codes.ResourceExhausted)
		}
		stream := must(client.FullDuplexCall(t.Context()))
		_ = stream.Send(&testpb.StreamingOutputCallRequest{Payload: carrying(size).Payload})
		_, err := stream.Recv()
		wantCode(t, err, codes.ResourceExhausted)
	}
	must(client.UnaryCall(t.Context(), carrying(900)))
}

func TestHTTPSharesThePort(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, config *tls.Config) {
		f := start(t, setup{tls: config})
		url := "http://" + f.addr
		if config != nil {
			url = "https://" + f.addr
		}
		for _, version := range []string{"HTTP/1.1", "HTTP/2.0"} {
			transport := &http.Transport{TLSClientConfig: config.Clone(), Protocols: &http.Protocols{}}
			defer transport.CloseIdleConnections()
			transport.Protocols.SetHTTP1(version == "HTTP/1.1")
			transport.Protocols.SetHTTP2(version == "HTTP/2.0")
			transport.Protocols.SetUnencryptedHTTP2(version == "HTTP/2.0")
			body := strings.Repeat("x", 1<<20)
			response, err := (&http.Client{Transport: transport}).Post(url+"/health?a=b", "text/plain", strings.NewReader(body))
			if err != nil {
				t.Fatal(err)
			}
			got := string(must(io.ReadAll(response.Body)))
			response.Body.Close()
			if got != fmt.Sprintf("%s /health?a=b tls=%t %s", version, config != nil, body) {
				t.Errorf("%s: got %.60q", version, got)
			}
		}
	})
}

func TestHTTPOnlyListenerServesNoGRPC(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, config *tls.Config) {
		_, err := start(t, setup{tls: config, httpOnly: true}).client().UnaryCall(t.Context(), asking(0))
		wantCode(t, err, codes.Unavailable)
	})
}

// parkedEcho answers each request with an empty reply, and ends with the input.
func parkedEcho(done func()) func(duplexStream) error {
	return func(stream duplexStream) error {
		s := StreamOf(stream.Context())
		return s.Park(func() error {
			_, err := stream.Recv()
			if errors.Is(err, io.EOF) {
				s.End(nil)
				return nil
			}
			if err != nil {
				return err
			}
			return stream.Send(&testpb.StreamingOutputCallResponse{})
		}, done)
	}
}

func TestParkedStreamsHoldNoGoroutines(t *testing.T) {
	const count = 500
	var done atomic.Int32
	f := start(t, setup{service: service{duplex: parkedEcho(func() { done.Add(1) })}})
	before, c := runtime.NumGoroutine(), f.raw()
	for range count {
		_ = c.framer.WriteData(c.open(duplexPath), false, must(encode(streamAsking())).bytes)
		await[*http2.DataFrame](c, nil)
	}
	waittest.Until(t, "the workers to go", func() bool { return runtime.NumGoroutine() < before+count/10 })

	_ = c.framer.WriteData(1, true, nil)
	if got := c.awaitStatus(); got != "0" {
		t.Errorf("status %s at the end of input", got)
	}
	_ = c.framer.WriteRSTStream(3, http2.ErrCodeCancel)
	waittest.Until(t, "two streams to be done", func() bool { return done.Load() == 2 })
	c.conn.Close()
	waittest.Until(t, "every stream to be done", func() bool { return done.Load() == count })
}

func TestShutdownFinishesCallsInProgress(t *testing.T) {
	proceed := make(chan struct{})
	slow := func(context.Context, *testpb.SimpleRequest) (*testpb.SimpleResponse, error) {
		<-proceed
		return &testpb.SimpleResponse{}, nil
	}
	f := start(t, setup{service: service{unary: slow}})
	c := f.raw()
	c.call(unaryPath, asking(0))
	c.sync()
	var shutdown sync.WaitGroup
	shutdown.Go(func() { f.Shutdown(context.Background()) })

	if first := await[*http2.GoAwayFrame](c, nil); first.LastStreamID != maxStreamID {
		t.Errorf("the first GOAWAY names stream %d", first.LastStreamID)
	}
	ping := await[*http2.PingFrame](c, nil).Data
	crossing := c.call(unaryPath, asking(0))
	_ = c.framer.WritePing(true, ping)
	if second := await[*http2.GoAwayFrame](c, nil); second.LastStreamID != crossing {
		t.Errorf("the second GOAWAY names stream %d, want %d", second.LastStreamID, crossing)
	}
	c.call(unaryPath, asking(0)) // too late: ignored
	c.sync()
	close(proceed)
	if got := c.awaitStatus() + c.awaitStatus(); got != "00" {
		t.Errorf("statuses %s", got)
	}
	if frame, err := c.framer.ReadFrame(); !errors.Is(err, io.EOF) {
		t.Errorf("got %v, %v; want the end of the connection", frame, err)
	}
	c.conn.Close()
	shutdown.Wait()
}

// Clients resend a write on Canceled, so a forced stop must not produce one.
func TestForcedShutdownIsUnavailable(t *testing.T) {
	ctx, force := context.WithCancel(t.Context())
	stuck := func(ctx context.Context, _ *testpb.SimpleRequest) (*testpb.SimpleResponse, error) {
		force()
		<-ctx.Done()
		return nil, ctx.Err()
	}
	f := start(t, setup{service: service{unary: stuck}})
	var shutdown sync.WaitGroup
	shutdown.Go(func() { <-ctx.Done(); f.Shutdown(ctx) })
	_, err := f.client().UnaryCall(t.Context(), asking(0))
	wantCode(t, err, codes.Unavailable)
	shutdown.Wait()
}

func TestConnectionLimit(t *testing.T) {
	f := start(t, setup{Options: Options{MaxConns: 1}})
	first := f.raw()
	first.sync()
	if frame, err := f.raw().framer.ReadFrame(); err == nil {
		t.Fatalf("a connection over the limit got %v", frame)
	}
	first.conn.Close()
	waittest.Until(t, "the place to be freed", f.idle)
	f.raw().sync()
}

type exhaustedListener struct {
	net.Listener
	failures int
}

func (l *exhaustedListener) Accept() (net.Conn, error) {
	if l.failures--; l.failures >= 0 {
		return nil, unix.EMFILE
	}
	return l.Listener.Accept()
}

func TestAcceptErrorsAreSurvived(t *testing.T) {
	start(t, setup{listen: func(l net.Listener) net.Listener { return &exhaustedListener{l, 3} }}).raw().sync()
}

func TestMetrics(t *testing.T) {
	f := start(t, setup{})
	client := f.client()
	must(client.UnaryCall(t.Context(), asking(100)))
	_, err := client.UnaryCall(t.Context(), &testpb.SimpleRequest{ResponseStatus: &testpb.EchoStatus{Code: int32(codes.NotFound)}})
	wantCode(t, err, codes.NotFound)
	const labels = `grpc_method="UnaryCall",grpc_service="grpc.testing.TestService",grpc_type="unary"`
	want := `# HELP grpc_server_handled_total Calls ended, by status.
# TYPE grpc_server_handled_total counter
grpc_server_handled_total{grpc_code="NotFound",` + labels + `} 1
grpc_server_handled_total{grpc_code="OK",` + labels + `} 1
`
	if err := testutil.GatherAndCompare(f.registry, strings.NewReader(want), "grpc_server_handled_total"); err != nil {
		t.Error(err)
	}
	if received, sent := f.Received(), f.Sent(); received != 6 || sent != 104 {
		t.Errorf("traffic: %d in, %d out", received, sent)
	}
}

func TestSilentClientsAreDropped(t *testing.T) {
	f := start(t, setup{})
	answering, silent := f.raw(), f.raw()
	answering.sync()
	silent.sync()
	f.eachConn(func(c *conn) { c.lastRead = c.lastRead.Add(-quietTime) })
	f.sweep(time.Now())
	_ = answering.framer.WritePing(true, await[*http2.PingFrame](answering, nil).Data)
	answering.sync()
	f.sweep(time.Now().Add(2 * pingTimeout))
	must(io.ReadAll(silent.conn))
	answering.sync()
}

func TestAContextBuildsNoMetadataForAnotherKey(t *testing.T) {
	call := &callContext{pipe: pipe{origin: origin{metadata: new(metadataSet)}}}
	if memory.ClaimOf(call) != nil || call.metadata.ctx != nil {
		t.Error("it has a claim, or has built its metadata")
	}
}
