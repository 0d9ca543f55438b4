package peer

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestSpellingsOfOneURL(t *testing.T) {
	for pair, same := range map[[2]string]bool{
		{"http://[0:0:0:0:0:0:0:1]:2380", "http://[::1]:2380"}:      true,
		{"http://[::ffff:127.0.0.1]:2380", "http://127.0.0.1:2380"}: true,
		{"HTTP://Host.Example.:02380", "http://host.example:2380"}:  true,
		{"https://host.example:2380", "http://host.example:2380"}:   false,
		{"http://host.example:2380", "http://host.example:23800"}:   false,
	} {
		if Overlap(pair[:1], pair[1:]) != same {
			t.Errorf("%q are the same: %v", pair, !same)
		}
	}
}

func TestADialPassesSilenceAndStrangersToReachItsMember(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	stranger, _ := serve(t, newNetwork(t, Identity{Cluster: 8, Member: bob.Member}), plain)
	right, stop := serve(t, newNetwork(t, bob), plain)
	n, to := newNetwork(t, alice), Address{Member: bob.Member}
	n.Directory.Set(bob.Member, []string{"http://" + silent.Addr().String(), stranger.URL}, []string{right.URL})
	for range 2 {
		conn, err := n.Dial(t.Context(), to, Calls)
		if err != nil || conn.Remote != bob {
			t.Fatalf("got %+v, %v", conn, err)
		}
		conn.Close()
		n.Directory.Set(bob.Member, []string{stranger.URL}, nil) // only the memory of what worked is left
	}
	stop()
	if _, err := n.Dial(t.Context(), to, Calls); !errors.Is(err, ErrOtherCluster) || !strings.Contains(err.Error(), right.URL) {
		t.Errorf("got %v, want the reason for each URL", err)
	}
}

// Promises: member-3.
func TestOnlyTheMemberThatWasAskedCanCallBack(t *testing.T) {
	n, inbound := newNetwork(t, alice), make(chan struct{})
	n.Directory.Set(bob.Member, nil, nil)
	n.Handle(Raft, func(_ context.Context, conn *Conn) {
		n.Directory.SetInbound(conn)
		close(inbound)
		conn.AwaitClose()
	})
	at, _ := serve(t, n, secure)
	hidden := newNetwork(t, bob)
	hidden.HandleCall(CallReport, func(context.Context, Identity, []byte) ([]byte, error) { return []byte("bob"), nil })
	link, err := hidden.Dial(t.Context(), at, Raft)
	if err != nil {
		t.Fatal(err)
	}
	defer link.Close()
	await(t, inbound)
	replies := make(chan string)
	go func() {
		reply, _ := n.Call(t.Context(), Address{Member: bob.Member}, CallReport, nil)
		replies <- string(reply)
	}()
	notice, err := ReadJSON[Notice](link)
	if err != nil {
		t.Fatal(err)
	}
	// These two return only because they are hung up on.
	_ = newNetwork(t, bob).CallBack(t.Context(), at, "a guess")
	_ = newNetwork(t, Identity{Cluster: bob.Cluster, Member: 3}).CallBack(t.Context(), at, notice.Ticket)
	go func() { _ = hidden.CallBack(t.Context(), at, notice.Ticket) }()
	if reply := await(t, replies); reply != "bob" {
		t.Errorf("the call got %q", reply)
	}
}

// Promises: member-2.
func TestANameThatIsSlowToResolveIsReachedAndRemembered(t *testing.T) {
	server, _ := serve(t, newNetwork(t, bob), plain)
	to := Address{URL: strings.Replace(server.URL, "127.0.0.1", "bob.invalid", 1)}
	n, answers := newNetwork(t, alice), make(chan error)
	var lookups atomic.Int32
	n.resolver.lookup = func(ctx context.Context, _ string) ([]netip.Addr, error) {
		lookups.Add(1)
		select {
		case err := <-answers:
			if err != nil {
				return nil, err
			}
			return []netip.Addr{netip.MustParseAddr("127.0.0.1")}, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	dial := func() error {
		conn, err := n.Dial(t.Context(), to, Calls)
		if err == nil {
			conn.Close()
		}
		return err
	}
	if err := dial(); err == nil || !strings.Contains(err.Error(), "lookup bob.invalid") {
		t.Fatalf("got %v, want to hear of the lookup", err)
	}
	// The lookup outlives the dial. Later dials use its answer while the name server hangs or fails.
	for _, answer := range []error{nil, &net.DNSError{IsTimeout: true}} {
		answers <- answer
		for range 2 {
			if err := dial(); err != nil {
				t.Fatalf("after the answer %v: %v", answer, err)
			}
		}
	}
	if got := lookups.Load(); got != 3 {
		t.Errorf("%d lookups, want one at a time", got)
	}
	answers <- &net.DNSError{IsNotFound: true}
	for began := time.Now(); dial() == nil; {
		if time.Since(began) > patience {
			t.Fatal("a name that was withdrawn is still dialled")
		}
	}
}
