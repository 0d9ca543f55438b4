package testbed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/prometheus/procfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/keepalive"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/dataset"
)

// quickReconnect notices a restarted replica without gRPC's second of backoff.
var quickReconnect = grpc.WithConnectParams(grpc.ConnectParams{
	Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1, MaxDelay: 20 * time.Millisecond},
	MinConnectTimeout: client.CallTimeout,
})

// dropSilent gives up a connection to a machine that has gone dark. TCP alone would try it again only long after its return.
var dropSilent = grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: time.Minute, Timeout: client.CallTimeout})

// Replica is one monitored server.
type Replica struct {
	Name     string
	Endpoint string
	Node     *cluster.Node    // nil if the server was already running
	Client   *clientv3.Client // the administrator's, for this replica alone

	http *http.Client
}

func newReplica(target client.Target) (*Replica, error) {
	config, err := target.TLS()
	if err != nil {
		return nil, err
	}
	r := &Replica{Name: target.Endpoints[0], Endpoint: target.Endpoints[0], http: &http.Client{Transport: &http.Transport{TLSClientConfig: config}}}
	r.Client, err = target.Client(quickReconnect, dropSilent)
	return r, err
}

func (r *Replica) close() {
	_ = r.Client.Close()
	r.http.CloseIdleConnections()
}

// Status asks the replica once.
func (r *Replica) Status(ctx context.Context) (*pb.StatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, client.CallTimeout)
	defer cancel()
	status, err := pb.NewMaintenanceClient(r.Client.ActiveConnection()).Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return nil, fmt.Errorf("status of %s: %w", r.Name, err)
	}
	return status, nil
}

// Metrics scrapes the replica.
func (r *Replica) Metrics(ctx context.Context) (cluster.Metrics, error) {
	return cluster.Scrape(ctx, r.http, r.Endpoint)
}

// StartedAt is when the replica's process was started, in seconds by its own clock.
func (r *Replica) StartedAt(ctx context.Context) (float64, error) {
	metrics, err := r.Metrics(ctx)
	return metrics["process_start_time_seconds"], err
}

// Serves reports whether the replica answers a linearizable read.
func (r *Replica) Serves(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, client.CallTimeout)
	defer cancel()
	_, err := r.Client.Get(ctx, dataset.Prefix)
	return err == nil
}

// Profile records where the replica's CPU time goes, for whole seconds. It needs Settings.Profiles.
func (r *Replica) Profile(ctx context.Context, length time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, length+adminTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s/debug/pprof/profile?seconds=%d", r.Endpoint, max(length/time.Second, 1)), nil)
	if err != nil {
		return nil, err
	}
	reply, err := r.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", request.URL, reply.Status)
	}
	return io.ReadAll(reply.Body)
}

// Installs is how many snapshot files the process has taken in.
func (r *Replica) Installs(ctx context.Context) (int, error) {
	metrics, err := r.Metrics(ctx)
	if installs, ok := metrics["swapline_snapshot_installs_total"]; ok {
		return int(installs), err
	}
	return int(metrics["etcd_network_snapshot_receive_success"]), err
}

// Sending reports whether the replica says that it is sending a snapshot file.
func (r *Replica) Sending(ctx context.Context) bool {
	metrics, err := r.Metrics(ctx)
	return err == nil && metrics["swapline_snapshot_sends_active"]+metrics["etcd_network_snapshot_send_inflights_total"] > 0
}

// Usage is what a process has used so far, and holds now.
type Usage struct {
	CPU        time.Duration `json:"cpu_ns"`
	Anonymous  Bytes         `json:"anonymous"`
	FileBacked Bytes         `json:"file_backed"`
}

// Usage reads /proc for a replica that the testbed started. For any other it
// reads the metrics, and takes what the Go runtime holds as anonymous memory.
func (r *Replica) Usage(ctx context.Context) (Usage, error) {
	if r.Node == nil {
		metrics, err := r.Metrics(ctx)
		resident := metrics["process_resident_memory_bytes"]
		anonymous := min(resident, metrics["go_memstats_sys_bytes"]-metrics["go_memstats_heap_released_bytes"])
		return Usage{seconds(metrics["process_cpu_seconds_total"]), Bytes(anonymous), Bytes(resident - anonymous)}, err
	}
	process, err := procfs.NewProc(r.Node.PID())
	if err != nil {
		return Usage{}, err
	}
	stat, statErr := process.Stat()
	status, statusErr := process.NewStatus()
	return Usage{seconds(stat.CPUTime()), Bytes(status.RssAnon), Bytes(status.RssFile + status.RssShmem)}, errors.Join(statErr, statusErr)
}

func seconds(count float64) time.Duration { return time.Duration(count * float64(time.Second)) }
