package join

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// The survivor's dial has just missed the disk. That dial, the next and the invitation each wait out the silent URL.
func TestDiskWithASilentPeerURLListensUntilASurvivorCanInviteIt(t *testing.T) {
	disk, logger := storetest.Found(t, store.Retention{}, state.Member{ID: 1}), slog.New(slog.DiscardHandler)
	network := peer.New(peer.Options{Logger: logger, Metrics: prometheus.NewRegistry()})
	t.Cleanup(network.Close)
	j := New(Settings{PeerURLs: []string{"http://192.0.2.1:2380", "http://198.51.100.1:2380"}}, disk.Store, network, logger)
	synctest.Test(t, func(t *testing.T) {
		const silentDial = 1100 * time.Millisecond
		j.listener.start()
		time.Sleep(2*silentDial + statusTimeout)
		storetest.Equal(t, "listening when the invitation comes", j.listener.listening(), true)
		time.Sleep(2 * time.Second)
		storetest.Equal(t, "listening well after", j.listener.listening(), false)
	})
}
