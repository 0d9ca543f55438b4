package peer

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const method Method = 9

func echo(_ context.Context, _ Identity, body []byte) ([]byte, error) { return body, nil }

func serveMethod(t testing.TB, listenURL string, h callHandler) (to Address, stop func()) {
	server := newNetwork(t, bob)
	server.HandleCall(method, h)
	return serve(t, server, listenURL)
}

func TestConcurrentCallsGetTheirOwnReplies(t *testing.T) {
	for _, listenURL := range []string{plain, secure} {
		to, _ := serveMethod(t, listenURL, echo)
		client := newNetwork(t, alice)
		var group sync.WaitGroup
		for _, size := range []int{0, 1, 100, PieceSize - 1, PieceSize, PieceSize + 1, 2 * PieceSize, 1 << 20} {
			group.Go(func() {
				for range 10 {
					body := make([]byte, size)
					_, _ = rand.Read(body)
					if got, err := client.Call(t.Context(), to, method, body); err != nil || !bytes.Equal(got, body) {
						t.Errorf("%s, %d bytes: got %d, %v", listenURL, size, len(got), err)
					}
				}
			})
		}
		group.Wait()
	}
}

func TestErrorsSayWhetherAHandlerRan(t *testing.T) {
	// A handler's own undelivered call must not look like ours.
	failures := []error{status.Error(codes.OutOfRange, "etcdserver: compacted"), notSent(errDown)}
	to, _ := serveMethod(t, plain, func(_ context.Context, _ Identity, body []byte) ([]byte, error) { return nil, failures[body[0]] })
	client := newNetwork(t, alice)
	if _, err := client.Call(t.Context(), to, method, []byte{0}); !errors.Is(err, failures[0]) {
		t.Errorf("status: got %v", err)
	}
	if _, err := client.Call(t.Context(), to, method, []byte{1}); err == nil || errors.Is(err, ErrNotSent) {
		t.Errorf("nested: got %v", err)
	}
	if _, err := client.Call(t.Context(), to, method+1, nil); !errors.Is(err, ErrNotSent) {
		t.Errorf("unknown method: got %v", err)
	}
	if _, err := client.Call(t.Context(), to, method, make([]byte, maxRequest+1)); !errors.Is(err, ErrNotSent) {
		t.Errorf("too large: got %v", err)
	}
	to.Member = 99
	if _, err := client.Call(t.Context(), to, method, nil); !errors.Is(err, ErrNotSent) || !errors.Is(err, ErrOtherMember) {
		t.Errorf("other member: got %v", err)
	}
}

func TestHandlerHasTheCallersDeadlineAndCancellation(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	left := make(chan time.Duration, 1)
	to, _ := serveMethod(t, plain, func(ctx context.Context, _ Identity, _ []byte) ([]byte, error) {
		cancel()
		<-ctx.Done()
		deadline, _ := ctx.Deadline()
		left <- time.Until(deadline)
		time.Sleep(probeGap) // so that the caller sees its own cancellation first
		return nil, nil
	})
	if _, err := newNetwork(t, alice).Call(ctx, to, method, nil); !errors.Is(err, context.Canceled) || errors.Is(err, ErrNotSent) {
		t.Errorf("got %v", err)
	}
	if d := await(t, left); d < 59*time.Minute || d > time.Hour {
		t.Errorf("the handler had %v left", d)
	}
}

func TestSmallCallsPassALargeReply(t *testing.T) {
	large, sending := make([]byte, 128<<20), make(chan struct{})
	to, _ := serveMethod(t, plain, func(_ context.Context, _ Identity, body []byte) ([]byte, error) {
		if len(body) > 0 {
			return body, nil
		}
		close(sending)
		return large, nil
	})
	client, done := newNetwork(t, alice), make(chan int, 1)
	go func() {
		reply, _ := client.Call(t.Context(), to, method, nil)
		done <- len(reply)
	}()
	await(t, sending)
	for range 5 {
		if _, err := client.Call(t.Context(), to, method, []byte("small")); err != nil {
			t.Fatal(err)
		}
	}
	l := client.link(linkKey{from: alice, to: to})
	l.mu.Lock()
	if len(l.pending) != 1 {
		t.Error("the small calls waited for the whole of the large reply")
	}
	l.mu.Unlock()
	if size := await(t, done); size != len(large) {
		t.Errorf("the large reply has %d bytes", size)
	}
}

func TestSilenceEndsACallAndASlowHandlerDoesNot(t *testing.T) {
	t.Parallel()
	frozen := newNetwork(t, bob)
	frozen.Handle(Calls, func(ctx context.Context, _ *Conn) { <-ctx.Done() })
	silent, _ := serve(t, frozen, plain)
	slow, _ := serveMethod(t, plain, func(context.Context, Identity, []byte) ([]byte, error) {
		time.Sleep(2 * silentProbes * probeGap)
		return nil, nil
	})
	client := newNetwork(t, alice)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if _, err := client.Call(ctx, silent, method, nil); !errors.Is(err, ErrLost) || errors.Is(err, ErrNotSent) {
		t.Errorf("silent peer: got %v", err)
	}
	if _, err := client.Call(ctx, slow, method, nil); err != nil {
		t.Errorf("slow handler: got %v", err)
	}
}

// Callers resend on ErrNotSent, so across any number of restarts it must never
// be said of a call that ran. A clean stop must also leave no call in doubt.
func TestRestartsLeaveNoCallInDoubt(t *testing.T) {
	t.Parallel()
	var ran sync.Map
	var lastID, answered atomic.Int64
	handler := func(_ context.Context, _ Identity, body []byte) ([]byte, error) {
		ran.Store(string(body), true)
		time.Sleep(time.Millisecond)
		return nil, nil
	}
	to, stop := serveMethod(t, plain, handler)
	client := newNetwork(t, alice)
	running, finish := context.WithCancel(t.Context())
	defer finish()
	var callers sync.WaitGroup
	var unsent sync.Map
	for range 16 {
		callers.Go(func() {
			for running.Err() == nil {
				id := strconv.FormatInt(lastID.Add(1), 10)
				switch _, err := client.Call(t.Context(), to, method, []byte(id)); {
				case err == nil:
					answered.Add(1)
				case errors.Is(err, ErrNotSent):
					unsent.Store(id, true)
					time.Sleep(time.Millisecond)
				default:
					t.Errorf("call %s is in doubt: %v", id, err)
				}
			}
		})
	}
	for range 10 {
		for goal := answered.Load() + 100; answered.Load() < goal; {
			time.Sleep(time.Millisecond)
		}
		stop()
		_, stop = serveMethod(t, to.URL, handler)
	}
	finish()
	callers.Wait()
	for id := range unsent.Range {
		if _, ok := ran.Load(id); ok {
			t.Errorf("call %s ran and was reported as not sent", id)
		}
	}
}

func TestAnOpenConnectionEndsWhenTheListenerJoinsAnotherCluster(t *testing.T) {
	var cluster atomic.Uint64
	server := newNetwork(t, bob)
	server.options.Identity = func() Identity { return Identity{Cluster: cluster.Load(), Member: bob.Member} }
	server.HandleCall(method, echo)
	to, _ := serve(t, server, plain)
	client := newNetwork(t, alice)
	if _, err := client.Call(t.Context(), to, method, nil); err != nil {
		t.Fatal(err)
	}
	cluster.Store(alice.Cluster + 1)
	if _, err := client.Call(t.Context(), to, method, nil); !errors.Is(err, ErrNotSent) {
		t.Errorf("got %v", err)
	}
}

func BenchmarkCall(b *testing.B) {
	to, _ := serveMethod(b, plain, echo)
	client, body := newNetwork(b, alice), make([]byte, 200)
	b.SetParallelism(16)
	b.RunParallel(func(p *testing.PB) {
		for p.Next() {
			if _, err := client.Call(b.Context(), to, method, body); err != nil {
				b.Error(err)
			}
		}
	})
}
