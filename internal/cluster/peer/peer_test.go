package peer

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"go.uber.org/goleak"

	"github.com/swapline/swapline/internal/compat"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// patience bounds a wait for something that should happen at once.
const patience = 20 * time.Second

var alice, bob = Identity{Cluster: 7, Member: 1}, Identity{Cluster: 7, Member: 2}

var testCertificate = sync.OnceValue(func() tls.Certificate {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	return server.TLS.Certificates[0]
})

func newNetwork(t testing.TB, id Identity) *Network {
	certificate, roots := testCertificate(), x509.NewCertPool()
	roots.AddCert(certificate.Leaf)
	n := New(Options{
		Identity:  func() Identity { return id },
		ServerTLS: &tls.Config{Certificates: []tls.Certificate{certificate}},
		ClientTLS: func() *tls.Config { return &tls.Config{RootCAs: roots} },
		Logger:    slog.New(slog.DiscardHandler),
		Metrics:   prometheus.NewRegistry(),
	})
	t.Cleanup(n.Close)
	return n
}

// serve listens on listenURL until stop is called or the test ends.
func serve(t testing.TB, n *Network, listenURL string) (to Address, stop func()) {
	listener, err := n.Listen(listenURL)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error)
	go func() { served <- n.Serve(ctx, listener) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(stop)
	scheme, _, _ := strings.Cut(listenURL, ":")
	return Address{URL: scheme + "://" + listener.Addr().String()}, stop
}

const plain, secure = "http://127.0.0.1:0", "https://127.0.0.1:0"

// pair returns both ends of one connection.
func pair(t testing.TB, listenURL string) (dialled, accepted *Conn) {
	server, conns := newNetwork(t, bob), make(chan *Conn, 1)
	server.Handle(Raft, func(ctx context.Context, conn *Conn) {
		conns <- conn
		<-ctx.Done()
	})
	to, _ := serve(t, server, listenURL)
	dialled, err := newNetwork(t, alice).Dial(t.Context(), to, Raft)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dialled.Close() })
	return dialled, await(t, conns)
}

func await[T any](t testing.TB, c <-chan T) T {
	t.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(patience):
		t.Fatal("timed out")
		panic("unreachable")
	}
}

func TestHandshakeAdmitsOnlyTheRightPeer(t *testing.T) {
	for name, c := range map[string]struct {
		from, listener Identity
		to             uint64
		service        Service
		want           error
	}{
		"same cluster":           {alice, bob, bob.Member, Raft, nil},
		"whoever is there":       {alice, bob, 0, Raft, nil},
		"dialler has no cluster": {Identity{Member: 1}, bob, 0, Raft, nil},
		"listener has none":      {alice, Identity{Member: 2}, 2, Raft, nil},
		"other cluster":          {Identity{Cluster: 8, Member: 1}, bob, bob.Member, Raft, ErrOtherCluster},
		"other member":           {alice, bob, 3, Raft, ErrOtherMember},
		"listener has no ID":     {alice, Identity{}, 2, Raft, ErrOtherMember},
		"service not offered":    {alice, bob, 0, Feed, ErrNoService},
	} {
		t.Run(name, func(t *testing.T) {
			server, seen := newNetwork(t, c.listener), make(chan Identity, 1)
			server.Handle(Raft, func(_ context.Context, conn *Conn) { seen <- conn.Remote })
			to, stop := serve(t, server, plain)
			to.Member = c.to
			conn, err := newNetwork(t, c.from).Dial(t.Context(), to, c.service)
			if !errors.Is(err, c.want) {
				t.Fatalf("got %v, want %v", err, c.want)
			}
			if err != nil {
				if stop(); len(seen) > 0 {
					t.Error("the service saw a refused connection")
				}
				return
			}
			defer conn.Close()
			if remote := await(t, seen); remote != c.from || conn.Remote != c.listener {
				t.Errorf("the ends saw %v and %v", remote, conn.Remote)
			}
		})
	}
}

func TestAnotherVersionIsToldOursAndRefused(t *testing.T) {
	to, _ := serve(t, newNetwork(t, bob), plain)
	socket, err := net.Dial("tcp", strings.TrimPrefix(to.URL, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	future := binary.LittleEndian.AppendUint16(magic[:], uint16(compat.Newest)+1)
	if _, err := socket.Write(future); err != nil {
		t.Fatal(err)
	}
	if _, reply, err := readHello(socket); err != nil || reply.Service != 0 {
		t.Errorf("got %+v, %v; want a refusal", reply, err)
	}
	if _, _, err := readHello(bytes.NewReader(future)); !errors.Is(err, ErrVersion) {
		t.Errorf("got %v, want ErrVersion", err)
	}
}

func TestDialChecksTheCertificateAgainstTheURL(t *testing.T) {
	to, _ := serve(t, newNetwork(t, bob), secure)
	to.URL = strings.Replace(to.URL, "127.0.0.1", "localhost", 1)
	_, err := newNetwork(t, alice).Dial(t.Context(), to, Calls)
	if _, ok := errors.AsType[x509.HostnameError](err); !ok {
		t.Errorf("got %v, want a host name error", err)
	}
}

func TestEveryFlippedBitAndCutIsCaught(t *testing.T) {
	wire := appendFrame(nil, []byte("head "), []byte("body"))
	read := func(wire []byte) ([]byte, error) { return readFrame(bytes.NewReader(wire), new(frameHeader), 1<<10) }
	if got, err := read(wire); string(got) != "head body" || err != nil {
		t.Fatalf("got %q, %v", got, err)
	}
	for bit := range 8 * len(wire) {
		damaged := bytes.Clone(wire)
		damaged[bit/8] ^= 1 << (bit % 8)
		if _, err := read(damaged); err == nil {
			t.Errorf("bit %d went unnoticed", bit)
		}
	}
	for cut := 1; cut < len(wire); cut++ {
		if _, err := read(wire[:cut]); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("cut at %d: %v", cut, err)
		}
	}
	if _, err := read(make([]byte, 16)); !errors.Is(err, ErrBadFrame) {
		t.Errorf("zeros: %v", err)
	}
}

func TestOutboxKeepsEachSendersOrder(t *testing.T) {
	const senders, each = 8, 1000
	frame := func(sender, n int) []byte {
		size := n % 100
		if n%100 == 0 {
			size = n * 200 // some direct writes are partial, and some frames too large for one
		}
		return append([]byte{byte(sender)}, bytes.Repeat([]byte{byte(n)}, size)...)
	}
	for _, listenURL := range []string{plain, secure} {
		dialled, accepted := pair(t, listenURL)
		outbox := NewOutbox(dialled, 100<<10)
		var group sync.WaitGroup
		for sender := range senders {
			group.Go(func() {
				for n := range each {
					if err := outbox.sendBelow(t.Context(), outbox.limit, nil, frame(sender, n)); err != nil {
						t.Error(err)
						return
					}
				}
			})
		}
		var next [senders]int
		for range senders * each {
			got, err := accepted.ReadFrame()
			if err != nil || !bytes.Equal(got, frame(int(got[0]), next[got[0]])) {
				t.Fatalf("%s: wrong frame after %v: %v", listenURL, next, err)
			}
			next[got[0]]++
		}
		group.Wait()
		outbox.Close()
		if sent, received := testutil.ToFloat64(dialled.traffic.sent), testutil.ToFloat64(accepted.traffic.received); sent != received || sent == 0 {
			t.Errorf("counted %v bytes sent and %v received", sent, received)
		}
	}
}

func TestOutboxRefusesWhenNobodyReadsAndLosesNothingItTook(t *testing.T) {
	for _, listenURL := range []string{plain, secure} {
		fillAndDrain(t, listenURL)
	}
}

// fillAndDrain sends lone frames, so that a sender's own write is the one that finds the socket full.
func fillAndDrain(t *testing.T, listenURL string) {
	dialled, accepted := pair(t, listenURL)
	outbox := NewOutbox(dialled, 64<<10)
	defer outbox.Close()
	taken := 0
	for outbox.Send(bytes.Repeat([]byte{byte(taken)}, 1001)) {
		taken++
		outbox.mu.Lock()
		outbox.rested = time.Time{}
		outbox.mu.Unlock()
	}
	if failures := testutil.ToFloat64(dialled.traffic.sendFailures); failures != 1 {
		t.Errorf("counted %v failures", failures)
	}
	for n := range taken {
		if got, err := accepted.ReadFrame(); !bytes.Equal(got, bytes.Repeat([]byte{byte(n)}, 1001)) {
			t.Fatalf("frame %d is wrong: %v", n, err)
		}
	}
}

func TestASenderLearnsOfACloseWithoutWriting(t *testing.T) {
	dialled, accepted := pair(t, plain)
	outbox := NewOutbox(dialled, 1<<20)
	defer outbox.Close()
	go dialled.AwaitClose()
	accepted.Close()
	await(t, outbox.Done())
	if outbox.Send([]byte("late")) {
		t.Error("a closed outbox took a frame")
	}
}

func TestRawBytesMayFollowFrames(t *testing.T) {
	dialled, accepted := pair(t, secure)
	if err := dialled.WriteFrames([]byte("one"), nil); err != nil {
		t.Fatal(err)
	}
	if _, err := dialled.Write([]byte("raw")); err != nil {
		t.Fatal(err)
	}
	first, err1 := accepted.ReadFrame()
	second, err2 := accepted.ReadFrame()
	rest, err3 := io.ReadAll(io.LimitReader(accepted, 3))
	if err := errors.Join(err1, err2, err3); err != nil || string(first) != "one" || len(second) != 0 || string(rest) != "raw" {
		t.Errorf("got %q, %q, %q, %v", first, second, rest, err)
	}
}

func TestMetricLabelsAreBounded(t *testing.T) {
	m := newMetrics(prometheus.NewRegistry(), new(Directory))
	for member := range uint64(10 * maxLabels) {
		m.with(member, Calls)
	}
	if series := testutil.CollectAndCount(m.sent); series != maxLabels+1 {
		t.Errorf("%d series", series)
	}
}

// BenchmarkEcho times a round trip of small frames, as in a read round.
func BenchmarkEcho(b *testing.B) {
	for _, way := range []struct {
		name, url string
		direct    bool
	}{{"direct", plain, true}, {"queued", plain, false}, {"direct TLS", secure, true}, {"queued TLS", secure, false}} {
		b.Run(way.name, func(b *testing.B) {
			dialled, accepted := pair(b, way.url)
			there, back := NewOutbox(dialled, 1<<20), NewOutbox(accepted, 1<<20)
			defer there.Close()
			defer back.Close()
			if !way.direct {
				there.direct, back.direct = nil, nil
			}
			go func() {
				for frame, err := accepted.ReadFrame(); err == nil; frame, err = accepted.ReadFrame() {
					back.Send(frame)
				}
			}()
			for frame := make([]byte, 40); b.Loop(); {
				there.Send(frame)
				if _, err := dialled.ReadFrame(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
