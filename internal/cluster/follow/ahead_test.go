package follow

import (
	"log/slog"
	"net"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/cluster/health/healthtest"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// feedFrom has a server for the disk accept a replica whose last entry is this one, in its leader's term.
func feedFrom(t *testing.T, disk storetest.Disk, last epoch.TermBoundary) *peer.Conn {
	network := peer.New(peer.Options{
		Identity: func() peer.Identity { return peer.Identity{Cluster: storetest.Cluster, Member: 2} },
		Logger:   slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	routes := route.NewTable()
	routes.Set(route.Route{Leader: 1, Term: last.Term})
	NewServer(ServerOptions{
		Store: disk.Store, Network: network, Routes: routes, Health: healthtest.Judge(func() uint64 { return 0 }), Metrics: prometheus.NewRegistry(),
		Position: func() Position { return Position{Path: []uint64{1}, Current: true} },
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	storetest.Must(t, err)
	var serving sync.WaitGroup
	serving.Go(func() { _ = network.Serve(t.Context(), listener) }) // it ends with the test
	t.Cleanup(func() { serving.Wait(); network.Close() })

	conn, err := network.Dial(t.Context(), peer.Address{URL: "http://" + listener.Addr().String()}, peer.Feed)
	storetest.Must(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	history := epoch.Entry(last.Index, last.Term, 0)
	storetest.Must(t, peer.WriteJSON(conn, request{After: last.Index, History: history, Newest: compat.Newest}))
	reply, err := peer.ReadJSON[answer](conn)
	storetest.Must(t, err)
	storetest.Equal(t, "accepted", reply.Accepted, true)
	return conn
}

// The upstream lacks the entries that a rollback loses, so it goes on into the new history.
func TestAReplicaThatAttachedFromAheadGetsOnlyItsOwnHistory(t *testing.T) {
	for term, want := range map[uint64]bool{2: true, 4: false} {
		disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
		commitPuts(disk, 2, 9, 2)
		conn := feedFrom(t, disk, epoch.TermBoundary{Index: 20, Term: 2})
		commitPuts(disk, 10, 30, term)
		fed := false
		for !fed {
			frame, err := conn.ReadFrame()
			if err != nil {
				break
			}
			_, entries, err := decodeFrame(frame)
			storetest.Must(t, err)
			fed = len(entries) > 0
		}
		if fed != want {
			t.Errorf("with the upstream's entries in term %d, a replica of term 2 is fed: %v, want %v", term, fed, want)
		}
	}
}
