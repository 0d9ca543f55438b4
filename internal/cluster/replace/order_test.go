package replace

import (
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/cluster/census"
	"github.com/swapline/swapline/internal/cluster/members"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// The census misses a read replica for a moment when that changes its upstream.
func TestAnEnrolledReadReplicaIsFoundThoughTheCensusMissesIt(t *testing.T) {
	network := peer.New(peer.Options{
		Identity: func() peer.Identity { return peer.Identity{Cluster: storetest.Cluster, Member: 2} },
		Logger:   slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	network.HandleCall(peer.CallCandidacy, func(context.Context, peer.Identity, []byte) ([]byte, error) {
		return json.Marshal(candidate{Member: state.Member{Name: "reader"}})
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	storetest.Must(t, err)
	var serving sync.WaitGroup
	serving.Go(func() { _ = network.Serve(t.Context(), listener) }) // it ends with the test
	t.Cleanup(func() { serving.Wait(); network.Close() })

	url, disk := "http://"+listener.Addr().String(), storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	network.NoteRoundTrip(peer.Address{URL: url}, 5*time.Second) // so that a busy machine passes no time limit
	batch := disk.Backend.Begin()
	for i, name := range []string{"predecessor", "reader"} {
		enrol := state.Enrol(state.ReadReplica{Name: name, URL: url, Disk: uint64(1 + i), Enrolled: time.Now()})
		_, err := state.Apply(batch, batch.Mark().Index+1, 1, enrol, false, new(state.Effects))
		storetest.Must(t, err)
	}
	batch.Publish()
	a := &Agent{Options: Options{
		Store: disk.Store, Members: &members.Changer{Peers: members.Peers{Store: disk.Store, Network: network}},
		ReadReplicas: func(context.Context) []census.Card { return nil },
	}}
	for word, want := range map[string]string{"reader": "reader", url: "reader", "predecessor": "", "stranger": ""} {
		got, err := a.findCandidate(t.Context(), word)
		if got.Name != want || (err == nil) != (want != "") {
			t.Errorf("%s is %q, %v", word, got.Name, err)
		}
	}
}
