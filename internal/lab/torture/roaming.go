package torture

// A roamer is a client that chooses its own replica and repeats its own calls:
// package client, or the proxy on top of it.
// The history takes each for one more node, so the checker holds it to all that a replica promises.

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/swapline/swapline/client"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/history"
	"github.com/swapline/swapline/internal/proxy"
)

// roamerStream is the first of a seed's streams of random numbers for roamers,
// which leave the other clients' draws alone.
const roamerStream = 1 << 34

// A Roamer is a connection to the whole cluster.
type Roamer struct {
	grpc.ClientConnInterface
	// LogsIn is set if it needs no token from its caller.
	LogsIn bool
}

func (w *Workload) startRoamers() (started []*replica) {
	stream := uint64(roamerStream)
	employ := func(c *crew, job func(*rand.Rand)) {
		stream++
		random := rand.New(rand.NewPCG(w.load.Seed, stream))
		c.Go(func() { job(random) })
	}
	for i, roamer := range w.load.Roamers {
		r := newReplica(history.FirstRoamer+i, roamer, w.load)
		r.credentialed = roamer.LogsIn
		if r.login != nil && !r.credentialed {
			r.logIn() // a write that has no token and meets a fault stays unknown, since its repeat is refused
		}
		employ(&w.clients, func(random *rand.Rand) { w.sendRequests(r, random) })
		employ(&w.watchers, func(random *rand.Rand) { w.keepWatching(r, random) })
		employ(&w.clients, func(random *rand.Rand) { w.holdLeases(leaseHolders+i, []*replica{r}, random) })
		if w.load.TxnOps > 0 { // with all features together, differences are repeated too
			employ(&w.clients, func(random *rand.Rand) { w.sendRewrites([]*replica{r}, random) })
		}
		started = append(started, r)
	}
	return started
}

// startRoaming returns a client of a cluster, and a connection through a proxy. Both end with ctx.
func startRoaming(ctx context.Context, c *cluster.Cluster, load Load) ([]Roamer, error) {
	config := client.Config{Endpoints: c.Endpoints(), TLS: c.ClientTLS(), Logger: slog.New(slog.DiscardHandler)}
	own := config
	own.Username, own.Password = load.User, load.Password
	direct, err := client.NewConn(own)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, direct.Close)

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	config.IdleProbe, config.NoDiscovery = proxy.IdleProbe, true
	go func() { _ = proxy.Serve(ctx, config, false, listener) }() // its callers would record a failure
	proxied, err := grpc.NewClient("passthrough:///"+listener.Addr().String(),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = proxied.Close() })
	return []Roamer{{direct, true}, {proxied, false}}, nil
}
