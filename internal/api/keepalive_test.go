package api

import (
	"context"
	"log/slog"
	"math"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/replica"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait/waittest"
)

// soleVoter runs a cluster of one inside the test.
func soleVoter(t *testing.T) *server {
	t.Helper()
	urls, logger := []string{"http://127.0.0.1:1"}, slog.New(slog.DiscardHandler) // nothing listens there or dials it
	r, err := replica.Open(replica.Config{
		Name: "a", DataDir: t.TempDir(), PeerURLs: urls, ClientURLs: urls, InitialCluster: map[string][]string{"a": urls},
		HeartbeatInterval: 100 * time.Millisecond, ElectionTimeout: time.Second, Quota: 64 << 20,
		AuditInterval: time.Hour, WatchProgressInterval: time.Hour, Logger: logger, Metrics: prometheus.NewRegistry(),
	})
	storetest.Must(t, err)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		if err := r.Run(t.Context()); err != nil {
			t.Error(err)
		}
	})
	return newServer(Options{Replica: r, TokenTTL: DefaultTokenTTL, Logger: logger})
}

// overtaken answers two keep-alives for a lease that has been revoked. The second overtook
// the first, and entered the log before the revocation.
type overtaken struct {
	pb.UnimplementedLeaseServer
	server *server
}

func (o overtaken) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	const revoked = 7
	k := &keepAliveStream{server: o.server, stream: stream, call: rpc.StreamOf(stream.Context())}
	return k.answer([]*keepAlive{{id: revoked, came: time.Now()}, {id: revoked, came: time.Now(), ttl: 600}})
}

func serveLeases(t *testing.T, voter *server, service pb.LeaseServer) *grpc.ClientConn {
	t.Helper()
	front, err := rpc.NewServer(rpc.Options{Logger: voter.log, Metrics: prometheus.NewRegistry()})
	storetest.Must(t, err)
	t.Cleanup(func() { front.Shutdown(context.Background()) })
	pb.RegisterLeaseServer(front, service)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	storetest.Must(t, err)
	go func() { _ = front.Serve(rpc.Listener{Listener: listener}) }()
	conn, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	storetest.Must(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func TestNoTTLFollowsTheZeroOfALease(t *testing.T) {
	voter := soleVoter(t)
	conn := serveLeases(t, voter, overtaken{server: voter})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var ttls []int64
	for len(ttls) < 2 { // a stream ends early if the voter cannot renew yet
		stream, err := pb.NewLeaseClient(conn).LeaseKeepAlive(ctx, grpc.WaitForReady(true))
		storetest.Must(t, err)
		ttls = nil
		for reply, err := stream.Recv(); err == nil; reply, err = stream.Recv() {
			ttls = append(ttls, reply.TTL)
		}
	}
	if want := []int64{0, 0}; !slices.Equal(ttls, want) {
		t.Errorf("the stream gave TTLs of %v, want %v", ttls, want)
	}
}

// forecast tells of a lease's end at revision 1, as a leader does whose own file is held up there.
type forecast struct {
	pb.UnimplementedLeaseServer
	server *server
}

func (f forecast) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	k := &keepAliveStream{server: f.server, stream: stream, call: rpc.StreamOf(stream.Context())}
	return k.answer([]*keepAlive{{id: 7, came: time.Now(), revision: 1}})
}

func TestTheForecastEndOfALeaseIsNotBelowItsReplicasRevision(t *testing.T) {
	voter := soleVoter(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	waittest.Until(t, "a write", func() bool {
		put := &pb.PutRequest{Key: []byte("k")}
		_, err := voter.commit(ctx, writeRate, state.Server, put, voter.replica.Requests().Commit)
		return err == nil && voter.reads.Revision() > 1
	})
	shown := voter.reads.Revision()
	stream, err := pb.NewLeaseClient(serveLeases(t, voter, forecast{server: voter})).LeaseKeepAlive(ctx, grpc.WaitForReady(true))
	storetest.Must(t, err)
	reply, err := stream.Recv()
	if storetest.Must(t, err); reply.TTL != 0 || reply.Header.Revision < shown {
		t.Errorf("got %v from a replica at revision %d", reply, shown)
	}
}

func TestOnlyAPlainKeepAliveIsDecodedQuickly(t *testing.T) {
	for _, want := range []int64{1, 300, math.MaxInt64, -1} {
		encoded, err := proto.Marshal(&pb.LeaseKeepAliveRequest{ID: want})
		storetest.Must(t, err)
		if id, ok := decodeLeaseID(encoded); !ok || id != want {
			t.Errorf("lease %d is read as %d, %t", want, id, ok)
		}
		others := [][]byte{nil, encoded[:1], encoded[:len(encoded)-1], slices.Concat(encoded, encoded), {2 << 3, 1}}
		for _, other := range others {
			if id, ok := decodeLeaseID(other); ok {
				t.Errorf("%x is read as lease %d", other, id)
			}
		}
	}
}
