package rpc

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	testpb "google.golang.org/grpc/interop/grpc_testing"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/wait"
	"github.com/swapline/swapline/internal/wait/waittest"
)

const bystandersPool = 16 << 20

var noWindow = http2.Setting{ID: http2.SettingInitialWindowSize}

// sweepThrice is enough for a connection that moves nothing to count as stalled. It returns how many have been closed.
func (f *fixture) sweepThrice() float64 {
	for range 3 {
		f.sweep(time.Now())
	}
	return testutil.ToFloat64(f.metrics.stalledConns)
}

// wantOversize keeps a claim waiting for the oversize place until the test ends.
func wantOversize(t *testing.T, pool *memory.Pool) {
	claim, done := pool.NewAccount().Claim(), make(chan struct{})
	go func() {
		defer close(done)
		_ = claim.Await(t.Context(), memory.LargestClaim())
		claim.Release()
	}()
	t.Cleanup(func() { <-done })
}

// buildsOversize answers with as many bytes as it is asked for, from an oversize claim.
func buildsOversize(ctx context.Context, r *testpb.SimpleRequest) (*testpb.SimpleResponse, error) {
	err := StreamOf(ctx).Claim().Await(ctx, bystandersPool)
	return &testpb.SimpleResponse{Payload: carrying(int(r.ResponseSize)).Payload}, err
}

func TestAWaitForTheOversizePlaceClosesNoOtherConnection(t *testing.T) {
	pool := memory.NewPool(bystandersPool)
	f := start(t, setup{Options: Options{Memory: pool}})
	f.raw(noWindow).call(unaryPath, asking(256<<10))
	waittest.Until(t, "the reply to be queued", func() bool { return pool.Used() >= 256<<10 })
	holder := pool.NewAccount().Claim()
	holder.TryGrow(bystandersPool)
	defer holder.Release()
	wantOversize(t, pool)
	for range 10 {
		if time.Sleep(20 * time.Millisecond); f.sweepThrice() > 0 {
			t.Fatal("a slow reader that is in nobody's way was disconnected")
		}
	}
}

// A sweep is held up until just before the next is due. The client has then had no time to read.
func TestASweepThatIsLateDoesNotShortenAReadersTime(t *testing.T) {
	pool := memory.NewPool(bystandersPool)
	f := start(t, setup{Options: Options{Memory: pool}, service: service{unary: buildsOversize}})
	f.raw(noWindow).call(unaryPath, asking(bystandersPool))
	waittest.Until(t, "the reply to be queued", func() bool { return f.Sent() > 0 })
	var read time.Time
	f.eachConn(func(c *conn) {
		wantOversize(t, pool)
		time.Sleep(wait.UntilBeat(sweepPeriod) + sweepPeriod*3/4)
		c.moved, read = minProgress, time.Now()
	})
	waittest.Until(t, "the reader to be closed", func() bool { return testutil.ToFloat64(f.metrics.stalledConns) > 0 })
	if idle := time.Since(read); idle < sweepPeriod*3/4 {
		t.Errorf("it was taken for stalled %v after it last read", idle)
	}
}

func TestAStalledHolderOfTheOversizePlaceIsClosedOnceItIsWanted(t *testing.T) {
	pool := memory.NewPool(bystandersPool)
	f := start(t, setup{Options: Options{Memory: pool}, service: service{unary: buildsOversize}})
	f.raw(noWindow).call(unaryPath, asking(bystandersPool))
	waittest.Until(t, "the reply to be queued", func() bool { return f.Sent() > 0 })
	if f.sweepThrice() > 0 {
		t.Fatal("it was closed while nobody wanted its place")
	}
	wantOversize(t, pool)
	waittest.Until(t, "it to be closed", func() bool { return f.sweepThrice() > 0 })
}

func TestAnUnreadReplyThatFitsThePoolLeavesTheOversizePlace(t *testing.T) {
	pool := memory.NewPool(bystandersPool)
	f := start(t, setup{Options: Options{Memory: pool}, service: service{unary: buildsOversize}})
	slow := f.raw(noWindow)
	slow.call(unaryPath, asking(bystandersPool/8))
	waittest.Until(t, "the reply to be queued", func() bool { return f.Sent() > 0 })
	slow.sync()
	other := pool.NewAccount().Claim()
	defer other.Release()
	if !other.TryGrow(bystandersPool) || pool.Used() < bystandersPool/8 {
		t.Errorf("another claim has %d bytes, and %d are charged", other.Bytes(), pool.Used())
	}
}

func TestAnIdleStreamWithLongMetadataIsNotStalled(t *testing.T) {
	pool := memory.NewPool(bystandersPool)
	opened := make(chan struct{})
	f := start(t, setup{Options: Options{Memory: pool}, service: service{duplex: func(s duplexStream) error {
		close(opened)
		_, err := s.Recv()
		return err
	}}})
	idle := f.raw()
	idle.open(duplexPath, hpack.HeaderField{Name: "authorization", Value: strings.Repeat("x", 5000)})
	<-opened
	idle.sync()
	others := pool.NewAccount()
	others.Add(bystandersPool * 3 / 4)
	defer others.Add(-bystandersPool * 3 / 4)
	if f.sweepThrice() > 0 {
		t.Error("it was disconnected")
	}
}

func TestAnHTTPOnlyListenerAnswersWhileClientsHoldEveryConnection(t *testing.T) {
	f := start(t, setup{Options: Options{MaxConns: 1}})
	f.raw().sync()
	probes := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = f.Serve(Listener{Listener: probes, HTTPOnly: true}) }()
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: patience}
	reply, err := client.Get("http://" + probes.Addr().String() + "/livez")
	if err != nil {
		t.Fatal(err)
	}
	_ = reply.Body.Close()
}

func TestAnUnreadReplyTooLargeForThePoolKeepsNoOtherWaiting(t *testing.T) {
	if err := buildBesideAnUnreadReply(t, t.TempDir()); err != nil {
		t.Error(err)
	}
}

func TestAnUnreadReplyThatGetsNoFileKeepsNoOtherWaiting(t *testing.T) {
	if err := buildBesideAnUnreadReply(t, ""); err != nil {
		t.Error(err)
	}
}

func buildBesideAnUnreadReply(t *testing.T, spillDir string) error {
	pool := memory.NewPool(bystandersPool)
	f := start(t, setup{Options: Options{Memory: pool, SpillDir: spillDir}, service: service{unary: buildsOversize}})
	slow := f.raw(noWindow)
	slow.call(unaryPath, asking(bystandersPool/2))
	waittest.Until(t, "the reply to be queued", func() bool { return f.Sent() > 0 })
	slow.sync()
	other := pool.NewAccount().Claim()
	defer other.Release()
	if !other.TryGrow(bystandersPool) {
		return errors.New("another large reply cannot be built until that one has been read")
	}
	return nil
}

func TestAReplyTooLargeForThePoolArrivesWholeAndLeavesNoFile(t *testing.T) {
	body := make([]byte, 3<<20+17)
	rand.Read(body)
	pool := memory.NewPool(int64(len(body)))
	f := start(t, setup{Options: Options{Memory: pool, SpillDir: t.TempDir()}, service: service{
		unary: func(context.Context, *testpb.SimpleRequest) (*testpb.SimpleResponse, error) {
			return &testpb.SimpleResponse{Payload: &testpb.Payload{Body: body}}, nil
		},
	}})
	if reply := must(f.client().UnaryCall(t.Context(), asking(0))); !bytes.Equal(reply.Payload.Body, body) {
		t.Error("the reply differs")
	}
	waittest.Until(t, "its file and memory to be freed", func() bool { return f.spills.bytes.Load() == 0 && pool.Used() == 0 })
}

func TestAReaderThatWaitsForTheServerIsNotTakenForStalled(t *testing.T) {
	f := start(t, setup{})
	slow := f.raw(noWindow)
	slow.call(unaryPath, asking(256<<10))
	waittest.Until(t, "the reply to be queued", func() bool { return f.Sent() > 0 })
	slow.sync()
	f.eachConn(func(c *conn) {
		expect := func(when string, want bool) {
			if c.stalled() != want {
				t.Errorf("%s, it is taken for stalled: %v", when, !want)
			}
			c.tick(time.Now())
		}
		c.tick(time.Now())
		expect("while it reads nothing", true)

		held := c.streamBytes
		c.streamBytes = 0
		c.settle()
		c.streamBytes = held
		c.settle()
		expect("after it has taken one piece and been given the next", false)

		_ = slow.framer.WriteWindowUpdate(1, 1<<20) // the poller waits for the lock
		waittest.Until(t, "the window to arrive", func() bool { return c.sock.fd.ready(c.awaited) })
		expect("while the server has yet to read of its window", false)
		c.turns = fairTurns
		expect("after many turns in which it took nothing", true)
	})
}

// Or a client that keeps its socket ready with pings could hold its replies for ever.
func TestAConnectionsTurnsAreCounted(t *testing.T) {
	f := start(t, setup{})
	client := f.raw(noWindow)
	waittest.Until(t, "a turn to be counted", func() (counted bool) {
		client.sync()
		f.eachConn(func(c *conn) { counted = c.turns > 0 })
		return counted
	})
}
