//go:build external

package clienttest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// nginxConfig pools its connections to the replicas. By default nginx shuns a
// replica for ten seconds after one reply that it cannot parse. It also closes a
// client's connection after 1,000 requests, which fails a large call in flight
// whatever the server is.
const nginxConfig = `
daemon off;
master_process off;
pid nginx.pid;
events {}
http {
	access_log off;
	keepalive_requests 100000000;
	client_max_body_size 0;
	client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
	upstream replicas { %s keepalive 8; }
	server { listen unix:%s http2; location / { grpc_pass grpc://replicas; } }
}`

// behindNginx returns a connection to the cluster through nginx, which must log no error.
func behindNginx(t *testing.T, c *cluster.Cluster) *grpc.ClientConn {
	dir := t.TempDir()
	socket := filepath.Join(dir, "s")
	var servers strings.Builder
	for _, endpoint := range c.Endpoints() {
		fmt.Fprintf(&servers, "server %s;", strings.TrimPrefix(endpoint, "http://"))
	}
	if err := os.WriteFile(filepath.Join(dir, "nginx.conf"), fmt.Appendf(nil, nginxConfig, &servers, socket), 0o600); err != nil {
		t.Fatal(err)
	}
	nginx := exec.CommandContext(t.Context(), "nginx", "-e", "stderr", "-p", dir, "-c", "nginx.conf")
	var complaints strings.Builder
	nginx.Stderr = &complaints
	if err := nginx.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if _ = nginx.Wait(); complaints.Len() > 0 {
			t.Errorf("nginx logged:\n%.2000s", complaints.String())
		}
	})
	conn, err := grpc.NewClient("unix:"+socket, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// Promises: trouble-4.
func TestRefusedCallHarmsNoOtherBehindNginx(t *testing.T) {
	t.Parallel()
	conn := behindNginx(t, clustertest.Start(t, cluster.Options{Size: 3}))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	const unknown, put = "/absent.Service/Call", pb.KV_Put_FullMethodName
	var refusals sync.WaitGroup
	for _, refused := range []struct {
		method string
		size   int
		want   codes.Code
	}{{unknown, 1, codes.Unimplemented}, {unknown, 200 << 10, codes.Unimplemented}, {put, 3 << 20, codes.ResourceExhausted}} {
		refusals.Go(func() {
			for range 100 {
				err := conn.Invoke(ctx, refused.method, &pb.PutRequest{Key: []byte("k"), Value: make([]byte, refused.size)}, &pb.PutResponse{})
				if status.Code(err) != refused.want {
					t.Errorf("%s with %d bytes: got %v, want %v", refused.method, refused.size, err, refused.want)
					return
				}
			}
		})
	}
	var refusing atomic.Bool
	refusing.Store(true)
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for refusing.Load() {
				if _, err := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte("k"), Serializable: true}); err != nil {
					t.Errorf("a bystander's read: %v", err)
					return
				}
			}
		})
	}
	refusals.Wait()
	refusing.Store(false)
	readers.Wait()
}
