package follow

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/peer"
)

func networkOf(t *testing.T, cluster uint64) *peer.Network {
	network := peer.New(peer.Options{
		Identity: func() peer.Identity { return peer.Identity{Cluster: cluster, Member: 1} },
		Logger:   slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	t.Cleanup(network.Close)
	return network
}

// leaderlessVoter returns the URL of a voter that declines every request.
func leaderlessVoter(t *testing.T, cluster uint64) string {
	network := networkOf(t, cluster)
	listener, err := network.Listen("http://127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	url := "http://" + listener.Addr().String()
	network.Handle(peer.Feed, func(_ context.Context, conn *peer.Conn) {
		if _, err := peer.ReadJSON[request](conn); err == nil {
			_ = peer.WriteJSON(conn, answer{Beside: []string{url}})
		}
	})
	go func() { _ = network.Serve(t.Context(), listener) }()
	return url
}

func TestOnlyMostVotersProveThatTheClusterWasFoundedAgain(t *testing.T) {
	const own, other = 1, 2
	for name, c := range map[string]struct {
		clusters []uint64
		want     bool
	}{
		"one address was reused":     {[]uint64{own, own, other}, false},
		"one old voter was left on":  {[]uint64{own, other, other}, true},
		"the only voter started new": {[]uint64{other}, true},
	} {
		var urls []string
		for _, cluster := range c.clusters {
			urls = append(urls, leaderlessVoter(t, cluster))
		}
		s := search{network: networkOf(t, own)}
		if found := s.run(t.Context(), urls); found != nil || s.foundedAgain() != c.want {
			t.Errorf("%s: found %v, founded again: %v", name, found, s.foundedAgain())
		}
	}
}

func TestAHastySearchGivesUpOnASilentVoterAndConcludesNothing(t *testing.T) {
	const own, other = 1, 2
	silent, err := networkOf(t, own).Listen("http://127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	s := search{network: networkOf(t, own), patience: hastyHandshake}
	found := s.run(t.Context(), []string{"http://" + silent.Addr().String(), leaderlessVoter(t, other)})
	if found != nil || len(s.asked) != 2 || s.foundedAgain() {
		t.Errorf("found %v after asking %v; founded again: %v", found, s.asked, s.foundedAgain())
	}
}

func TestHasteAllowsForASlowLink(t *testing.T) {
	for took, want := range map[time.Duration]time.Duration{
		time.Millisecond: hastyHandshake, 60 * time.Millisecond: 240 * time.Millisecond, 400 * time.Millisecond: handshakeTimeout,
	} {
		if got := (&feed{took: took}).haste(); got != want {
			t.Errorf("after a handshake of %v it waits %v, want %v", took, got, want)
		}
	}
}
