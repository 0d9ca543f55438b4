package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

func newLender(pin func() *backend.View) *Hub {
	h := NewHub(Options{Pin: pin, Ready: func() bool { return true }, Memory: memory.NewPool(0), Metrics: prometheus.NewRegistry()})
	h.Lender.changes.restart(pin)
	return h
}

// A testLine has no buffer. cross is called for each frame that the borrower sends or gets.
type testLine struct {
	in, out chan []byte
	closed  chan struct{}
	cross   func() error
}

func (l testLine) ReadFrame() ([]byte, error) {
	select {
	case frame := <-l.in:
		return frame, l.cross()
	case <-l.closed:
		return nil, io.EOF
	}
}

func (l testLine) WriteFrames(frames ...[]byte) error {
	for _, frame := range frames {
		if err := l.cross(); err != nil {
			return err
		}
		select {
		case l.out <- append([]byte{}, frame...):
		case <-l.closed:
			return io.ErrClosedPipe
		}
	}
	return nil
}

func overLine(lender *Hub, cross func() error, exchange func(Line) error) error {
	near := testLine{make(chan []byte), make(chan []byte), make(chan struct{}), cross}
	far := testLine{near.out, near.in, near.closed, func() error { return nil }}
	hangUp := sync.OnceFunc(func() { close(near.closed) })
	var lending sync.WaitGroup
	defer lending.Wait()
	defer hangUp()
	lending.Go(func() {
		defer hangUp()
		if request, err := far.ReadFrame(); err == nil {
			_ = lender.Lender.Lend(context.Background(), far, request) // the borrower sees the line close
		}
	})
	return exchange(near)
}

// lagBehindLender is lag, with a peer that streams.
func (f *fixture) lagBehindLender() {
	f.settle()
	f.lag()
	f.lender = newLender(f.Pin)
}

// stream takes one loan from that peer, and returns its requests. It calls cross as in a testLine.
func (f *fixture) stream(cross func()) (requests []request) {
	f.t.Helper()
	_, err := f.hub.borrow(func(asked request, rule func(ruling), take func(*excerpt) bool) error {
		requests = append(requests, asked)
		return overLine(f.lender, func() error { cross(); return nil }, func(line Line) error { return streamed(line, asked, rule, take) })
	}, refuseHuge, noReprieve, noReprieve)
	if err != nil {
		f.t.Fatal(err)
	}
	return requests
}

// Promises: watch-6.
func TestBacklogComesInOneRequestThatNoCompactionOvertakes(t *testing.T) {
	f := newFixture(t, 0)
	c := f.connect(nobody)
	c.watch(key("a"))
	f.haveBorrowed("b")
	f.lagBehindLender()
	var want []string
	for i := range 24 {
		f.Do(put("b", strings.Repeat("v", excerptBytes)), put("a", "v"))
		want = append(want, fmt.Sprintf("%d PUT a=v", 2*i+3))
	}
	frames := 0
	requests := f.stream(func() {
		if frames++; frames == 3 {
			f.Do(&pb.CompactionRequest{Revision: f.Revision()})
		} else if frames == 6 {
			f.swap() // to a file that lacks the rest
			f.settle()
		}
	})
	if c.expect(want...); len(requests) != 1 {
		t.Errorf("it took %d requests", len(requests))
	}
}

func TestBacklogOfUnevenRevisionsComesWholeAndInOrder(t *testing.T) {
	f, rng := newFixture(t, 0), rand.New(rand.NewPCG(1, 2))
	var want []int64
	for i := range 400 {
		puts := []*pb.PutRequest{put(fmt.Sprint(i%7), strings.Repeat("v", rng.IntN(1<<rng.IntN(19))))}
		for j := 0; i%90 == 50 && j < 4; j++ {
			puts = append(puts, put(fmt.Sprint("large", j), strings.Repeat("v", excerptBytes)))
		}
		want = append(want, slices.Repeat([]int64{f.Do(txn(puts...)).Revision}, len(puts))...)
	}
	view := f.Pin()
	defer view.Release()
	var got []int64
	next, more := Want{From: 2, PrevKV: true}, true
	err := eachExcerpt(view, next, func(frame []byte) error {
		x, err := parseExcerpt(frame, next)
		if err != nil || !more {
			return cmp.Or(err, errors.New("an excerpt follows the last"))
		}
		for _, e := range x.events {
			got = append(got, e.revision)
		}
		next.From, more = x.through+1, x.more
		return nil
	})
	if err != nil || more || !slices.Equal(got, want) {
		t.Errorf("got %d of %d events, with more=%v and the error %v", len(got), len(want), more, err)
	}
}

func TestEnrollingDuringASwapHoldsNobodyUp(t *testing.T) {
	f := newFixture(t, 0)
	old := f.connect(withReader(f))
	old.watch(key("a"))
	f.lagBehindLender()
	f.Do(enrol("new")...)
	f.Do(put("a", "1"))
	if requests := f.stream(func() {}); len(requests[0].Claims) > 0 {
		t.Errorf("the peer was asked to check %v", requests[0].Claims)
	}
	old.expect("2 PUT a=1")

	newcomer := f.connect(state.Credential{CommonName: "new"})
	newcomer.watch(key("new"))
	f.Do(put("new", "2"))
	f.stream(func() {})
	newcomer.expect("3 PUT new=2")

	f.Do(&pb.AuthRoleRevokePermissionRequest{Role: "new", Key: []byte("new")}, put("new", "secret"), put("a", "3"))
	f.stream(func() {})
	old.expect("5 PUT a=3")
	f.stream(func() {})
	if got := newcomer.awaitEnd(); !errors.Is(got, ErrResume) {
		t.Errorf("the stream ended with %v", got)
	}
}

func TestRevokedWatcherHearsNoBorrowedEvent(t *testing.T) {
	for _, decider := range []string{"the peer", "a peer that has restarted", "the file"} {
		t.Run(decider, func(t *testing.T) {
			f := newFixture(t, 0)
			machine := withReader(f)
			simple := caller{credential: machine, simple: true}
			revoked, spared := f.connectAs(simple), f.connectAs(simple)
			revoked.watch(key("a"))
			spared.watch(key("b"))
			f.lagBehindLender()
			f.Do(&pb.AuthRoleRevokePermissionRequest{Role: "reader", Key: []byte("a")}, put("a", "secret"), put("b", "open"))
			if decider == "a peer that has restarted" {
				f.lender = newLender(f.Pin)
			}
			if f.stream(func() {}); decider == "the file" {
				f.swap()
			} else {
				f.stream(func() {})
			}
			spared.expect("3 PUT b=open")
			if got := revoked.awaitEnd(); !errors.Is(got, rpctypes.ErrGRPCPermissionDenied) {
				t.Errorf("the stream ended with %v", got)
			}
		})
	}
}

func TestOldFileDoesNotVouchForAWatcherThatWasJudgedBeforeARevocation(t *testing.T) {
	f := newFixture(t, 0)
	machine := withReader(f)
	c := f.connectAs(caller{credential: machine, simple: true})
	c.watch(key("b"))
	f.lagBehindLender()
	judged := c.judge(t.Context(), key("a"))
	f.Do(&pb.AuthRoleRevokePermissionRequest{Role: "reader", Key: []byte("a")})
	f.stream(func() {})
	f.stream(func() {})
	f.hub.await(func() { c.create(judged, key("a")) })
	c.next()
	f.Do(put("a", "secret"))
	f.stream(func() {})
	if got := c.awaitEnd(); !errors.Is(got, rpctypes.ErrGRPCPermissionDenied) {
		t.Errorf("the stream ended with %v", got)
	}
}

func TestPeerThatLacksAGrantDoesNotEndItsWatcher(t *testing.T) {
	f := newFixture(t, 0)
	machine := withReader(f)
	f.lagBehindLender()
	f.lender = newLender(f.pin)
	f.Do(&pb.AuthRoleGrantPermissionRequest{Name: "reader", Perm: &authpb.Permission{Key: []byte("c")}}, put("c", "1"))
	c := f.connectAs(caller{credential: machine, simple: true})
	c.watch(key("c"))
	f.stream(func() {})
	f.swap()
	c.expect("2 PUT c=1")
}
