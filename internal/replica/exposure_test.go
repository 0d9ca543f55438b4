package replica

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

func TestAuthenticationClosesAPeerPortThatNobodyAskedFor(t *testing.T) {
	urls := []string{"http://127.0.0.1:0"}
	r, err := Open(Config{
		Name: "lone", DataDir: t.TempDir(), ListenPeerURLs: urls, PeerURLs: urls, InitialCluster: map[string][]string{"lone": urls},
		ExpectsNoPeers: true, HeartbeatInterval: 100 * time.Millisecond, ElectionTimeout: 5 * time.Second, Quota: 1 << 24,
		WatchProgressInterval: time.Minute, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	storetest.Must(t, err)
	ctx, stop := context.WithTimeout(t.Context(), 30*time.Second)
	stopped := make(chan error)
	go func() { stopped <- r.Run(ctx) }()
	defer func() { stop(); storetest.Must(t, <-stopped) }()
	write := func(requests ...proto.Message) {
		for _, request := range requests {
			_, err := r.Requests().Commit(ctx, state.Server, request)
			storetest.Must(t, err)
		}
	}
	open := func() bool {
		conn, err := net.Dial("tcp", r.port.Listeners()[0].Addr().String())
		return err == nil && conn.Close() == nil
	}

	write(&pb.AuthUserAddRequest{Name: "root", Password: "secret"}, &pb.AuthUserGrantRoleRequest{User: "root", Role: "root"})
	storetest.Equal(t, "open without authentication", open(), true)
	write(&pb.AuthEnableRequest{})
	for open() {
		if !wait.Sleep(ctx, time.Millisecond) {
			t.Fatal("the peer port is still open")
		}
	}
	write(&pb.PutRequest{Key: []byte("the store goes on")})
}
