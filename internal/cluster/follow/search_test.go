package follow

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/cluster/peer"
)

func networkOf(t *testing.T, cluster uint64) *peer.Network {
	network := peer.New(peer.Options{
		Identity: func() peer.Identity { return peer.Identity{Cluster: cluster, Member: 1} },
		Logger:   slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	t.Cleanup(network.Close)
	return network
}

// answering returns the URL of a replica that gives every request the same answer.
func answering(t *testing.T, cluster uint64, reply func(url string) answer) string {
	network := networkOf(t, cluster)
	listener, err := network.Listen("http://127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	url := "http://" + listener.Addr().String()
	network.Handle(peer.Feed, func(_ context.Context, conn *peer.Conn) {
		if _, err := peer.ReadJSON[request](conn); err == nil {
			_ = peer.WriteJSON(conn, reply(url))
		}
	})
	go func() { _ = network.Serve(t.Context(), listener) }()
	return url
}

// silentVoter returns the URL of a voter that takes connections and says nothing, as a frozen one does.
func silentVoter(t *testing.T) string {
	listener, err := networkOf(t, 1).Listen("http://127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return "http://" + listener.Addr().String()
}

func TestASearchDoesNotWaitOutEachSilentReplica(t *testing.T) {
	const frozen = 20
	var below []string
	for range frozen {
		below = append(below, silentVoter(t))
	}
	// Only one that declines knows of the one with room, so it is asked after all the silent ones.
	roomy := answering(t, 1, func(string) answer { return answer{Accepted: true} })
	full := answering(t, 1, func(string) answer {
		return answer{Below: []string{roomy}, Beat: beat{Position: Position{Current: true}}}
	})
	ctx, cancel := context.WithTimeout(t.Context(), frozen*handshakeTimeout/2)
	defer cancel()
	s := search{network: networkOf(t, 1), stagger: leastStagger}
	found := s.run(ctx, append(below, full))
	if found == nil || found.address.URL != roomy {
		t.Fatalf("found %v after asking %d, want the replica with room", found, len(s.asked))
	}
	_ = found.conn.Close()
}

func TestASearchDoesNotGoBelowAReplicaThatIsBehind(t *testing.T) {
	unaware := answering(t, 1, func(string) answer { return answer{Accepted: true} })
	behind := answering(t, 1, func(string) answer { return answer{Below: []string{unaware}} })
	s := search{network: networkOf(t, 1)}
	if found := s.run(t.Context(), []string{behind}); found != nil {
		t.Errorf("attached to %s, below a replica that is behind", found.address.URL)
	}
}

func TestOnlyMostVotersProveThatThereIsNoLeader(t *testing.T) {
	for leaders, want := range map[[3]uint64]bool{{0, 0, 7}: true, {0, 7, 7}: false} {
		urls := make([]string, len(leaders))
		for i, leader := range leaders {
			urls[i] = answering(t, 1, func(url string) answer { return answer{Beside: []string{url, url, url}, Beat: beat{Leader: leader}} })
		}
		s := search{network: networkOf(t, 1)}
		if s.run(t.Context(), urls); s.mostLeaderless != want {
			t.Errorf("with leaders %v, most are leaderless: %v", leaders, s.mostLeaderless)
		}
	}
}

func TestTheStaggerAllowsForASlowLink(t *testing.T) {
	for took, want := range map[time.Duration]time.Duration{
		time.Millisecond: leastStagger, 60 * time.Millisecond: 120 * time.Millisecond, 400 * time.Millisecond: handshakeTimeout,
	} {
		if got := (&feed{took: took}).stagger(); got != want {
			t.Errorf("after a handshake of %v it waits %v, want %v", took, got, want)
		}
	}
}
